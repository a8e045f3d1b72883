package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/mount/mapped"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// The mount hears of a mapped write only when the kernel writes the page back. A later change must not
// get into the log before it (P2), so each change first has the kernel write back all that is mapped.

// piecePatience is far more than mapped writes take if nothing holds them up.
const piecePatience = 100 * time.Millisecond

// followsMappedWrites reports whether an operation always waits for them.
func followsMappedWrites(op uint32) bool {
	// These are from linux/fuse.h.
	const fallocate, tmpfile = 43, 51
	return op == opSetXattr || op == opRemoveXattr || op == fallocate || op == tmpfile || changesNames(op)
}

// beginMapping comes before a program can write to pages that the kernel has already. The file's
// shard must know that first, so that a flush or a rollback finds this mount.
func (r *request) beginMapping(file *client.File) error {
	r.noteMapper()
	return file.BeginMapping(r.ctx)
}

// noteMapper makes later changes wait for the request's file, if that is mappable.
func (r *request) noteMapper() {
	if r.mappings.Add(&r.node.mapped, mappedNode{r.fileSystem, r.node}) {
		go r.self.pin()
	}
}

// awaitMappedWrites returns once those that came before the request are in the log, or its caller is dying.
// Taking or deleting a snapshot waits for no other client (P5).
func (r *request) awaitMappedWrites() error {
	return r.awaitMappedWritesFor(mapped.Change{SkipsOtherWriters: r.node.ID.SnapDir})
}

// offerMappedWrites is for a snapshot or a rollback, which must wait for no other client (P5).
func (r *request) offerMappedWrites() error {
	return r.awaitMappedWritesFor(mapped.Change{SkipsOtherWriters: true})
}

func (r *request) awaitMappedWritesFor(change mapped.Change) error {
	if r.op == opSetAttr && change.Blocks == nil {
		r.node.runs.noteMayTruncate(false)
	}
	if r.mappings.Await(r.ctx, change) != nil {
		return unix.EINTR
	}
	return nil
}

// awaitMappedWritesBefore is for the latest piece of a run, and returns the run that the piece then belongs to.
//
// Any piece may be the first of its call, and only that one has to wait. If a later one waits for long, the run keeps commits
// back, for which the write-backs may be waiting in turn. So the mount then finds out where the call began.
func (r *request) awaitMappedWritesBefore(in *fuse.WriteIn, c *run) (*run, error) {
	var change mapped.Change
	if in.WriteFlags&fuse.WRITE_LOCKOWNER == 0 {
		piece := spans.Of(in.Offset, in.Offset+uint64(in.Size)).WholePages()
		change.Blocks, change.SyncRest = &r.node.mapped, func() { _ = mappedNode{r.fileSystem, r.node}.syncAll(piece) }
	}
	for patience := piecePatience; c.hasEarlierPiece() && !r.mappings.IsEmpty() && r.ctx.Err() == nil; patience *= 2 {
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		err := r.mappings.Await(ctx, change)
		if cancel(); err == nil {
			return c, nil
		}
		if start, found := within(lookLimit, c.startOfPresentCall); found && start < in.Offset {
			return c, nil
		} else if found {
			c = r.restartRun(in, c)
		}
	}
	return c, r.awaitMappedWritesFor(change)
}

// saveMappedWrites is for a shard's request to flush.
func (f *fileSystem) saveMappedWrites(ctx context.Context) {
	_ = f.mappings.Await(ctx, mapped.Change{}) // It fails only when nobody waits for the flush any more.
}

// mappedNode is a mapped.Inode.
type mappedNode struct {
	fs   *fileSystem
	node *node
}

var errUnpinned = errors.New("the mount cannot reach its files without the lock of its top")

// Sync opens the file, since FUSE has no message that writes pages back and keeps them.
func (m mappedNode) Sync() error { return m.syncAll(spans.Span{}) }

