// Package copier makes one directory tree equal to another, on any two mounted file
// systems, with many files in flight at once. It keeps contents, holes, owners, modes,
// times, hard links and extended attributes, which include ACLs.
//
// It stores nothing of its own, but for a marker in the directories that it has not finished. A file gets its
// time of modification last, so one that a crash has left unfinished differs from its source, and the next run copies it again.
//
// It reaches every name through its open directory and follows no symbolic link. So a user
// who changes either tree during root's copy cannot lead it anywhere else.
package copier

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxWorkers stays below the runtime's limit on threads. Each worker can block two in system calls.
const maxWorkers = 4096

// Options say how to copy. The functions may be called from several goroutines at once.
type Options struct {
	// Workers is how many files are copied at a time.
	Workers int
	// ReadBack says which files are read again once they have been written.
	ReadBack ReadBack
	// Checksummed means that the destination confirms a write only after it has checked it,
	// where it is stored, against a checksum that was made on this machine.
	Checksummed bool
	// Ordered means that a crash of the destination never keeps a change without
	// the earlier ones. Elsewhere each file is synced before it gets its time.
	Ordered bool
	// Suspect, if set, picks the files whose contents are compared even though
	// their sizes and times agree.
	Suspect func(path string) bool
	// MayRemove, if set, picks what is removed of the names that only the destination has.
	// A directory goes with all that is below it.
	MayRemove func(path string) bool
	// Keeper, if set, is the top of an earlier state of the destination. Only what that has too is removed.
	Keeper string
	// UndoFor, if set, is called for each file system of the destination, with a path that leads to its top and with that's place in the
	// destination. It returns nil for one without snapshots. Only what the snapshot has is then removed, replaced or changed. Only Copy heeds it.
	UndoFor func(dir, place string) (Undo, error)
	// HasSnapshots, if set, reports whether a directory of the destination has any of its own.
	HasSnapshots func(dir string) bool
	// WasEmpty says that the destination had no names and no extended attributes, so its own attributes need not be kept.
	WasEmpty bool
	// DryRun keeps Open from making and locking the destination. Only Preview may follow.
	DryRun bool
	// SetAside, if set, gives a place outside the destination for the directories that their snapshots keep from being removed.
	SetAside func() (dir string, _ error)
	// Nearby has, by path, the files whose bytes are cheaper to read from another tree than from
	// the source. It gives the top of that tree, which must have the same bytes at the same path.
	Nearby map[string]string
	// Inherited has extended attributes that apply to the source from above it. The destination gets them as its own.
	Inherited map[string][]byte
	// NoReadAhead has the flags of open(2) that keep the source from reading ahead, if there are any.
	NoReadAhead int
	// DestinationMarks is nil for a file system that does not know which files are unfinished.
	DestinationMarks Marks
	// ReadRecords, if set, is called for each pair of directories before any of their files is read. The second may just have been made.
	ReadRecords func(source, destination string, made bool) (Records, error)
	// Rules are the extended attributes of a directory that say how all below it is to be judged.
	Rules []string
	// First, if set, is the name of the directories that say how their neighbours are to be judged. They are copied before those.
	First string
	// AwaitCloses keeps the copy from ending before the destination has noted that its files are closed.
	AwaitCloses bool
	// VolumeOf may be nil.
	VolumeOf VolumeOf
	// Report is told of each problem. The copy goes on.
	Report func(Problem)
}

// ReadBack is a rule for verifying contents.
type ReadBack string

// With Auto, a large file is not read back from a destination that is Checksummed. That would halve the speed.
const (
	Auto   ReadBack = "auto"
	Always ReadBack = "always"
	Never  ReadBack = "never"
)

func (o *Options) readsBack(size int64) bool {
	return o.ReadBack == Always || o.ReadBack == Auto && (!o.Checksummed || size <= bufferSize)
}

func (o *Options) mayRemove(path string) bool {
	return isTemporary(path) || o.isOldTemporary(path) || o.MayRemove != nil && o.MayRemove(path)
}

// Problem is something that could not be copied or kept.
type Problem struct {
	Path string // From the top of the tree, which is ".".
	// Lost names an attribute that was not kept, such as "owner". If it is empty, the
	// name itself is missing from the destination, or is not what it should be.
	Lost string
	Err  error
}

