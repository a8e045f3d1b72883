package client

import (
	"context"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ProbeBytes is how much of a file one call of File.Probe covers.
const ProbeBytes = 32 * realm.ObjectSize

// Probe reads ProbeBytes of the file's committed data from the stores, past every cache, and throws them
// away. The offset is a multiple of that. It waits and fails as ReadAt would on a machine that has cached nothing.
func (f *File) Probe(ctx context.Context, offset uint64) error {
	var backoff wire.Backoff
	var absence stores.Absence
	for first, end := offset/realm.ObjectSize, (offset+ProbeBytes)/realm.ObjectSize; ; {
		objects, err := f.client.askObjects(ctx, f.Node(), first, end-first)
		if err != nil {
			return err
		}
		for ; len(objects) > 0 && err == nil; objects = objects[1:] {
			length := int(objects[0].Length)
			first = objects[0].Index
			_, err = f.client.stores.Fetch(ctx, objects[0].Version, 0, length, length)
		}
		// The version may have been replaced and released, so the shard is asked again.
		switch {
		case err == nil:
			return nil
		case absence.Lasts(err):
			return fmt.Errorf("reading inode %d: %w: %w", f.Node().Ino, err, syscall.EIO)
		case backoff.Wait(ctx) != nil:
			return conn.Interrupted(ctx)
		}
	}
}

// askObjects asks the shard, since the objects that this client has written have no permits in its cache. It takes Client.mu.
func (c *Client) askObjects(ctx context.Context, file Node, first, count uint64) ([]*pb.Object, error) {
	request := &pb.StatRequest{Snapshot: file.Snapshot, Ino: file.Ino, FirstObject: first, Objects: uint32(count)}
	c.mu.Lock()
	request.Header = c.committer.SessionLocked().Header(file.shard())
	c.mu.Unlock()
	reply, err := ask(ctx, c, wire.Stat, file.shard(), request)
	if !file.means(reply.GetInode()) {
		return nil, tree.ErrReused
	}
	return reply.GetObjects(), err
}
