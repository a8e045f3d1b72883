package bench

import (
	"errors"
	"sync/atomic"
)

// A storm is the first overwrite of every file in a tree after its snapshot. It takes
// turns with the same load on a plain tree, which has the same directories and no snapshot.
type storm struct {
	*run
	library []FS // The clients that make the share Config.Library of the overwrites.

	plain       []*file
	plainIssued atomic.Int64 // Plain overwrites go round their files in order.
}

// plainShare is how many times fewer files the plain tree has. They are too many
// for a client to keep in its caches, and add little to the set-up.
const plainShare = 10

func cloneStorm(r *run, c Config) error {
	if c.Library > 0 && r.Extra == nil {
		return errNoCluster
	}
	tree, files, err := r.newBulkTree("storm", max(c.Count, c.Rounds), c.Size)
	if err != nil {
		return err
	}
	plain, err := r.newShot("plain", len(tree.folders))
	if err != nil {
		return err
	}
	s := &storm{run: r, plain: addFiles(plain.folders, max(len(files)/plainShare, 2*c.Workers))}
	if err := r.inBulk(func(all bulk) error { return r.saveAll(all, s.plain, wayNew, c.Size) }); err != nil {
		return err
	}
	before, err := r.worker(0).takeSnapshot(tree, &r.stock, opUntimed)
	if err != nil {
		return err
	}
	r.settle(c)
	if err := s.play(c, files); err != nil {
		return err
	}
	return errors.Join(r.checkAll(files, before), r.checkAll(files, nil), r.checkAll(s.plain, nil))
}

func (s *storm) play(c Config, files []*file) (err error) {
	disconnect := func() error { return nil }
	if c.Library > 0 {
		if s.library, disconnect, err = s.Extra(s.ctx, bulkClients); err != nil {
			return err
		}
	}
	err = s.inTurns(c, func(c Config) error {
		if warm := c; c.Warmup > 0 {
			warm.Duration = c.Warmup
			s.overwritePlain(warming, warm)
			s.dropLastPhase()
		}
		for _, name := range s.withControl("no snapshot") {
			s.overwritePlain(name, c)
		}
		s.overwriteOnce("first writes after a snapshot", c, share(s.run, files))
		return nil
	})
	for i, phase := range s.result.Phases {
		if first := s.result.Phases[0]; i > 0 && first.Servers().DiskBytes > 0 {
			phase.Figures = map[string]float64{"disk_bytes_ratio": phase.bytesPerSave() / first.bytesPerSave()}
		}
	}
	return errors.Join(err, disconnect())
}

// overwritePlain measures a phase that saves over the plain files for c.Duration.
func (s *storm) overwritePlain(name string, c Config) {
	next := func(int) *file { return s.plain[s.plainIssued.Add(1)%int64(len(s.plain))] }
	s.measure(name, c.idle(), s.throughMounts(c, next), s.throughLibrary(c, next))
}

// overwriteOnce measures a phase that saves over each file once.
func (s *storm) overwriteOnce(name string, c Config, files []*file) {
	aside := int(float64(len(files)) * c.Library)
	mounts := s.throughMounts(c, func(i int) *file { return files[aside+i] })
	library := s.throughLibrary(c, func(i int) *file { return files[i] })
	mounts.count, library.count = len(files)-aside, aside
	if aside == 0 {
		library.rate = 0
	}
	s.measure(name, c.idle(), mounts, library)
}

func (s *storm) throughMounts(c Config, pick func(i int) *file) stream {
	return stream{rate: c.saveRate() * (1 - c.Library), workers: c.Workers, saves: true, do: func(w *worker, i int) error {
		return w.overwrite(c, pick(i), opSave)
	}}
}

func (s *storm) throughLibrary(c Config, pick func(i int) *file) stream {
	if c.Library == 0 {
		return stream{}
	}
	return stream{rate: c.saveRate() * c.Library, workers: c.Workers, do: func(w *worker, i int) error {
		f := pick(i)
		w.extra = s.library[f.folder.number%len(s.library)]
		return w.overwrite(c, f, opLibrary)
	}}
}

func (w *worker) overwrite(c Config, f *file, name string) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	return w.save(c, f, wayOverwrite, name)
}

func (p *Phase) bytesPerSave() float64 {
	return float64(p.Servers().DiskBytes) / float64(p.Ops[opSave].Count+p.Ops[opLibrary].Count)
}
