package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

const (
	// objectCells is where files are cut into objects.
	objectCells = 1 << 20 / history.CellSize
	maxCells    = 5 * objectCells / 2
	// remainsStay is long enough for the session of a failed writer to end, so
	// that snapshots show what became of its last calls.
	remainsStay = 50 * time.Second
)

// writer makes one call at a time. After the first that fails it only closes
// its files: all its methods then do nothing.
type writer struct {
	*client
	random  *rand.Rand
	id      history.WriterID
	via     string // How it makes its calls; see history.ViaRing.
	calls   int
	failed  bool
	buffer  []byte
	handles []*handle
	tree
}

type handle struct {
	number, fd int
	file       *file
}

func newWriter(c *client, random *rand.Rand) *writer {
	// The buffer is aligned, so that the kernel splits a write into the same pieces each time.
	const page = 64 << 10
	buffer := make([]byte, maxCells*history.CellSize+page)
	skip := page - int(uintptr(unsafe.Pointer(&buffer[0]))%page)
	return &writer{client: c, random: random, id: uniqueID(), buffer: buffer[skip:]}
}

// live does things until it is time to stop, or to make way for a new writer.
// In between it rests for about the given time, if any, and through the lulls.
func (w *writer) live(ctx context.Context, mean time.Duration, act func()) {
	const lifeCalls = 4000
	for ctx.Err() == nil && !w.failed && w.calls < lifeCalls {
		act()
		if !w.failed && mean > 0 {
			rest(ctx, w.lull()+about(w.random, mean))
		}
	}
	for len(w.handles) > 0 {
		w.close(w.handles[0])
	}
	if ctx.Err() == nil {
		w.removeBelow(".")
	}
	if w.failed {
		w.load.remains.add(w.id.String(), remainsStay)
		rest(ctx, time.Second)
	}
}

func busyWriter(ctx context.Context, c *client, random *rand.Rand) {
	w := newWriter(c, random)
	w.live(ctx, pace, w.anything)
}

// idleWriter sits on unconfirmed writes, and so is slow to learn of their loss.
// The mount must not let others go on meanwhile.
func idleWriter(ctx context.Context, c *client, random *rand.Rand) {
	w := newWriter(c, random)
	w.live(ctx, pace/2, func() {
		w.hold()
		w.patch()
		if random.IntN(16) == 0 {
			rest(ctx, about(random, 8*pace))
		}
	})
}

// promptWriter changes a file the moment that a snapshot of it has returned,
// before its mount can have heard of that. A mode needs no trip to the stores.
func promptWriter(ctx context.Context, c *client, random *rand.Rand) {
	w := newWriter(c, random)
	mine := func(dir string) string { return path.Join(dir, w.id.String()+".f0") }
	for _, dir := range history.Dirs() {
		w.close(w.open(history.Open, mine(dir), w.fileAt(mine(dir))))
	}
	w.live(ctx, 0, func() {
		select {
		case <-ctx.Done():
		case dir := <-c.taken:
			// Those further down are likely to be on other shards.
			dir = pick(random, slices.DeleteFunc(history.Dirs(), func(d string) bool { return !history.Within(d, dir) }))
			w.name(&history.Event{Kind: history.Chmod, Path: mine(dir), Mode: history.FileMode | uint32(w.calls%0o100)})
		}
	})
}

// roamingWriter does each thing on another mount, whose kernel remembers the names
// as they were. It leaves nothing unconfirmed.
func roamingWriter(ctx context.Context, c *client, random *rand.Rand) {
	w := newWriter(c, random)
	w.live(ctx, pace, func() { w.roam(ctx) })
}

func (w *writer) roam(ctx context.Context) {
	w.client = w.anyMount(ctx, w.random)
	pick(w.random, []func(){w.save, w.saveAside, w.moveFile, w.link, w.exchange, w.removeFile, w.tendDirs, w.tendDirs})()
}

// crowdWriter is one of several that save new files of one write each, as fast as they
// can, in every other lull. A mount may treat such writes apart. At times it leaves one
// unconfirmed while it makes the next.
func crowdWriter(ctx context.Context, c *client, random *rand.Rand) {
	w := newWriter(c, random)
	w.live(ctx, 0, func() {
		if w.lull() == 0 || w.cycle()%2 == 0 {
			rest(ctx, pace/4)
			return
		}
		for range 1 + random.IntN(4)/3 {
			if name := w.place(fileName(random)); w.files[name] == nil {
				w.write(w.open(history.Open, name, w.fileAt(name)), 0, 1+random.IntN(1024))
			}
		}
		for len(w.handles) > 0 {
			w.close(w.handles[len(w.handles)-1])
		}
		for len(w.files) > 2 {
			w.removeFile()
		}
	})
}

