package copier

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/realm"
)

// workersPerDir is how many names of one directory are worked on at a time. The kernel
// lets only one of them change the directory, so more would just take other directories' turns.
const workersPerDir = 8

// walk is one pass over the trees.
type walk struct {
	*Copier
	// only lists the names to visit in each directory. If it is nil, all are visited.
	only map[string][]string
	// patches has the files that are known to differ in just these parts.
	patches map[string][]Extent
	patched patchedNames
	// leavesRecords is set if another walk follows, which comes to the same names. That keeps the records and removes the markers.
	leavesRecords bool
	// tell is set in a preview.
	tell func(action Action, path string)

	mu      sync.Mutex
	waiting []*directory // The last is taken first, which keeps few directories open.
	wake    sync.Cond
	done    bool
}

// directory is a pair of directories that is to be made equal.
type directory struct {
	parent              *directory
	path                string
	source, destination *node
	// made says that this run has made the destination, which no other user can enter until it is finished.
	made   bool
	device uint64 // The destination's.
	// The destination's time can be put back, or differs from the source's anyway.
	mayRetime, isRetimed bool
	foundMarker          bool
	records              Records     // It may be nil.
	failed               atomic.Bool // A name or a record in it was not copied.
	hasExtra             atomic.Bool // It, or a directory below, keeps a name that the source lacks.

	mu         sync.Mutex
	prepared   bool // Its names can be changed, and it has its marker.
	madeMarker bool
	kept       bool // A snapshot has its attributes and its records.
	outcomes   map[string]Outcome

	// While its Options.First is being copied, the other subdirectories are held back. The walk's mutex guards these.
	holds bool
	held  []*directory
	// pending counts its own visit and its subdirectories. When the last of them
	// ends, the directory gets its attributes, since any change in it would alter its time.
	pending atomic.Int64
}

func (w *walk) run(ctx context.Context) {
	w.wake.L = &w.mu
	w.add(nil, ".")
	var workers sync.WaitGroup
	for range w.Workers {
		workers.Go(func() {
			for dir := w.next(); dir != nil; dir = w.next() {
				if ctx.Err() == nil {
					w.fail(dir, dir.path, w.visit(ctx, dir))
				}
				w.leave(ctx, dir)
			}
		})
	}
	workers.Wait()
}

func (w *walk) add(parent *directory, p string) {
	dir := &directory{parent: parent, path: p, outcomes: map[string]Outcome{}}
	dir.pending.Store(1)
	if parent != nil {
		parent.pending.Add(1)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if parent != nil && parent.holds {
		parent.held = append(parent.held, dir)
		return
	} else if parent != nil {
		parent.holds = path.Base(p) == w.First
	}
	w.waiting = append(w.waiting, dir)
	w.wake.Signal()
}

// releaseHeld follows the end of a subdirectory. If any are held, that was the first.
func (w *walk) releaseHeld(dir *directory) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(dir.held) > 0 {
		w.wake.Broadcast()
	}
	w.waiting, dir.held, dir.holds = append(w.waiting, dir.held...), nil, false
}

// next returns nil once the top directory is finished.
func (w *walk) next() *directory {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.waiting) == 0 && !w.done {
		w.wake.Wait()
	}
	if w.done {
		return nil
	}
	dir := w.waiting[len(w.waiting)-1]
	w.waiting = w.waiting[:len(w.waiting)-1]
	return dir
}

