package client

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
)

// Find returns the first byte of data, or of a hole, from an offset on, as lseek(2)
// does with SEEK_DATA and SEEK_HOLE. Zeros at the start of an object count as data,
// and so does all of a file that has uncommitted changes.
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
	for offset < n.size() {
		index, dataEnd, next := offset/realm.ObjectSize, n.size(), n.size()
		if len(n.changes) == 0 {
			object, known := n.Objects.Get(index)
			if !known {
				if err := c.tree.Refresh(ctx, n.node.id(), index, false); err != nil {
					return 0, err
				}
				continue
			}
			dataEnd, next = index*realm.ObjectSize+uint64(object.GetLength()), (index+1)*realm.ObjectSize
		}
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
