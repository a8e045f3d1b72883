package bench

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"time"
)

// A worker does one operation at a time on one client, and checks it on another.
type worker struct {
	*run
	client int
	extra  FS // If set, it stands in for that client.
	random *rand.Rand
	buffer []byte // Reused, so that the load makes no garbage to speak of.

	// A scheduled worker prepares its next operation before it is due, and sleeps
	// in timed. If it came for the operation late, because all workers were busy,
	// then queued says by how much.
	due    time.Time
	queued time.Duration
}

func (w *worker) own() FS {
	if w.extra != nil {
		return w.extra
	}
	return w.Clients[w.client]
}

// other returns another client, if there is one.
func (w *worker) other() FS {
	return w.Clients[(w.client+1+w.random.IntN(max(w.clients-1, 1)))%w.clients]
}

func (w *worker) space(size int) []byte {
	w.buffer = slices.Grow(w.buffer[:0], size)
	return w.buffer[:size]
}

// timed runs do when it is due, and records its own time plus the time that it
// was queued. Making data and oversleeping are the generator's doing, and are
// recorded apart, as lag.
func (w *worker) timed(name string, size int, do func() error) error {
	due, queued := w.due, w.queued
	w.due, w.queued = time.Time{}, 0
	defer time.AfterFunc(stuckAfter, func() { w.end(errStuck) }).Stop()
	time.Sleep(time.Until(due))
	start := time.Now()
	err := do()
	took := time.Since(start) + queued
	if name != opUntimed {
		w.recorder.add(name, start.Add(-queued), took, size)
		if !due.IsZero() {
			w.recorder.add(opLag, due, start.Sub(due)-queued, 0)
		}
	}
	return err
}

// change times do, which takes f to its next version.
func (w *worker) change(f *file, next version, name string, size int, do func() error) error {
	return w.timed(name, size, func() error {
		f.begin(next, w.clock.now())
		if err := do(); err != nil {
			return err
		}
		f.confirm(w.clock.now())
		return nil
	})
}

// save writes all of f anew.
func (w *worker) save(c Config, f *file, how way, name string) error {
	return w.saveAs(c.program(how, w.random), c.drawSize(w.random), f, how, name)
}

func (w *worker) saveAs(by program, size int, f *file, how way, name string) error {
	next := version{size: size, key: rand.Uint64()}
	target, flag := f.path(), by.access
	written := target
	switch how {
	case wayNew:
		flag |= os.O_CREATE | os.O_EXCL
	case wayRename:
		written, flag = target+tempSuffix, flag|os.O_CREATE|os.O_TRUNC
	case wayRewrite:
		flag |= os.O_TRUNC
	default:
		next.size = f.latest().size
	}
	data := w.space(next.size + blockSize)
	data, header := data[:next.size], data[next.size:]
	generate(data, next.key, 0)
	if by.headerLast && len(data) > by.longest && how != wayOverwrite {
		copy(header, data)
		clear(data[:blockSize])
	} else {
		header = nil
	}
	return w.change(f, next, name, next.size, func() error {
		if err := by.write(w.own(), written, flag, data, header); err != nil || written == target {
			return err
		}
		return w.own().Rename(written, target)
	})
}

// patch changes one block of a held file. Only fsync can confirm that.
func (w *worker) patch(f *file, name string) error {
	size := f.latest().size
	next := version{patch: true, size: size, key: rand.Uint64() | 1, offset: w.random.IntN(size/blockSize) * blockSize}
	block := w.space(blockSize)
	generate(block, next.key, next.offset)
	return w.change(f, next, name, blockSize, func() error {
		f.using.Lock()
		defer f.using.Unlock()
		if _, err := f.handle.WriteAt(block, int64(next.offset)); err != nil {
			return err
		}
		return f.handle.Sync()
	})
}

