// Package scrub finds corruption in the files of a running Pebble, without reading through
// its caches. Tables have checksums of their own. Every other file is written anew
// at each start, so FS remembers the checksum of what went into it.
//
// It changes no file, and keeps nothing across a restart.
package scrub

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	bytesPerSecond = 8 << 20
	stride         = 256 << 10 // How much is read between two rests.
)

// Rot says that a file no longer holds what was written to it.
type Rot struct {
	Path   string
	Reason error
}

func (r *Rot) Error() string { return fmt.Sprintf("%s has rotted: %v", r.Path, r.Reason) }

// FS is a file system that can check what has been written through it.
type FS struct {
	vfs.FS
	mu    sync.Mutex
	files map[string]*tracked
}

// tracked is a file that is written from start to end.
type tracked struct {
	vfs.File
	written atomic.Uint64 // The length in the upper half, and the CRC-32 in the lower.
}

func (t *tracked) Write(p []byte) (int, error) {
	before := t.written.Load()
	sum := crc32.Update(uint32(before), crc32.IEEETable, p) // First, since a file may scribble on p.
	n, err := t.File.Write(p)
	if err == nil {
		t.written.Store((before>>32+uint64(n))<<32 | uint64(sum))
	}
	return n, err
}

// Wrap returns an FS that passes everything on.
func Wrap(files vfs.FS) *FS { return &FS{FS: files, files: map[string]*tracked{}} }

// swap sets what is known of a path, or forgets it, and returns what was.
func (f *FS) swap(path string, file *tracked) *tracked {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.files[path]
	if f.files[path] = file; file == nil {
		delete(f.files, path)
	}
	return old
}

func (f *FS) track(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || strings.HasSuffix(path, ".sst") {
		return file, err
	}
	t := &tracked{File: file}
	f.swap(path, t)
	return t, nil
}

// Forget leaves a file out of later checks.
func (f *FS) Forget(path string) { f.swap(path, nil) }

// Create implements vfs.FS.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.Forget(path)
	file, err := f.FS.Create(path, category)
	return f.track(path, file, err)
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.Forget(from)
	file, err := f.FS.ReuseForWrite(from, to, category)
	return f.track(to, file, err)
}

// Rename implements vfs.FS.
func (f *FS) Rename(from, to string) error {
	f.Forget(to)
	file := f.swap(from, nil)
	err := f.FS.Rename(from, to)
	if err == nil {
		f.swap(to, file)
	}
	return err
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	f.Forget(path)
	return f.FS.Remove(path)
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(path string) error {
	f.mu.Lock()
	maps.DeleteFunc(f.files, func(file string, _ *tracked) bool { return file == path || strings.HasPrefix(file, path+"/") })
	f.mu.Unlock()
	return f.FS.RemoveAll(path)
}

// CheckWritten returns a *Rot for the first file that has changed behind its back.
func (f *FS) CheckWritten(ctx context.Context) error {
	f.mu.Lock()
	files := maps.Clone(f.files)
	f.mu.Unlock()
	for _, path := range slices.Sorted(maps.Keys(files)) {
		written := files[path].written.Load()
		current := func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			return f.files[path] == files[path]
		}
		if err := f.check(ctx, path, current, func(file *paced) error {
			sum := crc32.NewIEEE()
			if _, err := io.Copy(sum, io.NewSectionReader(file, 0, int64(written>>32))); err != nil || sum.Sum32() == uint32(written) {
				return err
			}
			return errors.New("its checksum has changed")
		}); err != nil {
			return err
		}
	}
	return nil
}

// CheckTables returns a *Rot for the first table in use that fails a checksum.
func (f *FS) CheckTables(ctx context.Context, db *pebble.DB, dir string, options sstable.ReaderOptions) error {
	inUse := func() map[string]bool {
		paths := map[string]bool{}
		levels, _ := db.SSTables() // Only its options can fail.
		for _, table := range slices.Concat(levels...) {
			paths[f.PathJoin(dir, table.BackingSSTNum.String()+".sst")] = true
		}
		return paths
	}
	for _, path := range slices.Sorted(maps.Keys(inUse())) {
		if err := f.check(ctx, path, func() bool { return inUse()[path] }, func(file *paced) error {
			readable, err := sstable.NewSimpleReadable(file)
			if err != nil {
				return err
			}
			table, err := sstable.NewReader(ctx, readable, options)
			if err != nil {
				return err
			}
			return errors.Join(table.ValidateBlockChecksums(), table.Close())
		}); err != nil {
			return err
		}
	}
	return nil
}

// check blames a file only if it still matters after it has failed.
func (f *FS) check(ctx context.Context, path string, matters func() bool, verify func(*paced) error) error {
	file, err := f.Open(path)
	if err != nil && !isLoss(err) {
		return err
	}
	if err == nil {
		forgetCache(file)
		err = verify(&paced{File: file, ctx: ctx})
		_ = file.Close() // It was only read.
	}
	if err != nil && ctx.Err() == nil && matters() {
		return &Rot{path, err}
	}
	return ctx.Err()
}

// isLoss tells a lost file from a passing lack, such as of descriptors.
func isLoss(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) }

// paced reads slowly, and leaves closing to its maker.
type paced struct {
	vfs.File
	ctx    context.Context
	unpaid int
}

func (p *paced) ReadAt(buffer []byte, offset int64) (int, error) {
	if p.unpaid += len(buffer); p.unpaid >= stride {
		if err := wire.Sleep(p.ctx, time.Duration(p.unpaid)*time.Second/bytesPerSecond); err != nil {
			return 0, err
		}
		p.unpaid = 0
	}
	return p.File.ReadAt(buffer, offset)
}

func (*paced) Close() error { return nil }
