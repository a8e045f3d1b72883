package client

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A gap is what a write beyond the end, or a lengthening, leaves unwritten. Within an object it is stored as zeros
// are, so an inode notes where its last gap has ended. All bytes from there on have been written, or punched.

func (c *Client) notesGaps() bool { return roster.Level(c.router.Cluster()) >= level.Three }

// noteGap follows a change that has left the bytes [from, to) unwritten, if there are any.
func (c *Client) noteGap(ch *writelog.Change, from, to uint64) {
	if from < to && c.notesGaps() {
		ch.GapEnd = max(ch.GapEnd, to)
	}
}

// MayBeGap reports whether a range may never have been written, as far as the file's end. Before format level 3, all zeros may be.
func (f *File) MayBeGap(ctx context.Context, offset uint64, length int) (bool, error) {
	found := make([]byte, length)
	count, err := f.ReadAt(ctx, found, int64(offset))
	if err != nil || count == 0 || slices.Max(found) != 0 {
		return err == nil && count == 0, err
	}
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	end := n.Record().GapEnd
	for _, ch := range n.changes {
		end = wire.GapEndAfter(end, ch.Kept, ch.GapEnd)
	}
	return offset+uint64(count) <= end || !c.notesGaps(), nil
}
