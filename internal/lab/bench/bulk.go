package bench

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
)

const (
	// countedSize is the size of the files that are made for their number alone.
	countedSize = 512
	// A client of the library gets so many files at once, which share its commits.
	bulkClients, bulkWidth = 32, 64
)

// A bulk does something to each of many files, and returns the first error.
type bulk func(files []*file, do func(w *worker, f *file) error) error

// inBulk lends work the quickest way to make or check millions of files, which
// is never timed. The clients that it adds have gone again when it returns.
func (r *run) inBulk(work func(bulk) error) error {
	if r.Extra == nil {
		return work(func(files []*file, do func(*worker, *file) error) error {
			return r.each(len(files), func(w *worker, i int) error { return do(w, files[i]) })
		})
	}
	clients, disconnect, err := r.Extra(r.ctx, bulkClients)
	if err != nil {
		return err
	}
	defer runtime.GC() // Or a phase would pay for it.
	lanes := make([]*worker, bulkClients*bulkWidth)
	for i := range lanes {
		lanes[i] = r.worker(0)
		lanes[i].extra = clients[i/bulkWidth]
	}
	err = work(func(files []*file, do func(*worker, *file) error) error {
		// A commit goes to one shard, so a client keeps to one directory at a time.
		files = slices.Clone(files)
		slices.SortStableFunc(files, func(a, b *file) int { return cmp.Compare(a.folder.number, b.folder.number) })
		lots := slices.Collect(slices.Chunk(files, bulkWidth))
		return parallel(len(lots), bulkClients, func(client, lot int) error {
			return errors.Join(r.ctx.Err(), parallel(len(lots[lot]), bulkWidth, func(lane, i int) error {
				return do(lanes[client*bulkWidth+lane], lots[lot][i])
			}))
		})
	})
	return errors.Join(err, disconnect())
}

// saveAll saves each file, at the given size if it is new.
func (r *run) saveAll(all bulk, files []*file, how way, size int64) error {
	c := r.config
	c.Size, c.MaxSize = size, 0
	return all(files, func(w *worker, f *file) error { return w.save(c, f, how, opUntimed) })
}

// newBulkTree is newTree for large numbers.
func (r *run) newBulkTree(name string, count int, size int64) (*shot, []*file, error) {
	s, err := r.newShot(name, 1+count/folderFiles)
	if err != nil {
		return nil, nil, err
	}
	files := addFiles(s.folders, count)
	return s, files, r.inBulk(func(all bulk) error { return r.saveAll(all, files, wayNew, size) })
}

// checkAll reads each file in each snapshot, where nil is the live tree.
func (r *run) checkAll(files []*file, in ...*snapshot) error {
	return r.inBulk(func(all bulk) error {
		return all(files, func(w *worker, f *file) error {
			for _, s := range in {
				r.recorder.note(w.read(w.own(), f, s, opUntimed))
			}
			return nil
		})
	})
}