func (w *walk) leave(ctx context.Context, dir *directory) {
	for ; dir != nil; dir = dir.parent {
		if dir.pending.Add(-1) > 0 {
			return
		}
		if dir.destination != nil && ctx.Err() == nil {
			w.fail(dir, dir.path, w.finishDir(dir))
		}
		if dir.parent != nil {
			if w.releaseHeld(dir.parent); dir.failed.Load() && !dir.prepared { // It has no marker to show that.
				dir.parent.failed.Store(true)
			}
			if dir.hasExtra.Load() {
				dir.parent.hasExtra.Store(true)
			}
		}
		dir.source.close()
		dir.destination.close()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.done = true
	w.wake.Broadcast()
}

// finishDir removes a directory's marker, and gives it its attributes.
func (w *walk) finishDir(dir *directory) error {
	if !dir.failed.Load() && !w.leavesRecords {
		if err := w.removeMarker(dir); err != nil {
			return err
		}
	}
	if w.UndoFor != nil && !dir.made || w.tell != nil {
		if err := dir.destination.examine(); err != nil {
			return err
		}
		if !hasSameRights(dir.source, dir.destination) {
			if err := cmp.Or(w.announce(Change, dir.path), w.allowDirChange(dir)); err != nil {
				return err
			}
		} else if dir.source.stat.Mtim != dir.destination.stat.Mtim {
			w.beginUndo(dir.path)
		}
	}
	if w.tell != nil {
		return nil
	}
	return w.keepAttributes(dir.path, dir.source, dir.destination)
}

// allowDirChange is allowLoss for a directory's own attributes and records. It needs dir.mu while others work there or below.
func (w *walk) allowDirChange(dir *directory) error {
	if dir.made || dir.kept || w.WasEmpty {
		return nil
	}
	err := w.allowLoss(dir.destination, dir.path)
	dir.kept = err == nil
	return err
}

func (w *walk) unlockDir(dir *directory) error {
	if !dir.destination.isLocked() || w.tell != nil {
		return nil
	}
	if err := w.allowDirChange(dir); err != nil {
		return err
	}
	return dir.destination.unlock()
}

// enter opens both directories, and makes the second if need be.
func (w *walk) enter(dir *directory) (err error) {
	from, to, name := w.source, w.destination, path.Base(dir.path)
	if dir.parent != nil {
		from, to = dir.parent.source, dir.parent.destination
	}
	if dir.source, err = from.open(name, unix.O_PATH|unix.O_DIRECTORY, 0); err != nil {
		return err
	}
	if dir.parent == nil {
		dir.source.inherited = w.Inherited
	}
	if err := w.VolumeOf.keepOut(dir.source, w.destination); err != nil {
		return err
	}
	dir.destination, err = to.open(name, unix.O_PATH|unix.O_DIRECTORY, 0)
	if errors.Is(err, unix.ENOENT) {
		if err := w.makeDir(dir); err != nil {
			return err
		}
		dir.destination, err = to.open(name, unix.O_PATH|unix.O_DIRECTORY, 0)
	}
	if err != nil {
		return err
	}
	if err := w.VolumeOf.keepOut(dir.destination, w.source); err != nil {
		dir.destination.close()
		dir.destination = nil // It must not get the attributes either.
		return err
	}
	present := &dir.destination.stat
	dir.device, dir.mayRetime, dir.isRetimed = present.Dev, dir.destination.mayRetime(), present.Mtim != dir.source.stat.Mtim
	if err := w.noteTop(dir); err != nil || present.Mode&0o500 == 0o500 {
		return err
	}
	return w.unlockDir(dir) // It could not even be listed.
}

func (w *walk) makeDir(dir *directory) error {
	if err := w.announce(Add, dir.path); err != nil {
		return err
	} else if dir.parent == nil { // It has been removed since it was opened.
		return unix.ENOENT
	} else if err := w.prepare(dir.parent); err != nil {
		return err
	}
	if err := retry(func() error { return unix.Mkdirat(dir.parent.destination.fd(), path.Base(dir.path), 0o700) }); err != nil {
		return err
	}
	dir.made = true
	w.copied.Add(1)
	return nil
}

func (w *walk) visit(ctx context.Context, dir *directory) (err error) {
	if err := w.enter(dir); err != nil {
		return err
	}
	if err := w.readRecords(dir); err != nil {
		return err
	}
	w.keepRules(dir)
	names := slices.Sorted(slices.Values(w.only[dir.path]))
	present := names // Those that the destination may have.
	if w.only == nil {
		if names, present, err = dir.list(); err != nil {
			return err
		}
	}
	dir.foundMarker = (w.only != nil || has(present, realm.CopyMarker)) && hasMarker(dir.destination)
	w.removeExtra(ctx, dir, names, present)
	mend := func(name string) error {
		if !has(present, name) && isHidden(dir.destination, name) {
			return errReserved
		}
		return w.mend(ctx, dir, name, has(present, name) && !dir.made)
	}
	if has(names, w.First) {
		w.each(ctx, dir, []string{w.First}, mend)
	}
	w.each(ctx, dir, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == w.First }), mend)
	w.keepRecords(ctx, dir)
	return w.awaitCloses(ctx, dir, names)
}

// list returns the names on each side, in order.
func (dir *directory) list() (source, destination []string, err error) {
	source, err = dir.source.names()
	if err == nil && !dir.made {
		destination, err = dir.destination.names()
	}
	slices.Sort(source)
	slices.Sort(destination)
	return source, destination, err
}

func (w *walk) removeExtra(ctx context.Context, dir *directory, wanted, present []string) {
	extra := slices.DeleteFunc(slices.Clone(present), func(name string) bool {
		return has(wanted, name) || name == realm.CopyMarker && dir.foundMarker
	})
	w.each(ctx, dir, extra, func(name string) error {
		p := path.Join(dir.path, name)
		if !w.mayRemove(p) {
			w.extra.Add(1)
			dir.hasExtra.Store(true)
			return w.announce(Leave, p)
		}
		return w.removeName(ctx, dir, p, Remove)
	})
}

// removeName returns errPreviewed if that is all that keeps it from going on.
func (w *walk) removeName(ctx context.Context, dir *directory, p string, action Action) error {
	if w.tell == nil {
		// A removal may be what makes room for the marker. If the directory cannot be changed, it says so itself.
		if err := w.prepare(dir); err != nil && dir.isLocked() {
			return err
		}
	}
	if err := w.remove(ctx, dir.destination, p, Within{}); err != nil {
		return err
	}
	return w.announce(action, p)
}

func (dir *directory) isLocked() bool {
	dir.mu.Lock()
	defer dir.mu.Unlock()
	return dir.destination.isLocked()
}

func has(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

var errReserved = errors.New("the destination's file system keeps this name for its snapshots")

// isHidden reports whether a name that no listing shows exists all the same. To copy into
// such a directory would take and delete snapshots.
func isHidden(dir *node, name string) bool {
	if name != ".snap" && name != ".snapshot" && name != ".zfs" {
		return false
	}
	hidden, err := dir.child(name)
	hidden.close()
	return err == nil
}

// each works on some names of a directory side by side, and reports what fails.
func (w *walk) each(ctx context.Context, dir *directory, names []string, work func(name string) error) {
	var working errgroup.Group
	working.SetLimit(workersPerDir)
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		working.Go(func() error {
			w.slots <- struct{}{}
			defer func() { <-w.slots }()
			w.fail(dir, path.Join(dir.path, name), work(name))
			return nil
		})
	}
	_ = working.Wait()
}