// logWriter shares a file with the other mounts. It holds no other, since it
// may have to wait for a mount that is gone.
func logWriter(dir string) func(context.Context, *client, *rand.Rand) {
	return func(ctx context.Context, c *client, random *rand.Rand) {
		w := newWriter(c, random)
		w.live(ctx, 5*pace, func() {
			if len(w.handles) == 0 {
				w.open(history.OpenLog, dir, nil)
				return
			}
			h := w.handles[0]
			w.send(&history.Event{Kind: history.Append, Handle: h.number, Length: 1}, func(data []byte) (int, error) {
				return unix.Write(h.fd, data)
			})
			if random.IntN(3) == 0 {
				w.close(h)
			}
		})
	}
}

func (w *writer) call(e *history.Event, call func() error) {
	if w.failed && e.Kind != history.Close {
		return
	}
	w.calls++
	e.Who, e.N = w.id.String(), w.calls
	if w.via == history.ViaUser && e.Via == "" { // A call by path has seen to that itself.
		plain := call
		e.Via, call = w.via, func() error { return asUser(plain) }
	}
	w.failed = !w.change(e, call) || w.failed
}

func (w *writer) open(kind history.Kind, name string, f *file) *handle {
	h := &handle{number: w.calls + 1, file: f}
	e := &history.Event{Kind: kind, Path: name, Handle: h.number, Via: w.via}
	flags := pick(w.random, []int{unix.O_WRONLY, unix.O_RDWR}) | unix.O_CREAT
	switch kind {
	case history.OpenLog:
		name, flags = path.Join(name, history.LogName), unix.O_WRONLY|unix.O_APPEND
	case history.Rewrite:
		flags, f.cells = flags|unix.O_TRUNC, 0
	}
	w.call(e, func() (err error) { h.fd, err = w.openVia(w.via, name, flags); return err })
	if !w.failed {
		w.handles = append(w.handles, h)
	}
	return h
}

func (w *writer) close(h *handle) {
	if i := slices.Index(w.handles, h); i >= 0 {
		w.handles = slices.Delete(w.handles, i, i+1)
		w.call(&history.Event{Kind: history.Close, Handle: h.number}, func() error { return unix.Close(h.fd) })
	}
}

func (w *writer) send(e *history.Event, write func([]byte) (int, error)) {
	data := w.buffer[:e.Length*history.CellSize]
	history.Fill(data, w.id, w.calls+1, e.Offset)
	w.call(e, func() error {
		return again(func() error {
			n, err := write(data)
			if err == nil && n < len(data) {
				e.Taken = n / history.CellSize
				return errors.New(history.ShortWrite)
			}
			return err
		})
	})
}

func (w *writer) write(h *handle, offset, length int) {
	h.file.cells = max(h.file.cells, offset+length)
	w.send(&history.Event{Kind: history.Write, Handle: h.number, Offset: offset, Length: length}, func(data []byte) (int, error) {
		return unix.Pwrite(h.fd, data, int64(offset)*history.CellSize)
	})
}

func (w *writer) truncate(h *handle, length int) {
	h.file.cells = length
	w.call(&history.Event{Kind: history.Truncate, Handle: h.number, Length: length}, func() error {
		return again(func() error { return unix.Ftruncate(h.fd, int64(length)*history.CellSize) })
	})
}

func (w *writer) fsync(h *handle) {
	w.call(&history.Event{Kind: history.Fsync, Handle: h.number}, func() error {
		return again(func() error { return unix.Fsync(h.fd) })
	})
}

func (w *writer) name(e *history.Event) {
	e.Via = w.via
	w.call(e, func() error { return w.changeName(e) })
}

// changeName makes a call that takes one path or two, in the way that the event names.
func (c *client) changeName(e *history.Event) error {
	return c.at(e.Via, e.Path, func(dir int, name string) error {
		if e.Via == history.ViaRing {
			return ringChangeName(e.Kind, dir, name, c.root, e.To)
		}
		return again(func() error {
			switch e.Kind {
			case history.Rename:
				return unix.Renameat(dir, name, c.root, e.To)
			case history.Exchange:
				return unix.Renameat2(dir, name, c.root, e.To, unix.RENAME_EXCHANGE)
			case history.Link:
				return unix.Linkat(dir, name, c.root, e.To, 0)
			case history.Chmod:
				return unix.Fchmodat(dir, name, e.Mode, 0)
			case history.Mkdir:
				return unix.Mkdirat(dir, name, history.DirMode)
			case history.Rmdir:
				return unix.Unlinkat(dir, name, unix.AT_REMOVEDIR)
			default:
				return unix.Unlinkat(dir, name, 0)
			}
		})
	})
}
