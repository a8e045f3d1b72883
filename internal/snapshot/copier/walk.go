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
	made bool
	// hadOtherRights is set only if the destination's attributes are to be kept in a snapshot.
	hadOtherRights bool
	// unfinished has the source's names that have a mark, and marked has the destination's.
	unfinished, marked map[string]bool
	written            sync.Map // By name, entry.written.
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
					w.fail(dir.path, w.visit(ctx, dir))
				}
				w.leave(ctx, dir)
			}
		})
	}
	workers.Wait()
}

func (w *walk) add(parent *directory, path string) {
	dir := &directory{parent: parent, path: path}
	dir.pending.Store(1)
	if parent != nil {
		parent.pending.Add(1)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = append(w.waiting, dir)
	w.wake.Signal()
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
			w.fail(dir.path, w.finishDir(dir))
		}
		dir.source.close()
		dir.destination.close()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.done = true
	w.wake.Broadcast()
}

// finishDir gives a directory its attributes.
func (w *walk) finishDir(dir *directory) error {
	if dir.hadOtherRights {
		if err := w.allowLoss(cmp.Or(dir.parent, dir).destination, dir.path); err != nil {
			return err
		}
	}
	return w.keepAttributes(dir.path, dir.source, dir.destination)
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
		if err := retry(func() error { return unix.Mkdirat(to.fd(), name, 0o700) }); err != nil {
			return err
		}
		dir.made = true
		w.copied.Add(1)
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
	w.noteTop(dir)
	dir.hadOtherRights = w.TakeSnapshot != nil && !dir.made && !w.WasEmpty && !hasSameRights(dir.source, dir.destination)
	return dir.destination.unlock()
}

func (w *walk) visit(ctx context.Context, dir *directory) (err error) {
	if err := w.enter(dir); err != nil {
		return err
	}
	names := slices.Sorted(slices.Values(w.only[dir.path]))
	present := names // Those that the destination may have.
	if w.only == nil {
		if names, present, err = dir.list(); err != nil {
			return err
		}
		w.removeExtra(ctx, dir, names, present)
	}
	if err := w.readMarks(dir); err != nil {
		return err
	}
	w.each(ctx, dir, names, func(name string) error {
		if !has(present, name) && isHidden(dir.destination, name) {
			return errReserved
		}
		return w.mend(ctx, dir, name, has(present, name) && !dir.made)
	})
	w.keepHistory(ctx, dir, w.only != nil)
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
	extra := slices.DeleteFunc(slices.Clone(present), func(name string) bool { return has(wanted, name) })
	w.each(ctx, dir, extra, func(name string) error {
		if !w.mayRemove(path.Join(dir.path, name)) {
			w.extra.Add(1)
			return nil
		}
		return w.remove(ctx, dir.destination, path.Join(dir.path, name))
	})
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
			w.fail(path.Join(dir.path, name), work(name))
			return nil
		})
	}
	_ = working.Wait()
}
