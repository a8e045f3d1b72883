package copier

import (
	"context"
	"errors"
	"path"
	"sync"

	"golang.org/x/sys/unix"
)

// links keeps track of the files that have several names.
type links struct {
	mu sync.Mutex
	// first has the first name that was met of each such file of the source.
	first map[life]*firstName
	// owners says which file of the source each such file of the destination stands for.
	owners map[identity]identity
}

// life tells a file from one that had its number earlier in the run.
type life struct {
	identity
	born unix.StatxTimestamp
}

func lifeOf(n *node) life {
	var stat unix.Statx_t
	_ = unix.Statx(n.fd(), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BTIME, &stat) // Without a birth time, the number decides.
	return life{n.identity(), stat.Btime}
}

type firstName struct {
	path    string
	done    chan struct{} // Once it is closed, err says whether the name was copied.
	err     error
	written bool
}

func (l *links) meet(source *node, path string) (_ *firstName, isFirst bool) {
	file := lifeOf(source)
	l.mu.Lock()
	defer l.mu.Unlock()
	if first := l.first[file]; first != nil {
		return first, false
	}
	if l.first == nil {
		l.first = map[life]*firstName{}
	}
	first := &firstName{path: path, done: make(chan struct{})}
	l.first[file] = first
	return first, true
}

// claim reports whether a file of the destination may stand for one of the source. Two
// names that are separate files in the source must not stay links of each other.
func (l *links) claim(old, source *node) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	owner, claimed := l.owners[old.identity()]
	if claimed || old.stat.Nlink == 1 {
		return !claimed || owner == source.identity()
	}
	if l.owners == nil {
		l.owners = map[identity]identity{}
	}
	l.owners[old.identity()] = source.identity()
	return true
}

// patchedNames counts the names that files of the destination have among a walk's patches.
type patchedNames struct {
	once sync.Once
	// count and links are by file. The latter is the highest number seen, since the walk replaces names meanwhile.
	count, links map[identity]uint64
}

// patchesAllNames reports whether a file of the destination has no name but those that are to change. The source's
// number of links cannot tell, since that includes the ones outside the source.
func (w *walk) patchesAllNames(old *node) bool {
	p := &w.patched
	p.once.Do(func() {
		p.count, p.links = map[identity]uint64{}, map[identity]uint64{}
		for name := range w.patches {
			if file, err := w.destination.find(name); err == nil { // A name that is not counted makes its file be replaced.
				p.count[file.identity()]++
				p.links[file.identity()] = max(p.links[file.identity()], uint64(file.stat.Nlink)) //nolint:unconvert // It is smaller on arm64.
				file.close()
			}
		}
	})
	return p.count[old.identity()] >= max(p.links[old.identity()], uint64(old.stat.Nlink)) //nolint:unconvert // As above.
}

// mendLinked copies a file under the first of its names, and links the others to that.
func (w *walk) mendLinked(ctx context.Context, e *entry) error {
	first, isFirst := w.links.meet(e.source, e.path)
	if isFirst {
		defer close(first.done)
		first.err = w.mendFile(ctx, e)
		first.written = e.Written
		return first.err
	}
	<-first.done
	if errors.Is(first.err, errPreviewed) { // The file would be a new one.
		return w.replace(e, nil)
	} else if first.err != nil {
		return w.mendFile(ctx, e)
	}
	err := w.link(e, first.path)
	if err != nil && ctx.Err() == nil && !errors.Is(err, errPreviewed) {
		w.lose(e.path, "hard link", err)
		return w.mendFile(ctx, e)
	}
	looksEqual := e.old != nil && e.old.stat.Size == e.Size && e.old.stat.Mtim.Nano() == e.Mtime
	e.Relinked = e.Written && looksEqual && (w.Suspect == nil || !w.Suspect(e.path))
	if w.UndoFor != nil && !first.written && !e.Relinked { // Its first name answers for its records, since the snapshot has that.
		e.Copied = false
	}
	return err
}

func (w *walk) link(e *entry, to string) error {
	dir, err := w.destination.find(path.Dir(to))
	if err != nil {
		return err
	}
	defer dir.close()
	file, err := dir.child(path.Base(to))
	if err != nil {
		return err
	}
	defer file.close()
	if e.old != nil && e.old.identity() == file.identity() {
		return nil
	}
	return w.replace(e, func(name string) error {
		if w.UndoFor != nil {
			w.relinked.Store(file.identity(), true)
		}
		return retry(func() error { return unix.Linkat(dir.fd(), path.Base(to), e.dir.fd(), name, 0) })
	})
}
