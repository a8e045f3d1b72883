package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// This file has the workloads of Config.Wide, and Flood. Each has one writer in an area of its own.

// enter returns a client whose paths start from an area, and whose events carry its name, or nil.
// The caller ends it with exit. There may be no client.
func (c *client) enter(a area) *client {
	if c == nil {
		return nil
	}
	inside := &client{mount: c.mount, epoch: c.epoch, area: a.name}
	if !c.observe(&history.Event{Kind: history.Readdir, Area: a.name, Path: "."}, func() (err error) {
		inside.root, err = open(c.root, a.path(), unix.O_PATH|unix.O_DIRECTORY)
		return err
	}) {
		return nil
	}
	return inside
}

func (c *client) exit() { _ = unix.Close(c.root) } // Nothing was written.

// solo lets a new writer work in a new area, which is removed afterwards.
func (c *client) solo(ctx context.Context, random *rand.Rand, work func(*writer, area)) {
	a := newArea(history.SoloArea)
	var inside *client
	if c.makeArea(a) {
		inside = c.enter(a)
	}
	if inside == nil {
		c.leave(ctx, a, true)
		return
	}
	w := newWriter(inside, random)
	work(w, a)
	for len(w.handles) > 0 {
		w.close(w.handles[0])
	}
	inside.exit()
	c.leave(ctx, a, w.failed)
}

// mine returns a name that tells a reader whose cells the file holds.
func (w *writer) mine(base string) string { return w.id.String() + "." + base }

// beside runs a reader on every mount until work has returned. A mount that is silent holds
// that up, so the writer must have no file open by then.
func (w *writer) beside(ctx context.Context, a area, read func(context.Context, *client, *rand.Rand), work func()) {
	reading, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for _, m := range w.load.mounts {
		random := forkRandom(w.random)
		readers.Go(func() {
			if c := m.attach(reading).enter(a); c != nil {
				defer c.exit()
				read(reading, c, random)
			}
		})
	}
	work()
	stop()
	readers.Wait()
}

// reshaper saves one file again and again, shortens it and overwrites it, and leaves no hole.
// Meanwhile every mount reads it, by its path and through a descriptor that stays open.
func reshaper(ctx context.Context, c *client, random *rand.Rand) {
	const most = 24 << 10 // Cells. That is several of the kernel's reads.
	c.solo(ctx, random, func(w *writer, a area) {
		name := w.mine("f0")
		if w.close(w.open(history.Open, name, w.fileAt(name))); w.failed {
			return
		}
		w.beside(ctx, a, func(ctx context.Context, c *client, random *rand.Rand) { c.watchFile(ctx, random, name) }, func() {
			for i := 0; i < 60 && !w.failed && ctx.Err() == nil; i++ {
				h := w.open(pick(random, []history.Kind{history.Open, history.Rewrite}), name, w.fileAt(name))
				for range 1 + random.IntN(4) {
					w.write(h, random.IntN(h.file.cells/2+1), 1+random.IntN(most/2))
					if random.IntN(2) == 0 {
						w.truncate(h, random.IntN(h.file.cells+1))
					}
				}
				w.close(h)
				// Only a file that stays as it is can show that a descriptor lags.
				rest(ctx, pick(random, append(slices.Repeat([]time.Duration{pace / 4}, 19), 1500*time.Millisecond)))
			}
		})
	})
}

// watchFile reads a file and asks for its size until ctx ends or a call fails.
func (c *client) watchFile(ctx context.Context, random *rand.Rand, name string) {
	since, held := c.load.Recorder.Now(), -1
	if !c.observe(&history.Event{Kind: history.Peek, Path: name}, func() (err error) { held, err = open(c.root, name, unix.O_RDONLY); return err }) {
		return
	}
	defer unix.Close(held)
	// It rests only while the file seems to, since the races that it looks for are short.
	const eagerCalls = 12
	for ok, last, eager := true, "", 0; ok && ctx.Err() == nil; eager-- {
		e := &history.Event{Path: name, Since: pick(random, []history.Time{0, since})}
		switch reads := random.IntN(3) > 0; {
		case reads && e.Since == 0:
			ok = c.readLive(e, func() ([]byte, error) { return c.readFile(name) })
		case reads:
			ok = c.readLive(e, func() ([]byte, error) { return readFrom(held) })
		case e.Since == 0:
			ok = c.sizeUp(e, func(stat *unix.Stat_t) error { return unix.Fstatat(c.root, name, stat, 0) })
		default:
			ok = c.sizeUp(e, func(stat *unix.Stat_t) error { return unix.Fstat(held, stat) })
		}
		if e.Kind == history.Watch && e.Data != last {
			last, eager = e.Data, eagerCalls
		}
		if eager <= 0 {
			rest(ctx, about(random, pace))
		}
	}
}

func (c *client) readLive(e *history.Event, read func() ([]byte, error)) bool {
	e.Kind = history.Watch
	return c.observe(e, func() error {
		data, err := read()
		e.Data = history.Describe(data, history.Owner(path.Base(e.Path)))
		return err
	})
}

func (c *client) sizeUp(e *history.Event, ask func(*unix.Stat_t) error) bool {
	e.Kind = history.Measure
	return c.observe(e, func() error {
		var stat unix.Stat_t
		err := again(func() error { return ask(&stat) })
		e.Length = int(stat.Size)
		return err
	})
}

