package copier

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"time"
)

// Marks is the destination's record of the files that their writers have not finished.
type Marks interface {
	Unfinished(dir string) (names map[string]bool, _ error)
	// Abandon leaves a file unfinished, as if its writer had died.
	Abandon(dir, name string, ino uint64) error
}

// Records is what a pair of directories knows of its files beside their attributes: which are unfinished, have been
// written again, or belong to a take. The copies need all that, or half a frame or half a take would pass for a whole one.
type Records interface {
	// IsUnfinished is about an original, as it was before any was read.
	IsUnfinished(name string) bool
	// IsUnfinishedCopy reports whether an earlier run has left a name unfinished, and its original is not known to be so.
	IsUnfinishedCopy(name string) bool
	// Keep gives the copies the records of their originals.
	Keep(Visit)
}

// Visit is what a walk has done in a directory. The empty name stands for the directory itself.
type Visit struct {
	// Outcomes has each name that the walk has come to.
	Outcomes map[string]Outcome
	// Allow comes before each change of a record, which is left alone if that fails.
	Allow func(name string) error
	// Lose reports a record that was not kept.
	Lose func(name, record string, err error)
}

// Outcome is what has become of a name.
type Outcome struct {
	// Copied says that it is a regular file, and has the contents that its original had at this size and time.
	Copied      bool
	Size, Mtime int64
	Written     bool // This run has given it those.
	// Relinked says that it had them before, too, and has only become a link of another name. That rewrites nothing.
	Relinked bool

	kept bool // This run has given it other attributes, and a snapshot has the old ones.
}

const (
	closeLimit = time.Minute
	closePoll  = 50 * time.Millisecond
)

var errStillOpen = errors.New("another program is writing a file in this directory of the destination")

func (w *walk) readRecords(dir *directory) (err error) {
	if w.ReadRecords != nil {
		dir.records, err = w.ReadRecords(dir.source.path(), dir.destination.path(), dir.made)
	}
	return err
}

func (dir *directory) isUnfinished(name string) bool {
	return dir.records != nil && dir.records.IsUnfinished(name)
}

func (dir *directory) noteOutcome(name string, outcome Outcome) {
	dir.mu.Lock()
	defer dir.mu.Unlock()
	dir.outcomes[name] = outcome
}

// abandon is for a file that this run has opened. If it fails, so does the copy of the file, or Records.Keep tries again.
func (c *Copier) abandon(dir *node, name string, file *node) {
	if c.DestinationMarks != nil && file.stat.Ino != 0 {
		_ = c.DestinationMarks.Abandon(dir.path(), name, file.stat.Ino)
	}
}

func (w *walk) keepRecords(ctx context.Context, dir *directory) {
	if dir.records == nil || w.leavesRecords || ctx.Err() != nil {
		return
	}
	var allowed sync.Map // The first change of a record alters the ctime.
	allow := func(name string) error {
		if _, done := allowed.Load(name); done {
			return nil
		}
		err := w.allowNewRecords(dir, name)
		if err == nil {
			allowed.Store(name, true)
		}
		return err
	}
	dir.records.Keep(Visit{dir.outcomes, allow, func(name, record string, err error) {
		if !errors.Is(err, errPreviewed) {
			dir.failed.Store(true)
			w.lose(path.Join(dir.path, name), record, err)
		}
	}})
}

func (w *walk) allowNewRecords(dir *directory, name string) error {
	p, outcome := path.Join(dir.path, name), dir.outcomes[name]
	if err := w.announce(Change, p); err != nil || outcome.Written || outcome.kept || w.UndoFor == nil {
		return err
	} else if name == "" {
		dir.mu.Lock()
		defer dir.mu.Unlock()
		return w.allowDirChange(dir)
	}
	file, err := dir.destination.child(name)
	if err != nil {
		return err
	}
	defer file.close()
	return w.allowLoss(file, p)
}

// awaitCloses waits until only those of some names are unfinished that are so in the source. The kernel
// reports a last close in the background, and a snapshot that came first would have the file unfinished for good.
// No snapshot follows a problem, and that may have left a mark, so it ends the wait.
func (w *walk) awaitCloses(ctx context.Context, dir *directory, names []string) error {
	for began := time.Now(); w.AwaitCloses && !w.leavesRecords && ctx.Err() == nil && w.failed.Load()+w.notKept.Load() == 0; time.Sleep(closePoll) {
		marked, err := w.DestinationMarks.Unfinished(dir.destination.path())
		if err != nil || !slices.ContainsFunc(names, func(name string) bool { return marked[name] && !dir.isUnfinished(name) }) {
			return err
		}
		if time.Since(began) > closeLimit {
			return errStillOpen
		}
	}
	return nil
}
