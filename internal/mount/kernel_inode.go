package mount

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"runtime"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/pagecache"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// kernelInode implements pagecache.Inode, by notifications and by the mount's own system calls (self.go).
type kernelInode struct {
	fs   *fileSystem
	node *node
}

func (k kernelInode) Stat(ctx context.Context) (client.Attr, error) {
	return k.fs.client.Stat(ctx, k.node.ID, client.Recent)
}

func (k kernelInode) DiscardAnswers() { k.fs.forgetAttr(k.node) }

func (k kernelInode) DropPages(s spans.Span) {
	k.fs.kernel.ForgetPages(k.node.Number, int64(s.Start), int64(s.End-s.Start))
}

func (k kernelInode) Shows(offset uint64) (shows bool) {
	err := k.fs.readOwnPages(k.node, func(fd int) {
		n, _ := unix.Pread(fd, make([]byte, 1), int64(offset))
		shows = n > 0
	})
	return err == nil && shows
}

func (k kernelInode) DroppingAll(drop func()) { k.node.mapped.DropAll(drop) }

func (k kernelInode) Lengthen(size uint64) { k.fs.grow(k.node, size) }

// raise is the notification with which Lengthen ends.
func (k kernelInode) raise(size uint64) {
	var thread atomic.Int64
	k.node.pages.AwaitRise(size, func() {
		defer k.node.runs.rises.Add(-1) // Its caller has counted it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread.Store(int64(unix.Gettid()))
		k.node.mapped.Lengthened()
		k.fs.kernel.Lengthen(k.node.Number, size)
	}, func() bool { return caller.OwnWritevAwaitsAPage(int(thread.Load())) })
}

func (k kernelInode) Shorten(size uint64, stillWanted func() bool) {
	fd, err := k.fs.self.lookUp(secret{k.node, func(answer *fuse.Attr) bool {
		wanted := stillWanted()
		if wanted {
			answer.Size = size
			k.node.runs.noteSize(size)
		}
		return wanted
	}})
	if err == nil {
		_ = unix.Close(fd) // It is only a path.
	}
}

func (k kernelInode) KeepLease() (release func()) {
	release, err := k.fs.client.KeepLeaseAmidReclaim(k.fs.ctx, k.node.ID)
	if err != nil { // The mount is ending.
		return func() {}
	}
	return release
}

func (k kernelInode) OpenGauge() (pagecache.Gauge, error) {
	fd, err := k.fs.self.open(k.node)
	return gauge(fd), err
}

// size measures it once.
func (k kernelInode) size() (uint64, error) {
	gauge, err := k.OpenGauge()
	if err != nil {
		return 0, err
	}
	defer gauge.Close()
	return gauge.Size()
}

// WhileLocked sends a marker (marker.go) with a name of its own, whose request RemoveXAttr keeps waiting meanwhile.
func (k kernelInode) WhileLocked(do func()) {
	name := markerName + "." + rand.Text()
	k.fs.whileLocked.Store(name, do)
	defer k.fs.whileLocked.Delete(name)
	_ = k.fs.self.call(k.node, func(path string) error { return unix.Removexattr(path, name) }) // It is always refused.
}

// takesAnswers reports whether the kernel has taken the attributes of a lookup. It takes none during a cached write that lengthens the file,
// and none that another has crossed. They differ from its own only by the atime, which it shows nobody without asking again.
func (k kernelInode) takesAnswers() bool {
	held, err := k.fs.self.open(k.node)
	if err != nil {
		return false
	}
	defer unix.Close(held)
	atimes := make(chan unix.StatxTimestamp, 1)
	fd, err := k.fs.self.lookUp(secret{k.node, func(answer *fuse.Attr) bool {
		stat, err := heldAttr(held, unix.AT_STATX_DONT_SYNC)
		if err != nil {
			return false
		}
		stat.Atime.Nsec = (stat.Atime.Nsec + 1 + mathrand.Uint32N(1e9-1)) % 1e9
		answer.Atime, answer.Atimensec = uint64(stat.Atime.Sec), stat.Atime.Nsec
		answer.Mtime, answer.Mtimensec = uint64(stat.Mtime.Sec), stat.Mtime.Nsec
		answer.Size, answer.Mode, answer.Nlink, answer.Owner = stat.Size, uint32(stat.Mode), stat.Nlink, fuse.Owner{Uid: stat.Uid, Gid: stat.Gid}
		atimes <- stat.Atime
		return true
	}})
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	stat, err := heldAttr(held, unix.AT_STATX_DONT_SYNC)
	return err == nil && len(atimes) > 0 && stat.Atime == <-atimes
}

// gauge is an O_PATH descriptor of a node.
type gauge int

// Size returns the size that the kernel has, for which that sends no request.
func (g gauge) Size() (uint64, error) {
	stat, err := heldAttr(int(g), unix.AT_STATX_DONT_SYNC)
	return stat.Size, err
}

func (g gauge) Close() { _ = unix.Close(int(g)) } // It is only a path.
