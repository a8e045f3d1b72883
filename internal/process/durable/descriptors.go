package durable

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const descriptorPause = 20 * time.Millisecond

// AwaitDescriptors returns a file system whose calls wait while no file can be opened. That passes,
// and says nothing about the disk, but Pebble would panic.
func AwaitDescriptors(files vfs.FS) vfs.FS { return patientFS{files} }

type patientFS struct{ vfs.FS }

func awaitDescriptor[T any](call func() (T, error)) (T, error) {
	for ; ; time.Sleep(descriptorPause) {
		if result, err := call(); !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return result, err
		}
	}
}

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

func (fs patientFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return awaitDescriptor(func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs patientFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return awaitDescriptor(func() (vfs.File, error) { return fs.FS.Open(path, options...) })
}

func (fs patientFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return awaitDescriptor(func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

func (fs patientFS) OpenDir(path string) (vfs.File, error) {
	return awaitDescriptor(func() (vfs.File, error) { return fs.FS.OpenDir(path) })
}

// ReuseForWrite renames before it opens, so a second try finds the file under its new name.
func (fs patientFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return awaitDescriptor(func() (vfs.File, error) {
		file, err := fs.FS.ReuseForWrite(from, to, category)
		from = to
		return file, err
	})
}

func (fs patientFS) List(path string) ([]string, error) {
	return awaitDescriptor(func() ([]string, error) { return fs.FS.List(path) })
}

func (fs patientFS) RemoveAll(path string) error {
	_, err := awaitDescriptor(func() (struct{}, error) { return struct{}{}, fs.FS.RemoveAll(path) })
	return err
}
