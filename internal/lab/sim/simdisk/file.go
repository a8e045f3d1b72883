package simdisk

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type file struct {
	disk     *Disk
	node     *node
	name     string
	writable bool
	position int64
	closed   bool // Guarded by Disk.mu.
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	if f.position += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.Reading != nil {
		f.disk.Reading()
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.closed {
		return 0, fs.ErrClosed
	}
	n := copy(p, f.node.data[min(int(offset), len(f.node.data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.closed {
		return 0, fs.ErrClosed
	}
	if !f.writable {
		return 0, failure("write", f.name, syscall.EBADF)
	}
	n, start, size := f.node, int(offset), len(f.node.data)
	end := start + len(p)
	old := slices.Clone(n.data[min(start, size):min(end, size)])
	n.unsynced = append(n.unsynced, undo{offset: start, length: len(p), size: size, data: old})
	if end > cap(n.data) {
		n.data = slices.Grow(n.data, end) // Doubles, where append would add a quarter.
	}
	n.data = n.data[:max(end, size)]
	clear(n.data[size:max(start, size)])
	return copy(n.data[start:], p), nil
}

// Sync covers only what was written before it began.
func (f *file) Sync() error {
	f.disk.mu.Lock()
	n, closed := f.node, f.closed
	covered := n.synced + len(n.unsynced)
	f.disk.mu.Unlock()
	if closed {
		return fs.ErrClosed
	}
	if f.disk.Syncing != nil {
		f.disk.Syncing()
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if covered > n.synced {
		n.unsynced, n.synced = slices.Delete(n.unsynced, 0, covered-n.synced), covered
	}
	return nil
}

func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.closed = true
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return info{name: f.name, size: int64(len(f.node.data)), dir: f.node.entries != nil}, nil
}

func (f *file) SyncData() error                       { return f.Sync() }
func (*file) SyncTo(int64) (fullSync bool, err error) { return false, nil }
func (*file) Preallocate(_, _ int64) error            { return nil }
func (*file) Prefetch(_, _ int64) error               { return nil }
func (*file) Fd() uintptr                             { return vfs.InvalidFd }

type info struct {
	name string
	size int64
	dir  bool
}

func (i info) Name() string         { return i.name }
func (i info) Size() int64          { return i.size }
func (i info) IsDir() bool          { return i.dir }
func (info) ModTime() time.Time     { return time.Time{} }
func (info) Sys() any               { return nil }
func (info) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i info) Mode() fs.FileMode {
	if i.dir {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
