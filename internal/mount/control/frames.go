package control

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// maxRange is more than any frame range needs. What is longer is cut, and then refused as a range.
const maxRange = 256

// The flags of an entry.
const (
	isDir = 1 << iota
	isEmpty
	isWriting
	isSpecial
)

func (m *message) setEntries(page client.Page) {
	m.More = page.More
	for _, entry := range page.Entries {
		if len(m.Entries) > chunkSize {
			m.More = true
			return
		}
		var flags byte
		if entry.Node.IsDir() {
			flags |= isDir
		} else if entry.Type != syscall.S_IFREG {
			flags |= isSpecial
		}
		if entry.Attr != nil && entry.Attr.Size == 0 {
			flags |= isEmpty
		}
		if entry.Attr != nil && entry.Attr.Writing {
			flags |= isWriting
		}
		m.Entries = append(append(m.Entries, flags, byte(len(entry.Name))), entry.Name...)
	}
}

// FrameRange returns the frame range that a directory declares or inherits, or "". It
// looks in the snapshot with that sequence, or with 0 in the live tree.
func FrameRange(dir string, sequence uint64) (string, error) {
	out, err := call(dir, message{Operation: opFrameRange, From: sequence})
	return string(out.Chunk), err
}

// Survey is Subject.Survey, for whichever directory has the path.
func Survey(dir string, snapshot client.Snapshot, options frames.Options) (*frames.Report, error) {
	return Subject{Dir: dir}.Survey(snapshot, options)
}

// Survey finds the frame sequences of the subject's directory in a snapshot. Given the zero
// Snapshot it looks at the live tree, which it does not read at one instant.
func (s Subject) Survey(snapshot client.Snapshot, options frames.Options) (*frames.Report, error) {
	live, err := openAt(unix.AT_FDCWD, s.Dir, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	if err := checkIdentity(live, s.Ino); err != nil {
		return nil, err
	}
	tree := mountedTree{live: int(live.Fd()), sequence: snapshot.Sequence}
	if snapshot.Sequence == 0 {
		return frames.Survey(tree, options)
	}
	tree.top = realm.SnapDir + "/" + snapshot.Name + "/"
	report, err := frames.Survey(tree, options)
	if err != nil {
		return nil, err
	}
	// The frames were read by way of its name. If it still has that, it has had it all along.
	var now message
	err = exchange(tree.live, ".", message{Operation: opFind, Name: []byte(snapshot.Name)}, &now)
	if err == nil && now.Snapshot.Sequence != snapshot.Sequence {
		err = errors.New("another snapshot took its name during the check")
	}
	return report, err
}

// mountedTree is a frames.Tree in a mount.
type mountedTree struct {
	live     int    // A descriptor of the directory, since another may take its path during a long check.
	top      string // The way from there into the snapshot.
	sequence uint64
}

// List asks the mount since, unlike stat, that tells what is being written.
func (t mountedTree) List(dir, after string) (entries []frames.Entry, more bool, err error) {
	var out message
	err = exchange(t.live, t.top+dir, message{Operation: opEntries, Name: []byte(after)}, &out)
	for rest := out.Entries; len(rest) > 2 && len(rest) >= 2+int(rest[1]); rest = rest[2+int(rest[1]):] {
		has := func(flag byte) bool { return rest[0]&flag != 0 }
		entries = append(entries, frames.Entry{
			Name: string(rest[2:][:rest[1]]), Dir: has(isDir), Empty: has(isEmpty), Writing: has(isWriting), Special: has(isSpecial),
		})
	}
	return entries, out.More, err
}

func (t mountedTree) Declared(dir string) (string, error) {
	if dir == "." {
		var out message
		err := exchange(t.live, dir, message{Operation: opFrameRange, From: t.sequence}, &out)
		return string(out.Chunk), err
	}
	file, err := openAt(t.live, t.top+dir, os.O_RDONLY|syscall.O_DIRECTORY)
	if err != nil {
		return "", err
	}
	defer file.Close()
	value := make([]byte, maxRange)
	n, err := unix.Fgetxattr(int(file.Fd()), frames.RangeAttribute, value)
	if errors.Is(err, syscall.ENODATA) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return string(value[:n]), nil
}

func (t mountedTree) Target(path string) (string, error) {
	target := make([]byte, unix.PathMax)
	for {
		n, err := unix.Readlinkat(t.live, t.top+path, target)
		if errors.Is(err, syscall.EINVAL) {
			return "", nil
		} else if !errors.Is(err, syscall.EINTR) {
			return string(target[:max(n, 0)]), err
		}
	}
}

func (t mountedTree) Read(path string, use func(io.ReaderAt, int64) error) error {
	file, err := openAt(t.live, t.top+path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var out message
	dir, name := filepath.Split(t.top + path)
	if err := exchange(t.live, dir+".", message{Operation: opGivenUp, Name: []byte(name)}, &out); err != nil {
		return err
	} else if out.GivenUp {
		return frames.ErrGivenUp
	}
	// Reading ahead would fetch pixels. The advice only saves time, so its failure does not matter.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	return use(file, info.Size())
}
