package client

import (
	"context"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/reader"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// maxRead keeps the pages that one read needs within what a map can hold.
const maxRead = 4 << 30

// ReadAt reads as pread(2) does: it is short only at the end of the file, which is
// no error. It sees this client's writes, and others' commits within MaxAge, or at
// once at the end of the file, after taking a lock, or without read leases. All of
// it is from one state of the file.
func (f *File) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, syscall.EINVAL
	}
	p = p[:min(len(p), maxRead)]
	var backoff wire.Backoff
	var absence stores.Absence
	for retry := false; ; retry = true {
		plan, err := f.plan(ctx, uint64(offset), len(p), retry)
		if err == nil {
			err = f.refuseIfSetAside(ctx)
		}
		if err != nil {
			return 0, err
		}
		err = f.client.reader.Read(ctx, plan, p)
		if err == nil {
			return plan.Length, nil
		}
		// The version may have been replaced and released, so the read starts again.
		if absence.Lasts(err) {
			return 0, fmt.Errorf("reading inode %d: %w: %w", f.Node().Ino, err, syscall.EIO)
		}
		if backoff.Wait(ctx) != nil {
			return 0, conn.Interrupted(ctx)
		}
	}
}

// plan takes Client.mu.
func (f *File) plan(ctx context.Context, offset uint64, length int, retry bool) (*reader.Plan, error) {
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.committer.IsClosedLocked() {
		return nil, conn.ErrClosed
	}
	mayGrow := n.ID().Snapshot == 0 && !n.HoldsLease()
	stale := retry || !n.IsRecent() || c.goesByNoClock(n) || mayGrow && offset >= n.Size()
	request := f.reads.Next(offset, uint64(length))
	for index := min(offset, realm.MaxFileSize) / realm.ObjectSize; ; stale = true {
		if c.committer.HasClosedLocked(f.handle) {
			return nil, syscall.EBADF
		}
		if stale {
			// What is cached of a snapshot never expires, so only the shard can tell of its deletion.
			uncached := retry || n.ID().Snapshot != 0 && !n.IsRecent()
			if err := c.tree.Refresh(ctx, n.ID(), index, uncached); err != nil {
				return nil, err
			}
		}
		file := reader.File{CommittedSize: n.Record().Size, Objects: &n.Objects, Changes: *n.Uncommitted(), Size: n.Size()}
		plan, missing := c.reader.Plan(file, request)
		if plan == nil {
			index = missing
			continue
		}
		if plan.Dir, plan.Source = n.Dir(), f.sourceLocked(); offset == 0 {
			c.reader.AddNeighbours(plan, c.tree.Cache().Neighbours(n.ID().Snapshot, n.Record()))
		}
		if ahead, wanted := f.reads.PageAhead(plan); wanted {
			f.fetchPage(ahead, false)
		}
		if object, _ := n.Objects.Get(index); c.stores.WasMislabelled(object.GetVersion()) {
			f.fetchPage(index, true)
		}
		return plan, nil
	}
}

// fetchPage gets a page of the object map in the background. Reads do without it if that fails.
func (f *File) fetchPage(index uint64, uncached bool) {
	treeHost{f.client}.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, wire.LongPoll)
		defer cancel()
		_ = f.client.tree.Refresh(ctx, f.inode.ID(), index, uncached)
	})
}
