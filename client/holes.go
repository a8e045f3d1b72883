package client

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each object of a file is data up to some length, and a hole from there to its end.

// longHole is how far Find steps through a hole, before it asks the shard where that ends.
const longHole = objectmap.PageObjects * realm.ObjectSize

// skipHoleLocked returns an index before which the file has no data from the first on.
// It looks at the uncommitted changes first, since they may be committed while it asks.
func (f *File) skipHoleLocked(ctx context.Context, first uint64) (end uint64, _ error) {
	c, n := f.client, f.inode
	end = (n.Size() + realm.ObjectSize - 1) / realm.ObjectSize
	for _, ch := range *n.Uncommitted() {
		for index := range ch.Patches {
			if index >= first {
				end = min(end, index)
			}
		}
	}
	reply, q, err := inquireLocked(ctx, c, wire.Stat, numbered(n.ID()), false, func(h *pb.Header) *pb.StatRequest {
		return &pb.StatRequest{Header: h, Snapshot: n.ID().Snapshot, Ino: n.ID().Ino, FirstObject: first, Objects: 1}
	})
	if err != nil {
		return 0, err
	}
	c.committer.FinishQueryLocked(q)
	return min(end, reply.NextObject), nil
}

// Find returns the first byte of data, or of a hole, from an offset on, as lseek(2)
// does with SEEK_DATA and SEEK_HOLE. Zeros at the start of an object count as data.
func (f *File) Find(ctx context.Context, offset uint64, hole bool) (uint64, error) {
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.committer.HasClosedLocked(f.handle) {
		return 0, syscall.EBADF
	}
	if !n.IsRecent() || c.goesByNoClock(n) {
		if err := c.tree.Refresh(ctx, n.ID(), min(offset, realm.MaxFileSize)/realm.ObjectSize, false); err != nil {
			return 0, err
		}
	}
	if offset >= n.Size() {
		return 0, syscall.ENXIO
	}
	for asked := offset; offset < n.Size(); {
		index := offset / realm.ObjectSize
		if !hole && offset-asked >= longHole {
			end, err := f.skipHoleLocked(ctx, index)
			if err != nil {
				return 0, err
			}
			offset = max(offset, end*realm.ObjectSize)
			asked = offset
			continue
		}
		length, known := n.DataIn(index)
		if !known {
			if err := c.tree.Refresh(ctx, n.ID(), index, false); err != nil {
				return 0, err
			}
			continue
		}
		dataEnd, next := index*realm.ObjectSize+uint64(length), (index+1)*realm.ObjectSize
		if hole && dataEnd < next {
			return min(max(offset, dataEnd), n.Size()), nil
		} else if !hole && offset < dataEnd {
			return offset, nil
		}
		offset = next
	}
	if hole {
		return n.Size(), nil
	}
	return 0, syscall.ENXIO
}
