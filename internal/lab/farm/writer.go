package farm

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/lab/history"
)

// A writer keeps few frames, since all of them are read for a snapshot.
const keptFrames = 2

// Ways lists what a Plan's Mix may name.
const Ways = "new, rename, rewrite, patch, move and mkdir"

var ways = map[string]func(*writer){
	"new": (*writer).saveNew, "rename": (*writer).saveAside, "rewrite": (*writer).rewrite, "patch": (*writer).patch,
	"move": (*writer).move, "mkdir": (*writer).toggleDir,
}

// witness records one client's calls in one tree.
type witness struct {
	files
	*history.Recorder
	top, mount string
	changes    atomic.Int64
}

func (w *witness) at(name ...string) string { return path.Join(w.top, path.Join(name...)) }

// observe records a call that changes nothing.
func (w *witness) observe(e *history.Event, call func() error) bool {
	e.Mount, e.Start = w.mount, w.Now()
	err := call()
	e.End = w.Now()
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		e.Err, e.Detail, e.Entries = unix.ErrnoName(errno), err.Error(), nil
	} else if err != nil {
		e.Err = err.Error()
	}
	w.Add(e)
	return err == nil
}

// change records a call before it is made, as well as after.
func (w *witness) change(e *history.Event, call func() error) bool {
	if e.Who == "" {
		e.Who, e.N = w.mount, int(w.changes.Add(1))
	}
	e.Mount, e.Start = w.mount, w.Now()
	w.Add(e)
	return w.observe(e, call)
}

func (w *witness) snapshot(dir, name string) bool {
	return w.change(&history.Event{Kind: history.Snapshot, Path: dir, Name: name}, func() error { return w.Mkdir(w.at(dir, snapDir, name)) })
}

func (w *witness) delete(dir, name string) bool {
	return w.change(&history.Event{Kind: history.Delete, Path: dir, Name: name}, func() error { return w.Rmdir(w.at(dir, snapDir, name)) })
}

// read records all that is at a path, as a reading of dir.
func (w *witness) read(kind history.Kind, dir, name, at string) bool {
	e := &history.Event{Kind: kind, Path: dir, Name: name, Entries: map[string]history.Entry{}}
	return w.observe(e, func() error { return scan(w.files, at, dir, e.Entries) })
}

func (w *witness) peek(name string) bool {
	e := &history.Event{Kind: history.Peek, Path: name}
	return w.observe(e, func() error {
		_, data, err := w.load(w.at(name), false)
		e.Data = history.Describe(data, history.Owner(name))
		return err
	})
}

// writer makes one call at a time, as the judge needs. After the first that fails
// it only closes its file.
type writer struct {
	*witness
	random *rand.Rand
	id     history.WriterID
	cells  int // In a frame.
	chunk  int // The most cells in one write of a frame, or 0.
	calls  int
	failed bool

	file   bench.File
	handle int

	dir    string
	made   int
	frames []string // Oldest first.
	hasDir bool
}

func newWriter(w *witness, seed uint64, size int64) *writer {
	random, dirs := rand.New(rand.NewPCG(seed, 0)), history.Dirs()[1:]
	return &writer{
		witness: w, random: random, id: history.NewWriterID(random.Uint64()),
		cells: int(size / history.CellSize), dir: dirs[random.IntN(len(dirs))],
	}
}

func (w *writer) call(e *history.Event, call func() error) {
	if w.failed && e.Kind != history.Close {
		return
	}
	w.calls++
	e.Who, e.N = w.id.String(), w.calls
	w.failed = !w.change(e, call) || w.failed
}

func (w *writer) open(kind history.Kind, name string) {
	flags := os.O_WRONLY | os.O_CREATE
	if kind == history.Rewrite {
		flags |= os.O_TRUNC
	}
	w.handle = w.calls + 1
	w.call(&history.Event{Kind: kind, Path: name, Handle: w.handle}, func() error {
		file, err := w.Open(w.at(name), flags)
		if err == nil {
			w.file = file
		}
		return err
	})
}

func (w *writer) write(offset, length int) {
	data := make([]byte, length*history.CellSize)
	history.Fill(data, w.id, w.calls+1, offset)
	w.call(&history.Event{Kind: history.Write, Handle: w.handle, Offset: offset, Length: length}, func() error {
		_, err := w.file.WriteAt(data, int64(offset)*history.CellSize)
		return err
	})
}

func (w *writer) fsync() {
	w.call(&history.Event{Kind: history.Fsync, Handle: w.handle}, func() error { return w.file.Sync() })
}

func (w *writer) close() {
	if w.file != nil {
		w.call(&history.Event{Kind: history.Close, Handle: w.handle}, w.file.Close)
		w.file = nil
	}
}

func (w *writer) rename(from, to string) {
	w.call(&history.Event{Kind: history.Rename, Path: from, To: to}, func() error { return w.Rename(w.at(from), w.at(to)) })
}

func (w *writer) own(base string) string { return path.Join(w.dir, w.id.String()+"."+base) }

func (w *writer) someFrame() string { return w.frames[w.random.IntN(len(w.frames))] }

func (w *writer) stream(name string) {
	w.open(history.Rewrite, name)
	for at, step := 0, cmp.Or(w.chunk, w.cells); at < w.cells; at += step {
		w.write(at, min(step, w.cells-at))
	}
	w.close()
}

// saveNew leaves it to tidy to delete as many.
func (w *writer) saveNew() {
	w.made++
	w.frames = append(w.frames, w.own(fmt.Sprint("f", w.made%(2*keptFrames))))
	w.stream(w.frames[len(w.frames)-1])
}

func (w *writer) tidy() {
	if len(w.frames) > keptFrames {
		name := w.frames[0]
		w.frames = slices.Delete(w.frames, 0, 1)
		w.call(&history.Event{Kind: history.Unlink, Path: name}, func() error { return w.Unlink(w.at(name)) })
	}
}

func (w *writer) saveAside() {
	w.stream(w.own("new"))
	w.rename(w.own("new"), w.someFrame())
}

func (w *writer) rewrite() { w.stream(w.someFrame()) }

func (w *writer) patch() {
	w.open(history.Open, w.someFrame())
	w.scribble()
	w.close()
}

// scribble changes a small part of the open file. Its few places keep descriptions short.
func (w *writer) scribble() {
	length := max(w.cells/4, 1)
	w.write(w.random.IntN(2)*length, length)
}

// move takes a frame to the next shot.
func (w *writer) move() {
	dirs := history.Dirs()[1:5]
	next := dirs[(slices.Index(dirs, path.Dir(w.frames[0]))+1)%len(dirs)]
	to := path.Join(next, path.Base(w.frames[0]))
	w.rename(w.frames[0], to)
	w.frames[0] = to
}

func (w *writer) toggleDir() {
	kind, name, call := history.Mkdir, w.own("d"), w.Mkdir
	if w.hasDir {
		kind, call = history.Rmdir, w.Rmdir
	}
	w.hasDir = !w.hasDir
	w.call(&history.Event{Kind: kind, Path: name}, func() error { return call(w.at(name)) })
}
