package control

import (
	"encoding/binary"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel takes one name at a time from a directory, and each is a commit. This operation removes a page of
// files side by side. It is only a short cut: the mount leaves whatever is unusual to unlink, which gives the reason.

const opRemoveFiles operation = "remove-files"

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
}

// Remover is the part of a Directory that removes files.
type Remover interface {
	// RemoveFiles reports which of them it has removed. They are among the page of names after the given one.
	RemoveFiles(after string, files []Listed, limit int) (removed []bool, err error)
}

// List returns the next page of a directory. A name that is removed meanwhile may come with no size and no time.
func List(dir, after string) (page []Listed, more bool, _ error) {
	var out message
	if err := exchange(unix.AT_FDCWD, dir, message{Operation: opEntries, Name: []byte(after)}, &out); err != nil {
		return nil, false, err
	}
	listed, err := out.entries()
	for _, e := range listed.Entries {
		page = append(page, Listed{e.Name, Version{e.Ino, e.Size, e.Mtime}, e.Mode&syscall.S_IFMT == syscall.S_IFDIR})
	}
	return page, listed.More, err
}

// RemoveFiles takes some files of the page that List has given for the same name. It reports which it has removed. Those were still as listed.
func RemoveFiles(dir, after string, files []Listed) (removed []bool, _ error) {
	in := message{Operation: opRemoveFiles, Name: []byte(after)}
	for _, file := range files { // | Version | length of the name | name |
		in.Chunk, _ = binary.Append(in.Chunk, binary.LittleEndian, file.Version) // Its size is fixed.
		in.Chunk = append(append(in.Chunk, byte(len(file.Name))), file.Name...)
	}
	out, err := call(dir, in)
	if err != nil {
		return nil, err
	}
	removed = make([]bool, len(files))
	_, err = binary.Decode(out.Chunk, binary.LittleEndian, removed)
	return removed, err
}

func serveRemoval(in message, out *message, dir Remover) error {
	var files []Listed
	for rest := in.Chunk; len(rest) > 0; rest = rest[1:][rest[0]:] {
		var file Listed
		n, err := binary.Decode(rest, binary.LittleEndian, &file.Version)
		if rest = rest[n:]; err != nil || len(rest) == 0 || len(rest) <= int(rest[0]) || len(files) == maxEntries {
			return syscall.EINVAL
		}
		file.Name = string(rest[1:][:rest[0]])
		files = append(files, file)
	}
	removed, err := dir.RemoveFiles(string(in.Name), files, maxEntries)
	if err == nil {
		out.Chunk, err = binary.Append(nil, binary.LittleEndian, removed)
	}
	return err
}
