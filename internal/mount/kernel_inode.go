package mount

import (
	"context"
	"crypto/rand"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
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

func (k kernelInode) DroppingAll(drop func()) { k.node.mapped.DropAll(drop) }

func (k kernelInode) Lengthen(size uint64) { k.fs.grow(k.node, size) }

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

func (k kernelInode) OpenGauge() (pagecache.Gauge, error) {
	fd, err := k.fs.self.open(k.node)
	return gauge(fd), err
}

// WhileLocked sends a marker (marker.go) with a name of its own, whose request RemoveXAttr keeps waiting meanwhile.
func (k kernelInode) WhileLocked(do func()) {
	name := markerName + "." + rand.Text()
	k.fs.whileLocked.Store(name, do)
	defer k.fs.whileLocked.Delete(name)
	_ = k.fs.self.call(k.node, func(path string) error { return unix.Removexattr(path, name) }) // It is always refused.
}

// gauge is an O_PATH descriptor of a node.
type gauge int

// Size returns the size that the kernel has, for which that sends no request.
func (g gauge) Size() (uint64, error) {
	stat, err := heldAttr(int(g), unix.AT_STATX_DONT_SYNC)
	return stat.Size, err
}

func (g gauge) Close() { _ = unix.Close(int(g)) } // It is only a path.
