package control

import (
	"encoding/binary"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// A system call removes or replaces whatever has a name by then. These operations say what they expect to find, and
// give client.ErrUnexpected for anything else. They know nothing of the caller's mount points.
const (
	opRemoveFiles operation = "remove-expected"
	opRemoveDir   operation = "remove-dir"
	opReplace     operation = "replace"
	opDeleteBelow operation = "delete-below"
)

// Listed is a name in a directory, with what tells its file from another, and from itself after a write.
type Listed struct {
	Name string
	Version
	IsDir bool
}

// Version is a part of Listed.
type Version struct {
	Ino, Size uint64
	Mtime     int64
	// Each of these is compared unless it is 0. List gives only the first.
	Generation uint64
	Ctime      int64
}

// Matches reports whether a file is still this one, with the same contents.
func (v Version) Matches(now client.Attr) bool {
	return v.Ino == now.Node.Ino && v.Size == now.Size && v.Mtime == now.Mtime &&
		(v.Generation == 0 || v.Generation == now.Generation) && (v.Ctime == 0 || v.Ctime == now.Ctime)
}

// Within is the tree in which a directory must still lie. The zero value allows any.
type Within struct {
	Top uint64
	// If these are set, the top must still have this name in this directory.
	Parent uint64
	Name   []byte
}

func (w Within) subtree() *client.Subtree {
	if w.Top == 0 {
		return nil
	}
	tree := &client.Subtree{Top: client.Node{Ino: w.Top}}
	if w.Parent != 0 {
		tree.At = &client.Place{Dir: client.Node{Ino: w.Parent}, Name: string(w.Name)}
	}
	return tree
}

// Remover is the part of a Directory that removes what it is told to expect. The functions of this file describe it.
type Remover interface {
	RemoveFiles(after string, files []Listed, limit int, below *client.Subtree) (outcomes []error, _ error)
	RemoveDir(name string, ino uint64, below *client.Subtree) error
	Replace(old Listed, with string, below *client.Subtree) error
	DeleteSnapshotBelow(name string, sequence uint64, below *client.Subtree) error
}

// List returns the next page of a directory. A name that is removed meanwhile may come with no size and no time.
func List(dir, after string) (page []Listed, more bool, _ error) {
	var out message
	if err := exchange(unix.AT_FDCWD, dir, message{Operation: opEntries, Name: []byte(after)}, &out); err != nil {
		return nil, false, err
	}
	listed, err := out.entries()
	for _, e := range listed.Entries {
		version := Version{Ino: e.Ino, Size: e.Size, Mtime: e.Mtime, Generation: e.Generation}
		page = append(page, Listed{e.Name, version, e.Mode&syscall.S_IFMT == syscall.S_IFDIR})
	}
	return page, listed.More, err
}

// RemoveFiles removes some files side by side, and returns an errno or nil for each. One that is being written stays.
// If they are several, they must be of the page that List has given for the same name.
func RemoveFiles(dir, after string, files []Listed, within Within) (outcomes []error, _ error) {
	out, err := changeNames(dir, message{Operation: opRemoveFiles, Name: []byte(after), Chunk: packListed(files...), Within: within})
	if err != nil {
		return nil, err
	}
	errnos := make([]uint16, len(files))
	if _, err := binary.Decode(out.Chunk, binary.LittleEndian, errnos); err != nil {
		return nil, err
	}
	outcomes = make([]error, len(files))
	for i, errno := range errnos {
		if errno != 0 {
			outcomes[i] = syscall.Errno(errno)
		}
	}
	return outcomes, nil
}

// RemoveFile is RemoveFiles for one.
func RemoveFile(dir string, file Listed, within Within) error {
	outcomes, err := RemoveFiles(dir, "", []Listed{file}, within)
	return errors.Join(append(outcomes, err)...)
}

// RemoveDir removes an empty subdirectory.
func RemoveDir(dir, name string, ino uint64, within Within) error {
	_, err := changeNames(dir, message{Operation: opRemoveDir, Name: []byte(name), From: ino, Within: within})
	return err
}

// Replace renames a file of the directory over another, which nobody may be writing.
func Replace(dir string, old Listed, with string, within Within) error {
	_, err := changeNames(dir, message{Operation: opReplace, Name: []byte(with), Chunk: packListed(old), Within: within})
	return err
}

// DeleteSnapshotWithin is DeleteSnapshot for a directory that must not have been moved away.
func DeleteSnapshotWithin(dir string, s client.Snapshot, within Within) error {
	_, err := call(dir, message{Operation: opDeleteBelow, Name: []byte(s.Name), From: s.Sequence, Within: within})
	return err
}

// changeNames has the kernel judge the caller's right too, since the mount does not know what root has given up.
func changeNames(dir string, in message) (message, error) {
	for {
		switch err := unix.Faccessat(unix.AT_FDCWD, dir, unix.W_OK|unix.X_OK, unix.AT_EACCESS); {
		case err == nil:
			return call(dir, in)
		case !errors.Is(err, syscall.EINTR):
			return message{}, err
		}
	}
}

// packListed gives, for each: | Version | length of the name | name |
func packListed(files ...Listed) (chunk []byte) {
	for _, file := range files {
		chunk, _ = binary.Append(chunk, binary.LittleEndian, file.Version) // Its size is fixed.
		chunk = append(append(chunk, byte(len(file.Name))), file.Name...)
	}
	return chunk
}

func unpackListed(chunk []byte) (files []Listed, _ error) {
	for rest := chunk; len(rest) > 0; rest = rest[1:][rest[0]:] {
		var file Listed
		n, err := binary.Decode(rest, binary.LittleEndian, &file.Version)
		if rest = rest[n:]; err != nil || len(rest) == 0 || len(rest) <= int(rest[0]) || len(files) == maxEntries {
			return nil, syscall.EINVAL
		}
		file.Name = string(rest[1:][:rest[0]])
		files = append(files, file)
	}
	return files, nil
}

func serveRemoval(in message, out *message, dir Remover) error {
	files, err := unpackListed(in.Chunk)
	switch name, below := string(in.Name), in.Within.subtree(); {
	case err != nil, in.Operation == opReplace && len(files) != 1:
		return syscall.EINVAL
	case in.Operation == opReplace:
		return dir.Replace(files[0], name, below)
	case in.Operation == opRemoveDir:
		return dir.RemoveDir(name, in.From, below)
	case in.Operation == opDeleteBelow:
		return dir.DeleteSnapshotBelow(name, in.From, below)
	default:
		outcomes, err := dir.RemoveFiles(name, files, maxEntries, below)
		for _, outcome := range outcomes {
			out.Chunk = binary.LittleEndian.AppendUint16(out.Chunk, uint16(client.Errno(outcome)))
		}
		return err
	}
}
