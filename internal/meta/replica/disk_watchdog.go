package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

// A disk fails in two ways that no checksum shows: a call never returns, or a block
// cannot be read. All of a member's calls pass through watchedFS, which notices both.

const (
	watchEvery = time.Second
	// hangAfter is how long one call may take.
	hangAfter = 5 * time.Second
	// stallsFor is how long a hang is held against a member afterwards. Where all disks
	// are slow, all members therefore stall at once, and the groups stay where they are.
	stallsFor = 30 * time.Second
)

// watchdog counts the calls that are under way, in two generations. New calls join the
// young one, and the two change places whenever the old one is empty.
type watchdog struct {
	calls [2]atomic.Int64
	young atomic.Uint32

	hung   atomic.Bool // A call has been waiting for hangAfter.
	stalls atomic.Bool // One has within stallsFor.
	ticked atomic.Bool // The loop has, since the last look.
	// wedged means that the loop itself waits for a hung disk, as when it reads old
	// entries of the log. It can then neither hand over nor step down.
	wedged atomic.Bool

	refused atomic.Bool // The disk has refused a read twice, in this run or at the end of the last.
	cramped atomic.Bool // The disk is nearly full.

	pace pace
}

// begin counts a call, until the caller adds -1 to the result.
func (w *watchdog) begin() *atomic.Int64 {
	calls := &w.calls[w.young.Load()]
	calls.Add(1)
	return calls
}

// watchDisk counts its own rounds and reads no clock, so the disk is not blamed for a pause of the process.
func (h *Host) watchDisk() {
	w := h.disk.watchdog
	var waited, grudge time.Duration
	for wire.Sleep(h.life, watchEvery) == nil {
		waited, grudge = waited+watchEvery, max(grudge-watchEvery, 0)
		if old := 1 - w.young.Load(); w.calls[old].Load() == 0 {
			w.young.Store(old)
			waited = 0
		}
		w.pace.endRound()
		hung := waited >= hangAfter
		if hung {
			grudge = stallsFor
		}
		w.stalls.Store(grudge > 0)
		w.wedged.Store(!w.ticked.Swap(false) && hung)
		if !w.hung.Swap(hung) && hung {
			h.log.Error("the disk does not answer; this node hands its groups over, and counts as silent until it does")
		}
	}
}

// watchRoom is apart from watchDisk, since it calls the disk and may hang.
func (h *Host) watchRoom() {
	for wire.Sleep(h.life, watchEvery) == nil {
		h.disk.watchdog.cramped.Store(h.disk.nearlyFull())
	}
}

// Hung reports whether a call to the disk has been waiting for seconds.
func (h *Host) Hung() bool { return h.disk.watchdog.hung.Load() }

func (h *Host) stalls() bool { return h.disk.watchdog.stalls.Load() }

// errUnreadable marks a read that the disk has refused twice.
var errUnreadable = fmt.Errorf("%w: the disk cannot read it", ErrDamaged)

// badBlockErrors are what a bad sector gives, and what file systems say of their own checksums.
var badBlockErrors = []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN, syscall.EBADE, syscall.ENODATA}

func isBadBlock(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && slices.Contains(badBlockErrors, errno)
}

// watchedFS shows its calls to a watchdog, and gives errUnreadable for a bad block.
type watchedFS struct {
	vfs.FS
	watchdog *watchdog
}

// watchRead makes a call that changes nothing, and makes it again if it meets a bad block.
func watchRead[T any](w *watchdog, call func() (T, error)) (T, error) {
	defer w.begin().Add(-1)
	defer w.pace.noteCall(time.Now())
	result, err := call()
	if err != nil && isBadBlock(err) {
		if result, err = call(); isBadBlock(err) {
			w.refused.Store(true)
			err = fmt.Errorf("%w: %w", errUnreadable, err)
		}
	}
	return result, err
}

func (fs watchedFS) watch(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &watchedFile{file, fs.watchdog}, nil
}

func (fs watchedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.watch(watchRead(fs.watchdog, func() (vfs.File, error) { return fs.FS.Open(path, options...) }))
}

func (fs watchedFS) OpenDir(path string) (vfs.File, error) {
	return fs.watch(watchRead(fs.watchdog, func() (vfs.File, error) { return fs.FS.OpenDir(path) }))
}

func (fs watchedFS) List(path string) ([]string, error) {
	return watchRead(fs.watchdog, func() ([]string, error) { return fs.FS.List(path) })
}

func (fs watchedFS) Stat(path string) (vfs.FileInfo, error) {
	return watchRead(fs.watchdog, func() (vfs.FileInfo, error) { return fs.FS.Stat(path) })
}

func (fs watchedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.watchdog.begin().Add(-1)
	return fs.watch(fs.FS.Create(path, category))
}

func (fs watchedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.watchdog.begin().Add(-1)
	return fs.watch(fs.FS.ReuseForWrite(from, to, category))
}

func (fs watchedFS) Link(from, to string) error {
	defer fs.watchdog.begin().Add(-1)
	return fs.FS.Link(from, to)
}

func (fs watchedFS) Rename(from, to string) error {
	defer fs.watchdog.begin().Add(-1)
	return fs.FS.Rename(from, to)
}

func (fs watchedFS) Remove(path string) error {
	defer fs.watchdog.begin().Add(-1)
	return fs.FS.Remove(path)
}

type watchedFile struct {
	vfs.File
	watchdog *watchdog
}

func (f *watchedFile) Read(p []byte) (int, error) {
	return watchRead(f.watchdog, func() (int, error) {
		n, err := f.File.Read(p)
		if n > 0 && isBadBlock(err) {
			err = nil // The offset has moved, so a second try would skip these bytes. The next read meets the block.
		}
		return n, err
	})
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	return watchRead(f.watchdog, func() (int, error) { return f.File.ReadAt(p, offset) })
}

func (f *watchedFile) Prefetch(offset, length int64) error {
	defer f.watchdog.begin().Add(-1)
	return f.File.Prefetch(offset, length)
}

func (f *watchedFile) Write(p []byte) (int, error) {
	defer f.watchdog.begin().Add(-1)
	return f.File.Write(p)
}

func (f *watchedFile) Preallocate(offset, length int64) error {
	defer f.watchdog.begin().Add(-1)
	return f.File.Preallocate(offset, length)
}

func (f *watchedFile) Sync() error {
	defer f.watchdog.begin().Add(-1)
	return f.File.Sync()
}

func (f *watchedFile) SyncData() error {
	defer f.watchdog.begin().Add(-1)
	return f.File.SyncData()
}

func (f *watchedFile) SyncTo(length int64) (bool, error) {
	defer f.watchdog.begin().Add(-1)
	return f.File.SyncTo(length)
}

// pebbleFS takes a bad block for rot before Pebble hears of it. Pebble reports only wrong
// checksums as corruption, and whoever reads through it can only panic.
type pebbleFS struct {
	vfs.FS
	disk *disk
}

func (fs pebbleFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, fs.disk.meetBadBlock(path, err)
	}
	return pebbleFile{file, fs.disk, path}, nil
}

func (fs pebbleFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(path)
	return info, fs.disk.meetBadBlock(path, err)
}

type pebbleFile struct {
	vfs.File
	disk *disk
	path string
}

func (f pebbleFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.disk.meetBadBlock(f.path, err)
}

// meetBadBlock returns the error that it is given. A disk that has gone altogether cannot
// record the damage, and so keeps its data. So does a member that has nobody to refill it (openOrRefill).
func (d *disk) meetBadBlock(path string, err error) error {
	if errors.Is(err, errUnreadable) {
		d.readRot(path, err.Error())
	}
	return err
}
