package client

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each object of a file is data up to some length, and a hole from there to its end.

// dataIn returns how many bytes at the start of an object are data, with the uncommitted
// changes. It cannot tell if the object's page of the map is not known.
func (n *inode) dataIn(index uint64) (length int, known bool) {
	view := oplog.View{Index: index, To: realm.ObjectSize, Keep: oplog.Share(n.Record().Size, index)}
	for _, ch := range n.changes {
		view.Apply(ch.Delta)
	}
	if view.Keep <= view.Dirty.End() {
		return view.Dirty.End(), true
	}
	object, known := n.Objects.Get(index)
	return max(min(view.Keep, int(object.GetLength())), view.Dirty.End()), known
}

// longHole is how far Find steps through a hole, before it asks the shard where that ends.
const longHole = objectmap.PageObjects * realm.ObjectSize

// skipHoleLocked returns an index before which the file has no data from the first on.
// It looks at the uncommitted changes first, since they may be committed while it asks.
func (f *File) skipHoleLocked(ctx context.Context, first uint64) (end uint64, _ error) {
	c, n := f.client, f.inode
	end = (n.size() + realm.ObjectSize - 1) / realm.ObjectSize
	for _, ch := range n.changes {
		for index := range ch.Patches {
			if index >= first {
				end = min(end, index)
			}
		}
	}
	reply, q, err := inquireLocked(ctx, c, wire.Stat, n.node, false, func(h *pb.Header) *pb.StatRequest {
		return &pb.StatRequest{Header: h, Snapshot: n.node.Snapshot, Ino: n.node.Ino, FirstObject: first, Objects: 1}
	})
	if err != nil {
		return 0, err
	}
	c.finish(q)
	return min(end, reply.NextObject), nil
}

// Find returns the first byte of data, or of a hole, from an offset on, as lseek(2)
// does with SEEK_DATA and SEEK_HOLE. Zeros at the start of an object count as data.
func (f *File) Find(ctx context.Context, offset uint64, hole bool) (uint64, error) {
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.closed {
		return 0, syscall.EBADF
	}
	if !n.IsRecent() || c.goesByNoClock(n) {
		if err := c.tree.Refresh(ctx, n.node.id(), min(offset, realm.MaxFileSize)/realm.ObjectSize, false); err != nil {
			return 0, err
		}
	}
	if offset >= n.size() {
		return 0, syscall.ENXIO
	}
	for asked := offset; offset < n.size(); {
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
		length, known := n.dataIn(index)
		if !known {
			if err := c.tree.Refresh(ctx, n.node.id(), index, false); err != nil {
				return 0, err
			}
			continue
		}
		dataEnd, next := index*realm.ObjectSize+uint64(length), (index+1)*realm.ObjectSize
		if hole && dataEnd < next {
			return min(max(offset, dataEnd), n.size()), nil
		} else if !hole && offset < dataEnd {
			return offset, nil
		}
		offset = next
	}
	if hole {
		return n.size(), nil
	}
	return 0, syscall.ENXIO
}
