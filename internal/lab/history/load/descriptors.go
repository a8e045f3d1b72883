package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// inlineCells is the size up to which a mount keeps a file on the metas, not on the stores.
const inlineCells = 4 << 10 / history.CellSize

// archiver makes the calls of tar, cp and rsync, mixed with those of a busy writer.
func archiver(ctx context.Context, c *client, random *rand.Rand) {
	w := newWriter(c, random)
	w.live(ctx, pace, func() {
		pick(random, []func(){
			w.extract, w.extract, w.saveUnnamed, w.hold, w.tweak, w.tweak, w.tweak, w.scatter, w.anything, w.anything,
		})()
	})
}

// onDescriptor makes a call that sends no data.
func (w *writer) onDescriptor(h *handle, e *history.Event, call func() error) {
	e.Handle = h.number
	w.call(e, func() error { return again(call) })
}

func (w *writer) fchown(h *handle) {
	mark := history.MarkBase + w.calls + 1
	w.onDescriptor(h, &history.Event{Kind: history.Fchown}, func() error { return unix.Fchown(h.fd, mark, -1) })
}

func (w *writer) futimens(h *handle) {
	mark := unix.Timeval{Sec: int64(history.MarkBase + w.calls + 1)}
	w.onDescriptor(h, &history.Event{Kind: history.Futimens}, func() error { return unix.Futimes(h.fd, []unix.Timeval{mark, mark}) })
}

func (w *writer) fchmod(h *handle) {
	e := &history.Event{Kind: history.Fchmod, Mode: history.FileMode | pick(w.random, []uint32{0, 0o044, 0o040})}
	w.onDescriptor(h, e, func() error { return unix.Fchmod(h.fd, e.Mode) })
}

// punch starts inside the file, and may reach beyond its end.
func (w *writer) punch(h *handle) {
	if h.file.cells == 0 {
		return
	}
	e := &history.Event{Kind: history.Punch, Offset: w.random.IntN(h.file.cells), Length: 1 + w.random.IntN(h.file.cells)}
	mode := unix.FALLOC_FL_KEEP_SIZE | pick(w.random, []uint32{unix.FALLOC_FL_PUNCH_HOLE, unix.FALLOC_FL_ZERO_RANGE})
	w.onDescriptor(h, e, func() error {
		return unix.Fallocate(h.fd, mode, int64(e.Offset)*history.CellSize, int64(e.Length)*history.CellSize)
	})
}

// nearInline returns a size that is at the limit for inline files, or on either side of it.
func (w *writer) nearInline() int {
	return pick(w.random, []int{inlineCells, inlineCells + 1, 1 + w.random.IntN(inlineCells), 1 + w.random.IntN(3*inlineCells)})
}

// alter makes one change to an open file. Its sizes keep crossing the limit for inline files.
func (w *writer) alter(h *handle) {
	switch end := w.nearInline(); w.random.IntN(10) {
	case 0, 1, 2:
		offset := w.random.IntN(end)
		w.write(h, offset, end-offset)
	case 3:
		w.truncate(h, end)
	case 4, 5:
		w.punch(h)
	case 6, 7:
		w.futimens(h)
	case 8:
		w.fchown(h)
	default:
		w.fchmod(h)
	}
}

// tweak changes open files, and mostly leaves that unconfirmed.
func (w *writer) tweak() {
	for range min(len(w.handles), 1) * (1 + w.random.IntN(4)) {
		w.alter(pick(w.random, w.handles))
	}
}

// finish fills a new file, and sets its attributes in some order.
func (w *writer) finish(h *handle) {
	if w.random.IntN(20) == 0 {
		w.write(h, 0, objectCells+w.random.IntN(objectCells))
		w.punch(h)
	} else {
		w.write(h, 0, w.nearInline())
	}
	steps := []func(*handle){w.fchown, w.futimens, w.fchmod, w.alter}
	for _, i := range w.random.Perm(len(steps))[w.random.IntN(len(steps)):] {
		steps[i](h)
	}
}

// extract replaces a file as tar does.
func (w *writer) extract() {
	name := w.target()
	if w.files[name] != nil {
		w.name(&history.Event{Kind: history.Unlink, Path: name})
		delete(w.files, name)
	}
	h := w.open(history.Open, name, w.fileAt(name))
	w.finish(h)
	w.close(h)
}

// saveUnnamed makes a file without a name, and mostly links it into another directory.
func (w *writer) saveUnnamed() {
	h := w.open(history.OpenUnnamed, pick(w.random, history.Dirs()), new(file))
	w.finish(h)
	if len(w.files) >= maxFiles {
		w.removeFile()
	}
	if to := w.place(fileName(w.random)); w.files[to] == nil && w.random.IntN(8) > 0 {
		w.onDescriptor(h, &history.Event{Kind: history.LinkOpen, To: to}, func() error {
			return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", h.fd), w.root, to, unix.AT_SYMLINK_FOLLOW)
		})
		w.fileAt(to)
		w.files[to] = h.file
		w.alter(h)
	}
	w.close(h)
}

// scatter writes in turn to files of several directories, and so of several shards, without a
// pause. The mount cannot commit those writes one by one.
func (w *writer) scatter() {
	var opened []*handle
	for range 4 {
		name := w.target()
		opened = append(opened, w.open(history.Open, name, w.fileAt(name)))
	}
	for range 12 {
		w.write(pick(w.random, opened), w.random.IntN(inlineCells/2), 1+w.random.IntN(inlineCells))
	}
	for _, h := range opened {
		w.close(h)
	}
}

// watchAttributes keeps asking for the attributes of a few files in a shared directory.
func watchAttributes(ctx context.Context, c *client, random *rand.Rand) {
	defer rest(ctx, pace)
	dir := pick(random, history.Dirs())
	names, _ := c.readDir(dir) // The listings that are judged are peek's.
	var targets []string
	for _, name := range names {
		if strings.HasPrefix(name, history.Owner(name)+".f") {
			targets = append(targets, path.Join(dir, name))
		}
	}
	for i := 0; i < 60 && len(targets) > 0 && ctx.Err() == nil && !c.dead.Load(); i++ {
		e := &history.Event{Kind: history.Attributes, Path: pick(random, targets)}
		c.observe(e, func() error {
			stat, err := c.stat(e.Path)
			e.Entries = map[string]history.Entry{e.Path: {Mode: stat.Mode, Marks: marksOf(&stat)}}
			return err
		})
		rest(ctx, about(random, pace/4))
	}
}

func marksOf(stat *unix.Stat_t) history.Marks {
	return history.Marks{Owner: history.MarkOf(int64(stat.Uid)), Accessed: history.MarkOf(stat.Atim.Sec), Modified: history.MarkOf(stat.Mtim.Sec)}
}
