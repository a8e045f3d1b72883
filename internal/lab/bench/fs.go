package bench

import (
	"errors"
	"io"
	"os"
	"path"
	"syscall"
)

// FS is one client of the file system under test. Paths start at its root, and
// a missing name gives an error that matches fs.ErrNotExist.
type FS interface {
	Open(name string, flag int) (File, error)
	List(dir string) ([]Entry, error)
	Mkdir(name string) error
	Rmdir(name string) error
	Unlink(name string) error
	Rename(from, to string) error
	Link(from, to string) error
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
	Close() error
}

// Entry is a name in a directory.
type Entry struct {
	Name  string
	IsDir bool
}

// Mount is an FS under a local path. It makes bare system calls, because
// package os adds a poll to each open and a stat to each rename, and through
// FUSE those would be requests that no renderer sends.
type Mount string

func (m Mount) at(name string) string { return path.Join(string(m), name) }

// call repeats a system call that the Go runtime's own signals interrupted.
func call(op, name string, try func() error) error {
	for {
		switch err := try(); {
		case err == nil:
			return nil
		case !errors.Is(err, syscall.EINTR):
			return &os.PathError{Op: op, Path: name, Err: err}
		}
	}
}

// Open implements FS.
func (m Mount) Open(name string, flag int) (File, error) {
	file := &descriptor{name: m.at(name)}
	return file, call("open", file.name, func() (err error) {
		file.number, err = syscall.Open(file.name, flag|syscall.O_CLOEXEC, 0o644)
		return err
	})
}

// List implements FS.
func (m Mount) List(dir string) ([]Entry, error) {
	found, err := os.ReadDir(m.at(dir))
	entries := make([]Entry, len(found))
	for i, entry := range found {
		entries[i] = Entry{entry.Name(), entry.IsDir()}
	}
	return entries, err
}

// Mkdir implements FS.
func (m Mount) Mkdir(name string) error { return os.Mkdir(m.at(name), 0o755) }

// Rmdir implements FS.
func (m Mount) Rmdir(name string) error {
	return call("rmdir", name, func() error { return syscall.Rmdir(m.at(name)) })
}

// Unlink implements FS.
func (m Mount) Unlink(name string) error {
	return call("unlink", name, func() error { return syscall.Unlink(m.at(name)) })
}

// Rename implements FS.
func (m Mount) Rename(from, to string) error {
	return call("rename", from, func() error { return syscall.Rename(m.at(from), m.at(to)) })
}

// Link implements FS.
func (m Mount) Link(from, to string) error { return os.Link(m.at(from), m.at(to)) }

type descriptor struct {
	name   string
	number int
}

func (d *descriptor) ReadAt(p []byte, offset int64) (int, error) {
	return d.transfer("read", syscall.Pread, p, offset, io.EOF)
}

func (d *descriptor) WriteAt(p []byte, offset int64) (int, error) {
	return d.transfer("write", syscall.Pwrite, p, offset, io.ErrShortWrite)
}

// transfer moves all of p, or returns short if a call moves nothing.
func (d *descriptor) transfer(
	op string, move func(int, []byte, int64) (int, error), p []byte, offset int64, short error,
) (done int, err error) {
	for n := 0; done < len(p); done += n {
		err := call(op, d.name, func() (err error) {
			n, err = move(d.number, p[done:], offset+int64(done))
			return err
		})
		if err != nil {
			return done, err
		}
		if n == 0 {
			return done, short
		}
	}
	return done, nil
}

func (d *descriptor) Sync() error {
	return call("fsync", d.name, func() error { return syscall.Fsync(d.number) })
}

// Close is never repeated: the number is free again whatever it returns.
func (d *descriptor) Close() error {
	number := d.number
	d.number = -1
	if err := syscall.Close(number); err != nil {
		return &os.PathError{Op: "close", Path: d.name, Err: err}
	}
	return nil
}