// readFrom reads all of a file that stays open.
func readFrom(fd int) (data []byte, err error) {
	buffer := make([]byte, 128<<10)
	for n := 1; n > 0 && err == nil; {
		if err = again(func() error { n, err = unix.Pread(fd, buffer, int64(len(data))); return err }); err == nil {
			data = append(data, buffer[:n]...)
		}
	}
	return data, err
}

// mover moves a directory between two parents, each with notes of its own.
// Meanwhile a reader on every mount stays in that directory, and reads the notes above it.
func mover(ctx context.Context, c *client, random *rand.Rand) {
	c.solo(ctx, random, func(w *writer, a area) {
		places, notes := []string{"a/shot", "b/shot"}, w.mine("notes")
		for _, place := range places {
			w.name(&history.Event{Kind: history.Mkdir, Path: path.Dir(place)})
			name := path.Join(path.Dir(place), notes)
			h := w.open(history.Open, name, w.fileAt(name))
			w.write(h, 0, 1)
			w.close(h)
		}
		if w.name(&history.Event{Kind: history.Mkdir, Path: places[0]}); w.failed {
			return
		}
		w.beside(ctx, a, func(ctx context.Context, c *client, random *rand.Rand) {
			c.watchParent(ctx, random, places, path.Join("..", notes))
		}, func() {
			for i := 0; i < 12 && !w.failed && ctx.Err() == nil; i++ {
				rest(ctx, about(random, 20*pace))
				w.name(&history.Event{Kind: history.Rename, Path: places[i%2], To: places[1-i%2]})
			}
		})
	})
}

// watchParent stays in a directory that is at one of two places, and reads a file above it.
func (c *client) watchParent(ctx context.Context, random *rand.Rand, places []string, name string) {
	since := c.load.Recorder.Now()
	// If it has been moved already, there is nothing to watch. Other errors show in other calls.
	_ = c.inDir(places[0], func() error {
		for ctx.Err() == nil && c.readLive(&history.Event{Path: name, Names: places, Since: since}, func() ([]byte, error) {
			fd, err := open(unix.AT_FDCWD, name, unix.O_RDONLY)
			if err != nil {
				return nil, err
			}
			data, err := readFrom(fd)
			return data, errors.Join(err, unix.Close(fd))
		}) {
			rest(ctx, about(random, 4*pace))
		}
		return nil
	})
}

// pourer overwrites a file with writes that the kernel splits into many requests,
// while another mount takes snapshots of it. None may hold a part of one.
func pourer(ctx context.Context, c *client, random *rand.Rand) {
	const rowCells, rows = 63, 1000
	shapes := []struct{ cells, buffers, times int }{
		{rows * rowCells, rows, 12},                // Scan lines, by writev.
		{10160 << 10 / history.CellSize, 1, 4},     // Each ends on a full request, if its buffer is not aligned.
		{5 << 20 / history.CellSize, 80, 4},        // Tiles, by writev.
		{(32<<20 + 4096) / history.CellSize, 1, 1}, // Just over what a mount keeps in one piece.
	}
	shape := pick(random, shapes)
	c.solo(ctx, random, func(w *writer, a area) {
		other := c.otherMount(ctx, random).enter(a)
		if other == nil {
			return
		}
		defer other.exit()
		name := w.mine("f0")
		h := w.open(history.Open, name, w.fileAt(name))
		w.buffer = make([]byte, (shape.cells+1)*history.CellSize)[history.CellSize:]
		writing, stop := context.WithCancel(ctx)
		sound := make(chan bool)
		go func() { sound <- other.snapshotWhile(writing, ".", 4) }()
		for range shape.times {
			w.send(&history.Event{Kind: history.Write, Handle: h.number, Length: shape.cells}, func(data []byte) (int, error) {
				return unix.Pwritev(h.fd, slices.Collect(slices.Chunk(data, len(data)/shape.buffers)), 0)
			})
		}
		w.close(h)
		stop()
		w.failed = !<-sound || w.failed
	})
	rest(ctx, about(random, 3*time.Second))
}

// Flood has many writers on each mount write at once, each until it is refused or has written some
// MiB. Then another mount reads what each was told is safe. All of it is removed before Flood
// returns. The tree must be that of a load.
func Flood(ctx context.Context, config Config, writers, mebibytes int) {
	l := newLoad(config)
	var running sync.WaitGroup
	for i, m := range slices.Repeat(l.mounts, writers) {
		random := rand.New(rand.NewPCG(config.Seed, uint64(i)))
		running.Go(func() {
			if c := m.attach(ctx); c != nil {
				c.solo(ctx, random, func(w *writer, a area) { w.flood(ctx, a, mebibytes) })
			}
		})
	}
	running.Wait()
	for ctx.Err() == nil && !l.areas.empty() {
		if c := l.mounts[0].attach(ctx); c != nil {
			clearAreas(ctx, c, nil)
		}
	}
	for _, m := range l.mounts {
		m.detach()
	}
}

func (w *writer) flood(ctx context.Context, a area, mebibytes int) {
	name := w.mine("f0")
	h := w.open(history.Open, name, w.fileAt(name))
	if w.failed {
		return
	}
	for i := range mebibytes {
		w.write(h, i*objectCells, objectCells)
	}
	w.close(h)
	w.failed = false // A refusal cannot take effect later, so the area need not stay.
	if other := w.otherMount(ctx, w.random).enter(a); other != nil {
		defer other.exit()
		other.readLive(&history.Event{Path: name}, func() ([]byte, error) { return other.readFile(name) })
	}
}
