package load

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// A writer's tree stays small, since all of it is read for every snapshot.
const (
	maxFiles   = 7
	maxDirs    = 3
	maxHandles = 3
)

// tree is as much as a writer must remember to make calls that should succeed.
type tree struct {
	files map[string]*file
	dirs  []string
	own   []snapshot // Of its directories.
}

type file struct{ cells int }

func fileName(random *rand.Rand) string { return fmt.Sprint("f", random.IntN(3)) }

// anything does one of the things that tools do.
func (w *writer) anything() {
	pick(w.random, []func(){
		w.save, w.save, w.save, w.saveAside, w.saveAside, w.saveAside,
		w.hold, w.patch, w.patch, w.patch, w.patch,
		w.moveFile, w.moveFile, w.link, w.exchange, w.chmod, w.removeFile, w.tendDirs, w.tendDirs,
	})()
}

// place returns a name of the writer's in any directory.
func (w *writer) place(base string) string {
	dir := pick(w.random, slices.Concat(history.Dirs(), w.dirs, w.dirs))
	if history.Owner(dir) == "" {
		base = w.id.String() + "." + base
	}
	return path.Join(dir, base)
}

// someFile returns "" if there is none.
func (w *writer) someFile() string {
	if len(w.files) == 0 {
		return ""
	}
	return pick(w.random, slices.Sorted(maps.Keys(w.files)))
}

func (w *writer) target() string {
	if n := len(w.files); n >= maxFiles || n > 0 && w.random.IntN(2) == 0 {
		return w.someFile()
	}
	return w.place(fileName(w.random))
}

func (w *writer) fileAt(name string) *file {
	if w.files == nil {
		w.files = map[string]*file{}
	}
	if w.files[name] == nil {
		w.files[name] = new(file)
	}
	return w.files[name]
}

// stream writes a whole file, in one call or a few, and often then its header.
func (w *writer) stream(name string) {
	size := 1 + w.random.IntN(1<<w.random.IntN(13))
	if w.random.IntN(25) == 0 {
		size = objectCells + w.random.IntN(3)*w.random.IntN((maxCells-objectCells)/2)
	}
	h := w.open(history.Rewrite, name, w.fileAt(name))
	for done := 0; done < size; {
		length := min(size-done, 1+w.random.IntN(2*size))
		w.write(h, done, length)
		done += length
	}
	if w.random.IntN(3) == 0 {
		w.write(h, 0, min(size, 8))
	}
	if w.random.IntN(5) == 0 {
		w.fsync(h)
	}
	w.close(h)
}

func (w *writer) save() { w.stream(w.target()) }

func (w *writer) saveAside() {
	target := w.target()
	temporary := strings.TrimRight(target, "0123456789") + "new"
	w.stream(temporary)
	w.rename(temporary, target)
}

// hold opens a file and keeps it open, whatever becomes of its name.
func (w *writer) hold() {
	if len(w.handles) == maxHandles {
		if w.random.IntN(4) > 0 {
			return
		}
		w.close(pick(w.random, w.handles))
	}
	name := w.target()
	w.open(history.Open, name, w.fileAt(name))
}

// patch changes open files in place, and mostly leaves that unconfirmed.
func (w *writer) patch() {
	for range min(len(w.handles), 1+w.random.IntN(3)) {
		h := pick(w.random, w.handles)
		offset, length := w.random.IntN(h.file.cells+50), 1+w.random.IntN(1<<w.random.IntN(10))
		switch luck := w.random.IntN(100); {
		case luck < 10 || h.file.cells > maxCells:
			w.truncate(h, offset/(1+w.random.IntN(20)))
		case luck < 14:
			w.fsync(h)
		case luck < 15:
			w.write(h, objectCells-length/2, length)
		default:
			w.write(h, offset, length)
		}
	}
}

func (w *writer) rename(from, to string) {
	w.name(&history.Event{Kind: history.Rename, Path: from, To: to})
	moved := func(name string) string {
		if history.Within(name, from) {
			return to + name[len(from):]
		}
		return name
	}
	for name, f := range maps.Clone(w.files) {
		if moved(name) != name {
			delete(w.files, name)
			w.files[moved(name)] = f
		}
	}
	for i := range w.dirs {
		w.dirs[i] = moved(w.dirs[i])
	}
	for i := range w.own {
		w.own[i].dir = moved(w.own[i].dir)
	}
}

func (w *writer) moveFile() {
	if from, to := w.someFile(), w.place(fileName(w.random)); from != "" && w.files[from] != w.files[to] {
		w.rename(from, to)
	}
}

func (w *writer) link() {
	if from, to := w.someFile(), w.place(fileName(w.random)); from != "" && w.files[to] == nil && len(w.files) <= maxFiles {
		w.name(&history.Event{Kind: history.Link, Path: from, To: to})
		w.files[to] = w.files[from]
	}
}

func (w *writer) exchange() {
	if a, b := w.someFile(), w.someFile(); w.files[a] != w.files[b] {
		w.name(&history.Event{Kind: history.Exchange, Path: a, To: b})
		w.files[a], w.files[b] = w.files[b], w.files[a]
	}
}

func (w *writer) chmod() {
	if name := w.someFile(); name != "" {
		w.name(&history.Event{Kind: history.Chmod, Path: name, Mode: history.FileMode | w.random.Uint32N(0o100)})
	}
}

func (w *writer) removeFile() {
	if name := w.someFile(); name != "" {
		w.name(&history.Event{Kind: history.Unlink, Path: name})
		delete(w.files, name)
	}
}

// tendDirs makes, moves, snapshots or removes one of the writer's directories.
// A snapshot is read again when its directory has moved on.
func (w *writer) tendDirs() {
	to := w.place(fmt.Sprint("d", w.random.IntN(2)))
	if slices.Contains(w.dirs, to) || w.failed {
		return
	}
	luck := w.random.IntN(20)
	if len(w.dirs) == 0 || len(w.dirs) < maxDirs && luck < 5 {
		w.name(&history.Event{Kind: history.Mkdir, Path: to})
		w.dirs = append(w.dirs, to)
		return
	}
	switch dir := pick(w.random, w.dirs); {
	case luck < 16:
		if !history.Within(to, dir) {
			w.rename(dir, to)
		}
	case luck < 18:
		w.removeBelow(dir)
	case w.Name == w.load.RenderNode: // It could not delete a snapshot.
	case len(w.own) < 2:
		s, ok := w.snapshot(dir)
		w.own, w.failed = append(w.own, s), !ok
		w.review(s)
	default:
		w.dropSnapshot(0)
	}
}

func (w *writer) dropSnapshot(i int) {
	if !w.failed {
		w.review(w.own[i])
		w.failed = !w.delete(w.own[i])
	}
	w.own = slices.Delete(w.own, i, i+1)
}

// removeBelow removes what the writer has in a directory, and that if it is its own.
func (w *writer) removeBelow(dir string) {
	inside := func(name string) bool { return history.Within(name, dir) }
	for i := len(w.own) - 1; i >= 0; i-- {
		if inside(w.own[i].dir) {
			w.dropSnapshot(i)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.files)) {
		if inside(name) {
			w.name(&history.Event{Kind: history.Unlink, Path: name})
			delete(w.files, name)
		}
	}
	slices.Sort(w.dirs)
	for _, name := range slices.Backward(w.dirs) {
		if inside(name) {
			w.name(&history.Event{Kind: history.Rmdir, Path: name})
		}
	}
	w.dirs = slices.DeleteFunc(w.dirs, inside)
}