// Counts say how far a copy has got.
type Counts struct {
	Checked int64 `json:"checked"` // Names that were compared.
	Copied  int64 `json:"copied"`  // Names that were made, replaced or patched.
	Renamed int64 `json:"renamed"`
	Removed int64 `json:"removed"`
	Extra   int64 `json:"extra"` // Names that only the destination has, and that were left.
	Bytes   int64 `json:"bytes"`
	Reused  int64 `json:"reused"` // Further bytes, which were read Nearby and not from the source.
	Failed  int64 `json:"failed"`
	NotKept int64 `json:"not_kept"` // Attributes.
}

// Copier copies from one directory to another.
type Copier struct {
	Options
	source, destination *node

	slots chan struct{} // Holds a token for each file that is being worked on.
	large chan struct{} // And this for each large one that is being written.
	links links

	undoPoints sync.Map // By path.
	relinked   sync.Map // By identity, the files of the destination whose other names this run may make or remove.

	checked, copied, renamed, removed, extra, bytes, reused, failed, notKept, setAside atomic.Int64
}

// CheckWorkers refuses what Open would refuse as Options.Workers.
func CheckWorkers(workers int) error {
	if workers < 1 || workers > maxWorkers {
		return fmt.Errorf("a copy needs at least one worker, and takes at most %d", maxWorkers)
	}
	return nil
}

// Open checks the two directories, and makes the destination if it is missing.
func Open(source, destination string, options Options) (*Copier, error) {
	if err := CheckWorkers(options.Workers); err != nil {
		return nil, err
	}
	if options.ReadBack != Auto && options.ReadBack != Always && options.ReadBack != Never {
		return nil, fmt.Errorf("files are read back %q, %q or %q", Auto, Always, Never)
	}
	c := &Copier{Options: options, slots: make(chan struct{}, options.Workers), large: make(chan struct{}, largeAtOnce)}
	var err error
	if c.source, err = openTop(source, unix.O_RDONLY); err != nil {
		return nil, err
	}
	if c.destination, err = openDestination(source, destination, options); err != nil {
		c.source.close()
		return nil, err
	}
	return c, nil
}

func openDestination(source, destination string, options Options) (*node, error) {
	if err := CheckApart(source, destination, options.VolumeOf); err != nil {
		return nil, err
	}
	if options.DryRun {
		return openForPreview(destination)
	}
	if err := os.Mkdir(destination, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	top, err := openTop(destination, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	// Each of two copies would remove the other's temporary files.
	if err := unix.Flock(top.fd(), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		top.close()
		return nil, fmt.Errorf("another copy into %s is running", destination)
	}
	return top, nil
}

// Close releases the two directories.
func (c *Copier) Close() {
	c.source.close()
	c.destination.close()
}

// Copy compares the two trees whole, and mends every difference. It fails only if it is
// cancelled, or if the destination cannot be synced. All else is reported as a Problem.
func (c *Copier) Copy(ctx context.Context) error {
	(&walk{Copier: c}).run(ctx)
	return c.finish(ctx)
}

func (c *Copier) finish(ctx context.Context) error {
	if ctx.Err() != nil || c.Ordered {
		return ctx.Err()
	}
	return os.NewSyscallError("syncfs", unix.Syncfs(c.destination.fd()))
}

// Counts may be called at any time.
func (c *Copier) Counts() Counts {
	return Counts{
		Checked: c.checked.Load(), Copied: c.copied.Load(), Renamed: c.renamed.Load(), Removed: c.removed.Load(),
		Extra: c.extra.Load(), Bytes: c.bytes.Load(), Reused: c.reused.Load(), Failed: c.failed.Load(), NotKept: c.notKept.Load(),
	}
}

// fail reports an error of the work in a directory, unless it is nil, the copy's own cancellation or errPreviewed.
func (c *Copier) fail(dir *directory, path string, err error) {
	if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, errPreviewed) {
		dir.failed.Store(true)
		c.failed.Add(1)
		c.Report(Problem{Path: path, Err: plain(err)})
	}
}

// lose reports that an attribute was not kept.
func (c *Copier) lose(path, attribute string, err error) {
	c.notKept.Add(1)
	c.Report(Problem{Path: path, Lost: attribute, Err: plain(err)})
}

// plain drops the path from an error, since that is often the name of a descriptor.
func plain(err error) error {
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		return failure.Err
	}
	return err
}
