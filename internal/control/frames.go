package control

import (
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/frames"
	"github.com/realmfs/realmfs/internal/realm"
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

// Survey finds the frame sequences of a directory in a snapshot. Given the zero
// Snapshot it looks at the live tree, which it does not read at one instant.
func Survey(dir string, snapshot client.Snapshot, options frames.Options) (*frames.Report, error) {
	tree := mountedTree{live: dir, top: dir, sequence: snapshot.Sequence}
	if snapshot.Sequence == 0 {
		return frames.Survey(tree, options)
	}
	tree.top += "/" + realm.SnapDir + "/" + snapshot.Name
	report, err := frames.Survey(tree, options)
	if err != nil {
		return nil, err
	}
	// The frames were read by way of its name. If it still has that, it has had it all along.
	now, err := FindSnapshot(dir, snapshot.Name)
	if err == nil && now.Sequence != snapshot.Sequence {
		err = errors.New("another snapshot took its name during the check")
	}
	return report, err
}

// mountedTree is a frames.Tree in a mount.
type mountedTree struct {
	live, top string // The directory, and where it is in the snapshot.
	sequence  uint64
}

// List asks the mount since, unlike stat, that tells what is being written.
func (t mountedTree) List(dir, after string) (entries []frames.Entry, more bool, err error) {
	out, err := call(t.top+"/"+dir, message{Operation: opEntries, Name: []byte(after)})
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
		return FrameRange(t.live, t.sequence)
	}
	value := make([]byte, maxRange)
	n, err := unix.Getxattr(t.top+"/"+dir, frames.RangeAttribute, value)
	if errors.Is(err, syscall.ENODATA) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return string(value[:n]), nil
}

func (t mountedTree) Target(path string) (string, error) {
	target, err := os.Readlink(t.top + "/" + path)
	if errors.Is(err, syscall.EINVAL) {
		return "", nil
	}
	return target, errors.Unwrap(err) // The caller knows the path.
}

func (t mountedTree) Read(path string, use func(io.ReaderAt, int64) error) error {
	file, err := os.Open(t.top + "/" + path)
	if err != nil {
		return errors.Unwrap(err) // The caller knows the path.
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// Reading ahead would fetch pixels. The advice only saves time, so its failure does not matter.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	return use(file, info.Size())
}