// syncAround leaves out some pages, whose bytes the mount has yet to accept. isFree is false if the kernel may have held some back (held_back.go).
func (m mappedNode) syncAround(spared spans.Span) (isFree bool, err error) {
	f := m.fs
	if !f.self.pinned.isOpen() {
		return false, errUnpinned // The change that waits may hold that lock.
	}
	own := &ownOpen{released: make(chan struct{})}
	err = callBy(f.openOften, m.node, func(path string) error {
		return f.ownOpens.use(path, own, func(fd int) {
			syncAround(fd, spared)
			isFree = m.node.runs.holdsNothingBack()
		})
	})
	if err != nil || !own.seen.Load() || !f.kernel.CopiesWriteBacks() {
		return true, err
	}
	// This kernel does not wait for the answers. But the release queues behind the write-backs.
	select {
	case <-own.released:
		f.kernel.AwaitWriteBacks(m.node.Number)
	case <-f.ctx.Done():
	}
	return isFree, nil
}

func (m mappedNode) DropPages() {
	<-m.fs.beginDropping(m.node, spans.WholeFile)
	m.fs.kernel.AwaitWriteBacks(m.node.Number)
}

func (m mappedNode) AwaitsOtherWriter(ctx context.Context) bool {
	_, err := m.fs.client.Stat(ctx, m.node.ID, client.Recent) // The client may not know yet who has the lease.
	return err == nil && m.fs.client.AwaitsOtherWriter(ctx, m.node.ID)
}

// ownOpens has the files that the mount opens to sync them, or to read their pages. Their handles stand for no file of the client.
type ownOpens struct {
	byThread sync.Map // Has an *ownOpen for each thread that is opening one.
	byHandle sync.Map // Has the same until the release.
	count    atomic.Uint64
}

type ownOpen struct {
	seen     atomic.Bool // The open has reached this mount, so a release will follow.
	cached   bool
	released chan struct{}
}

func isOwn(handle uint64) bool { return handle >= device.OwnHandles }

// use needs a thread to itself.
func (all *ownOpens) use(path string, own *ownOpen, do func(fd int)) error {
	thread := uint32(unix.Gettid())
	all.byThread.Store(thread, own)
	defer all.byThread.Delete(thread)
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		do(fd)
		unix.Close(fd)
	}
	return err
}

func syncAround(fd int, spared spans.Span) {
	if spared.Start > 0 { // A length of 0 means all the rest.
		_ = unix.SyncFileRange(fd, 0, int64(spared.Start), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	_ = unix.SyncFileRange(fd, int64(spared.End), 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) // The write-backs report their own errors.
}

// readOwnPages gives a function a descriptor that reads only what the kernel has in its pages. A read of any other page fails.
func (f *fileSystem) readOwnPages(n *node, read func(fd int)) error {
	result := make(chan error, 2)
	go func() { // Before Linux 5.16 the close waits for write-backs. It ends with the kernel's connection at the latest.
		result <- f.self.call(n, func(path string) error {
			return f.ownOpens.use(path, &ownOpen{cached: true, released: make(chan struct{})}, func(fd int) {
				_ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) // It only spares failed reads.
				read(fd)
				result <- nil
			})
		})
	}()
	return <-result
}

func (all *ownOpens) isOpening(thread uint32) bool {
	_, found := all.byThread.Load(thread)
	return found
}

// answer answers an open if it is one of use's.
func (all *ownOpens) answer(in *fuse.OpenIn, out *fuse.OpenOut) bool {
	own, found := all.byThread.Load(in.Pid)
	if !found {
		return false
	}
	out.Fh, out.OpenFlags = device.OwnHandles+all.count.Add(1), fuse.FOPEN_KEEP_CACHE|fuse.FOPEN_NOFLUSH
	if !own.(*ownOpen).cached {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	all.byHandle.Store(out.Fh, own)
	own.(*ownOpen).seen.Store(true)
	return true
}

func (all *ownOpens) release(handle uint64) {
	if own, found := all.byHandle.LoadAndDelete(handle); found {
		close(own.(*ownOpen).released)
	}
}
