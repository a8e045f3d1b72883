package copier

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"
)

// Marks is a file system's record of the files that their writers have not finished.
// A copy of such a file gets the mark too, or half a frame would pass for a whole one.
type Marks interface {
	Unfinished(dir string) (names map[string]bool, _ error)
	SetUnfinished(dir, name string, unfinished bool) error
	// KeepHistory gives the copies in a directory what their originals, in another that has Marks,
	// know of being written again. Without that, half a second take would pass for a first.
	// If exact, they have no past but their originals'.
	KeepHistory(source, destination string, exact bool) error
	// KeepProvenance gives them what their originals know of the takes that have written and accepted them.
	// The function tells which of them have just been written.
	KeepProvenance(source, destination string, written func(name string) bool) error
}

const (
	closeLimit = time.Minute
	closePoll  = 50 * time.Millisecond
)

var (
	errNoMarks   = errors.New("its writer had not closed it, and the destination cannot record that")
	errStillOpen = errors.New("another program is writing a file in this directory of the destination")
)

func unfinishedIn(marks Marks, dir *node) (map[string]bool, error) {
	if marks == nil {
		return nil, nil
	}
	return marks.Unfinished(dir.path())
}

// readMarks comes before any file is read, so one that is closed during the copy counts as unfinished.
func (c *Copier) readMarks(dir *directory) (err error) {
	dir.unfinished, err = unfinishedIn(c.SourceMarks, dir.source)
	if err == nil && !dir.made {
		dir.marked, err = unfinishedIn(c.DestinationMarks, dir.destination)
	}
	return err
}

func (c *Copier) keepMark(dir *directory, name string) {
	if !dir.unfinished[name] && !dir.marked[name] {
		return
	}
	err := errNoMarks
	if c.DestinationMarks != nil {
		err = c.DestinationMarks.SetUnfinished(dir.destination.path(), name, dir.unfinished[name])
	}
	if err != nil {
		c.lose(path.Join(dir.path, name), "unfinished", err)
	}
}

func (c *Copier) keepHistory(ctx context.Context, dir *directory, exact bool) {
	if c.SourceMarks == nil || c.DestinationMarks == nil || ctx.Err() != nil {
		return
	}
	if err := c.DestinationMarks.KeepHistory(dir.source.path(), dir.destination.path(), exact); err != nil {
		c.lose(dir.path, "record of rewrites", err)
	}
	written := func(name string) bool { was, _ := dir.written.Load(name); return was == true }
	if err := c.DestinationMarks.KeepProvenance(dir.source.path(), dir.destination.path(), written); err != nil {
		c.lose(dir.path, "records of takes", err)
	}
}

// awaitCloses waits until only those of some names are unfinished that are so in the source. The kernel
// reports a last close in the background, and a snapshot that came first would have the file unfinished for good.
// No snapshot follows a problem, and that may have left a mark, so it ends the wait.
func (c *Copier) awaitCloses(ctx context.Context, dir *directory, names []string) error {
	for began := time.Now(); c.AwaitCloses && ctx.Err() == nil && c.failed.Load()+c.notKept.Load() == 0; time.Sleep(closePoll) {
		marked, err := unfinishedIn(c.DestinationMarks, dir.destination)
		if err != nil || !slices.ContainsFunc(names, func(name string) bool { return marked[name] && !dir.unfinished[name] }) {
			return err
		}
		if time.Since(began) > closeLimit {
			return errStillOpen
		}
	}
	return nil
}
