package replica

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
)

const (
	// zerosAhead is how far a write-ahead log is filled beyond its end.
	zerosAhead = 128 << 10
	// walBlock is the most that Pebble writes in one call.
	walBlock = 32 << 10
)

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
	return &walFile{File: file, size: info.Size()}, nil
}

// walFile is written from start to end, by one goroutine at a time.
type walFile struct {
	vfs.File
	written, size int64
	synced        bool // All that is written is.
}

// Write also syncs unless it fills a block, since Pebble asks for that next. The thread
// then gives up its processor only once.
func (f *walFile) Write(p []byte) (int, error) {
	f.written, f.synced = f.written+int64(len(p)), false
	if f.written%walBlock == 0 || f.written > f.size {
		return f.File.Write(p)
	}
	if err := f.sync(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// SyncData must also write the inode if the file has grown, which is one more wait for
// the disk. So it then adds zeros, and the next few hundred syncs only overwrite.
// Pebble takes zeros for the end, as it does what is left in a file that it reuses.
func (f *walFile) SyncData() error {
	if f.synced {
		return nil
	}
	if f.written > f.size {
		// A page at a time, or the kernel would cache them, and dirty them, as one.
		var page [4 << 10]byte
		for f.size = f.written; f.size < f.written+zerosAhead; {
			n, err := f.WriteAt(page[f.size%int64(len(page)):], f.size)
			if f.size += int64(n); err != nil {
				break // The log does without.
			}
		}
	}
	return f.sync()
}

func (f *walFile) sync(pieces ...[]byte) error {
	err := errors.Join(durable.Append(f.File, pieces...))
	f.synced = err == nil
	return err
}
