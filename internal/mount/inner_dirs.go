package mount

import (
	"path"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/client"
)

// A live directory inside another is no mount point, whether a task has named it or it is only on the way to a named one.
// So the task can replace it, and so can anybody else. The mount follows which directories the task has had at those inner
// paths. At the task's end, each one below which it has made changes must still be there, unless the task itself has taken it away.

// maxInnerDirs bounds those of one task. Only directories that others have replaced can pile up.
const maxInnerDirs = 4 * maxViewEntries

// innerDirs belongs to one task. The zero value is ready.
type innerDirs struct {
	mu    sync.Mutex
	paths map[string]bool
	named []string // Those of the paths that the task has named as live.
	dirs  map[client.Node]innerDir
}

// innerDir is a directory that a task has had at an inner path, or at the top of a live view.
type innerDir struct {
	Path      string
	At        client.Place // Zero for a top, whose view has its way.
	IsChanged bool         // The task has made changes below it, or has moved it there.
}

func (d *innerDirs) locked(do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.dirs == nil {
		d.paths, d.dirs = map[string]bool{}, map[client.Node]innerDir{}
	}
	do()
}

func (d *innerDirs) addTop(top client.Node, at string) {
	d.locked(func() { d.dirs[top] = innerDir{Path: at} })
}

func (d *innerDirs) addPath(at string) { d.locked(func() { d.paths[at] = true }) }

func (d *innerDirs) addNamed(at string) { d.locked(func() { d.named = append(d.named, at) }) }

// atNamedPaths returns the inodes that the task has had at the inner paths which it has named.
func (d *innerDirs) atNamedPaths() (inos []uint64) {
	d.locked(func() {
		for id, dir := range d.dirs {
			if slices.Contains(d.named, dir.Path) {
				inos = append(inos, id.Ino)
			}
		}
	})
	return inos
}

// addWay takes a named directory's path, and a result of wayAlong for that.
func (d *innerDirs) addWay(at string, way []wayStep, isChanged bool) {
	d.locked(func() {
		for _, step := range way {
			if known, found := d.dirs[step.Dir]; !found || known.At != (client.Place{}) {
				d.paths[at], d.dirs[step.Dir] = true, innerDir{at, step.At, isChanged || known.IsChanged}
			}
			at = path.Dir(at)
		}
	})
}

// enterLocked notes a directory if its place has an inner path. It fails a task that has too many.
func (t *task) enterLocked(dir client.Node, at client.Place, isChanged bool) {
	d := &t.inner
	parent, found := d.dirs[at.Dir]
	if !found {
		return
	}
	full := path.Join(parent.Path, at.Name)
	if d.paths[full] && len(d.dirs) >= maxInnerDirs {
		t.origin.Fail()
	} else if d.paths[full] {
		d.dirs[dir] = innerDir{full, at, isChanged}
	}
}

// forgetLocked forgets a directory, and those that were in it.
func (d *innerDirs) forgetLocked(dir client.Node) {
	if d.dirs[dir].At == (client.Place{}) {
		return
	}
	delete(d.dirs, dir)
	for id, inner := range d.dirs {
		if inner.At.Dir == dir {
			d.forgetLocked(id)
		}
	}
}

// changedSteps returns the places that must still have their directories at the task's end, with their paths.
func (d *innerDirs) changedSteps() map[wayStep]string {
	steps := map[wayStep]string{}
	d.locked(func() {
		for id, dir := range d.dirs {
			if dir.IsChanged && dir.At != (client.Place{}) {
				steps[wayStep{At: dir.At, Dir: id}] = dir.Path
			}
		}
	})
	return steps
}

// markChanged takes the nodes by which the kernel has reached one that a task changes, the nearest first, and then that one.
func (r *request) markChanged(t *task, above []*node, changed *node) {
	d := &t.inner
	d.locked(func() { // The table is read under the lock, so that a name from before the task's own rename cannot return.
		if len(d.paths) == 0 {
			return
		}
		topDown := slices.Clone(above)
		slices.Reverse(topDown)
		for _, n := range append(topDown, changed) {
			if known, found := d.dirs[n.ID]; found {
				known.IsChanged = true
				d.dirs[n.ID] = known
			} else if n.ID.IsDir() && !n.ID.ReadOnly() && (changed.ID.IsDir() || !r.table.IsDisplaced(n)) { // A file can keep names that are long gone.
				t.enterLocked(n.ID, r.table.PlaceOf(n), true)
			}
		}
	})
}

// noteMadeDir follows a mkdir.
func (r *request) noteMadeDir(dir client.Node, at place) {
	for _, t := range r.changingTasks(r.table.WithAllAbove(at.Dir)) {
		t.inner.locked(func() { t.enterLocked(dir, at.ByID(), false) })
		r.announceIfNamed(t, dir)
	}
}

// noteMovedDir follows a rename or a removal, once the table has it. A removed name, which may be nil, goes to the zero place.
// A task that takes its own directory away knows where its changes are.
func (r *request) noteMovedDir(moved *dentry, to place) {
	if moved == nil || !moved.Node().ID.IsDir() {
		return
	}
	dir := moved.Node().ID
	for _, t := range r.changingTasks(r.table.WithAllAbove(r.node)) {
		t.inner.locked(func() { t.inner.forgetLocked(dir) })
		if to.Dir != nil {
			r.enterTree(t, dir, to.ByID())
			r.announceIfNamed(t, dir)
		}
	}
}

// enterTree notes a directory that a task has moved, and those inside it that have got an inner path by that.
func (r *request) enterTree(t *task, dir client.Node, at client.Place) {
	var inside []client.Place
	t.inner.locked(func() {
		t.enterLocked(dir, at, true)
		entered, found := t.inner.dirs[dir]
		if !found {
			return
		}
		for inner := range t.inner.paths {
			if path.Dir(inner) == entered.Path {
				inside = append(inside, client.Place{Dir: dir, Name: path.Base(inner)})
			}
		}
	})
	for _, at := range inside {
		attr, err := r.client.Lookup(r.ctx, at)
		if err == nil && attr.IsDir() {
			r.enterTree(t, attr.Node, at)
		} else if err != nil && !isGone(err) {
			t.origin.Fail() // Its end could not check that path.
		}
	}
}

// checkInnerDirs fails a task at its end if somebody else has taken its changes away from an inner path.
func (r *request) checkInnerDirs(t *task, steps map[wayStep]string, reader wayReader) error {
	for step, at := range steps {
		attr, err := r.client.Lookup(reader.step(false), step.At)
		if err != nil && !isGone(err) {
			return err
		} else if err != nil || attr.Node != step.Dir {
			r.tasks.noteDisplaced(t, at)
			t.origin.Fail()
			break
		}
	}
	return nil
}