// read opens f and reads it to its end, in the snapshot if there is one, and
// judges the result outside the timing.
func (w *worker) read(client FS, f *file, in *snapshot, name string) error {
	at, span := f.path(), window{from: w.clock.now(), to: never}
	if in != nil {
		at, span = path.Join(in.path, f.folder.within, f.name), in.window
	}
	size := 0
	for _, state := range f.possible(span) {
		size = max(size, state.size)
	}
	data := w.space(size + 1) // One more, to notice a file that is too long.
	err := w.timed(name, size, func() error {
		source, err := client.Open(at, os.O_RDONLY)
		if err != nil {
			data = nil
			return err
		}
		n, err := source.ReadAt(data, 0)
		if data = data[:n]; errors.Is(err, io.EOF) {
			err = nil
		}
		return errors.Join(err, source.Close())
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil && w.devices.isUnmounted(client) {
		return fmt.Errorf("%w: %w", errUnmounted, err)
	}
	w.recorder.checked.Add(1)
	if err := judge(f.possible(span), data, err == nil); err != nil {
		return fmt.Errorf("%s: %w", at, err)
	}
	return nil
}

// check reads f from another client. When saturating it does so after the
// phase, since those reads would take from the throughput being measured.
func (w *worker) check(c Config, f *file) error {
	if c.Saturate {
		w.recorder.postpone(f, w.client)
		return nil
	}
	return w.read(w.other(), f, nil, opUntimed)
}

// saveFrame is one save of the main job.
func (w *worker) saveFrame(c Config) error {
	how := c.Mix.draw(w.random)
	d := w.shots[zipf(w.random, len(w.shots))].folders[0]
	var f *file
	if how == wayPatch {
		f = claim(w.held, w.random)
	} else if how != wayNew {
		f = d.claimFrame(w.random)
	}
	if f == nil {
		how, f = wayNew, d.add()
		f.changing.Lock()
	}
	var err error
	if name := opSave + "/" + wayNames[how]; how == wayPatch {
		defer func(client int) { w.client = client }(w.client)
		w.client = f.holder
		err = w.patch(f, name)
	} else {
		err = w.save(c, f, how, name)
	}
	if err == nil {
		err = w.check(c, f)
	}
	f.changing.Unlock()
	if err != nil || how != wayNew {
		return err
	}
	if oldest := d.admit(f, c.Frames); oldest != nil {
		return w.retire(c, oldest)
	}
	return nil
}

func (w *worker) retire(c Config, f *file) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	if f.inDoubt() {
		return nil
	}
	if err := w.change(f, version{absent: true}, opDelete, 0, func() error { return w.own().Unlink(f.path()) }); err != nil {
		return err
	}
	return w.check(c, f)
}

func (w *worker) readAsset() error {
	return w.read(w.own(), w.assets[zipf(w.random, len(w.assets))], nil, opRead)
}

// publish saves a take in one shot, hard-links its frame, moves the directory
// to another shot, checks both names there, and deletes the tree.
func (w *worker) publish(c Config) error {
	queued := w.queued
	take := fmt.Sprint("take", w.clock.now())
	d := &folder{shot: w.shots[zipf(w.random, len(w.shots))], within: take}
	f, link, from := d.add(), d.add(), d.path()
	if err := w.own().Mkdir(from); err != nil {
		return err
	}
	if err := w.save(c, f, wayNew, opUntimed); err != nil {
		return err
	}
	link.history = f.history
	old, linked := f.path(), link.path()
	d.shot = w.shots[w.random.IntN(len(w.shots))]
	d.within += "-final"
	w.queued = queued
	err := w.timed(opPublish, 0, func() error {
		if err := w.own().Link(old, linked); err != nil {
			return err
		}
		return w.own().Rename(from, d.path())
	})
	if err != nil {
		return err
	}
	reader := w.other()
	err = errors.Join(w.read(reader, f, nil, opUntimed), w.read(reader, link, nil, opUntimed))
	return errors.Join(err, removeTree(w.own(), d.path(), 1))
}
