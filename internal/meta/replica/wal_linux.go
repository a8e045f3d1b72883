package replica

import (
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
)

const (
	// zerosAhead is how far a write-ahead log is filled beyond its end.
	zerosAhead = 1 << 20
	// walBuffer is the most that is written in one call.
	walBuffer = 1 << 20
)

var zeros = sync.OnceValue(func() []byte { return durable.Pages(zerosAhead) })

// walFS makes the syncs of Pebble's write-ahead logs cheaper, where they are real files.
type walFS struct{ vfs.FS }

func (fs walFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return asWAL(path, file, err)
}

func (fs walFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(from, to, category)
	return asWAL(to, file, err)
}

func asWAL(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(path, ".log") || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		_ = file.Close() // The first error tells more.
		return nil, err
	}
	durable.BypassCache(file)
	return &walFile{File: file, size: info.Size(), tail: durable.Pages(walBuffer)[:0]}, nil
}

// walFile is written from start to end, by one goroutine at a time. It gathers the bytes until
// Pebble asks for a sync, which is then a single direct write of whole pages.
type walFile struct {
	vfs.File
	size   int64
	offset int64  // Of tail in the file. It is that of a page.
	tail   []byte // The last page that is not full, and all that follows it.
	dirty  bool   // The disk lacks some of tail.
}

func (f *walFile) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := min(len(p)-written, walBuffer-len(f.tail))
		f.tail, f.dirty, written = append(f.tail, p[written:written+n]...), true, written+n
		if len(f.tail) == walBuffer {
			err = f.SyncData()
		}
	}
	return written, err
}

// SyncData must also write the inode if the file has grown, which is one more wait for
// the disk. So it then adds zeros, and the next few thousand syncs only overwrite.
// Pebble takes zeros for the end, as it does what is left in a file that it reuses.
func (f *walFile) SyncData() error {
	if !f.dirty {
		return nil
	}
	pages := f.tail[:(len(f.tail)+durable.PageSize-1)/durable.PageSize*durable.PageSize]
	clear(pages[len(f.tail):])
	if err := durable.WriteThrough(f.File, pages, f.offset); err != nil {
		return err
	}
	if end := f.offset + int64(len(pages)); end > f.size {
		// A full disk refuses the zeros, and the log does without.
		_ = durable.WriteThrough(f.File, zeros(), end)
		f.size = end + zerosAhead
	}
	full := len(f.tail) / durable.PageSize * durable.PageSize
	f.tail, f.offset, f.dirty = append(f.tail[:0], f.tail[full:]...), f.offset+int64(full), false
	return nil
}

func (f *walFile) Sync() error { return errors.Join(f.SyncData(), f.File.Sync()) }

func (f *walFile) SyncTo(int64) (whole bool, err error) { return true, f.SyncData() }

func (f *walFile) Close() error { return errors.Join(f.SyncData(), f.File.Close()) }
