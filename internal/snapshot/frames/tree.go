package frames

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

// Tree is what a survey looks at: a directory and all below it, live or in one snapshot.
// Paths start at its top directory, which is ".".
type Tree interface {
	// List returns a page of a directory's names, in order, after the given one.
	List(dir, after string) (Page, error)
	// Attribute returns a directory's RangeAttribute or IgnoreAttribute, or "" if it has
	// none. For the top directory, it also looks at the ancestors.
	Attribute(dir, name string) (string, error)
	// KeptRange is Attribute for the range of the top directory, but only if the snapshot itself keeps that.
	KeptRange() (string, error)
	// Target returns where a symbolic link leads, or "" if the path is no link.
	Target(path string) (string, error)
	// Read opens a file for the duration of a call to use. It is called concurrently. If an
	// operator has given up any part of the file for lost, it fails with ErrGivenUp instead.
	Read(path string, use func(File) error) error
	// Probe is client.File.Probe. It is called concurrently.
	Probe(path string, offset uint64) error
	// Earlier returns a directory in older snapshots, oldest first, as trees that start at it. For the top
	// directory those are all that hold it. For another, which has that inode and that parent, they lack
	// the ancestors' snapshots in which it had the same parent. Some may be Withheld, and some show its Forerunner.
	Earlier(dir string, ino, parent uint64) ([]Snapshot, error)
}

// ErrMoved, from Tree.Earlier, means that the snapshots that come with it cannot be read, since the directory has left its path.
var ErrMoved = errors.New("it has been moved since, so some of its earlier snapshots cannot be compared")

// ErrGivenUp, from Tree.Read, makes a picture count as damaged. Its check reads too little of it to notice.
var ErrGivenUp = fmt.Errorf("%w: a part of it has been given up for lost", images.ErrDamaged)

// Snapshot is an earlier state of a Tree.
type Snapshot struct {
	Tree
	client.Snapshot
}

// File is a regular file that is open for reading.
type File struct {
	io.ReaderAt
	Size      int64
	FirstHole int64 // The first byte that was never written, or Size.
}

// Page is a part of a directory's listing.
type Page struct {
	Entries []Entry
	More    bool
	Dir     Entry // The directory itself, without its name.
}

// PageOf converts a page that was listed with attributes.
func PageOf(listed client.Page) Page {
	entryOf := func(name string, a *client.Attr) Entry {
		return Entry{name, Stat{
			Ino: a.Node.Ino, Size: a.Size, Generation: a.Generation, Atime: a.Atime, Mtime: a.Mtime, Ctime: a.Ctime,
			Mode: a.Mode, Writing: a.Writing, Abandoned: a.Abandoned(),
		}, a.History()}
	}
	page := Page{More: listed.More, Dir: entryOf("", &listed.Dir)}
	for _, entry := range listed.Entries {
		if entry.Attr == nil { // It has been removed meanwhile, and counts as empty.
			entry.Attr = &client.Attr{Node: entry.Node, Mode: entry.Type}
		}
		page.Entries = append(page.Entries, entryOf(entry.Name, entry.Attr))
	}
	return page
}

// Entry is what a survey needs to know of a name.
type Entry struct {
	Name string
	Stat
	History client.History
}

// Stat has the fields of client.Attr that a survey uses.
type Stat struct {
	Ino, Size, Generation uint64
	Atime, Mtime, Ctime   int64
	Mode                  uint32
	Writing, Abandoned    bool
}

func (s Stat) isDir() bool     { return s.Mode&syscall.S_IFMT == syscall.S_IFDIR }
func (s Stat) isRegular() bool { return s.Mode&syscall.S_IFMT == syscall.S_IFREG }
func (s Stat) isEmpty() bool   { return s.Size == 0 }

// seemsFinished reports whether a listing shows no fault of the file.
func (s Stat) seemsFinished() bool { return s.isRegular() && !s.isEmpty() && !s.Writing }

// sameContents compares a name at two times. A rollback, like cp -p, gives old contents
// a new inode and their old mtime.
func (e Entry) sameContents(other Entry) bool {
	if e.Ino == other.Ino && e.Generation == other.Generation {
		return true
	}
	return e.Mtime == other.Mtime && e.Size == other.Size && (e.Ino != other.Ino || e.History == other.History)
}
