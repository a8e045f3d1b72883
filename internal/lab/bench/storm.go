package bench

import "errors"

// plainOverwrites is enough for a p99, and spares the clone storm half its time.
const plainOverwrites = 100_000

// cloneStorm's control comes last: it overwrites files whose clones have been made.
func cloneStorm(r *run, c Config) error {
	tree, files, err := r.newBulkTree("storm", max(c.Count, 1), c.Size)
	if err != nil {
		return err
	}
	some := files[:min(len(files), plainOverwrites)]
	if err := r.overwrite("no snapshot", some, c); err != nil {
		return err
	}
	s, err := r.worker(0).takeSnapshot(tree, &r.stock, opUntimed)
	if err == nil {
		err = r.overwrite("first writes after a snapshot", files, c)
	}
	if err == nil {
		err = r.checkAll(some, nil)
	}
	if err == nil {
		err = r.overwrite(Control, some, c)
	}
	if err != nil {
		return err
	}
	return errors.Join(r.checkAll(files, s), r.checkAll(files, nil))
}

// overwrite measures a phase that saves over each file once.
func (r *run) overwrite(name string, files []*file, c Config) (err error) {
	aside := int(float64(len(files)) * c.Library)
	streams := []stream{{
		rate: c.saveRate() * (1 - c.Library), workers: c.Workers, saves: true, count: len(files) - aside,
		do: func(w *worker, i int) error { return w.save(c, files[aside+i], wayOverwrite, opSave) },
	}}
	disconnect := func() error { return nil }
	if aside > 0 {
		if r.Extra == nil {
			return errNoCluster
		}
		var clients []FS
		if clients, disconnect, err = r.Extra(r.ctx, bulkClients); err != nil {
			return err
		}
		streams = append(streams, stream{
			rate: c.saveRate() * c.Library, workers: c.Workers, count: aside,
			do: func(w *worker, i int) error {
				w.extra = clients[files[i].folder.number%len(clients)]
				return w.save(c, files[i], wayOverwrite, opLibrary)
			},
		})
	}
	phase := r.measure(name, c.idle(), streams...)
	if first := r.result.Phases[0]; phase != first && first.Servers().DiskBytes > 0 {
		phase.Figures = map[string]float64{"disk_bytes_ratio": phase.bytesPerSave() / first.bytesPerSave()}
	}
	return disconnect()
}

func (p *Phase) bytesPerSave() float64 {
	return float64(p.Servers().DiskBytes) / float64(p.Ops[opSave].Count+p.Ops[opLibrary].Count)
}
