package copier

import (
	"errors"
	"path"
)

// Marks is a file system's record of the files that their writers have not finished.
// A copy of such a file gets the mark too, or half a frame would pass for a whole one.
type Marks interface {
	Unfinished(dir string) (names map[string]bool, _ error)
	SetUnfinished(dir, name string, unfinished bool) error
}

var errNoMarks = errors.New("its writer had not closed it, and the destination cannot record that")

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
