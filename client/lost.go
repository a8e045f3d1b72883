package client

import (
	"context"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// GivenUp reports whether an operator has given up any of the file's committed bytes for lost.
// It asks the shards each time, even of a snapshot, since a copy may yet turn up.
func (f *File) GivenUp(ctx context.Context) (bool, error) {
	c := f.client
	c.mu.Lock()
	size := f.inode.record.Size
	c.mu.Unlock()
	var versions []*pb.Version
	for index := uint64(0); index*realm.ObjectSize < size; index++ {
		object, err := c.committedObject(ctx, f.inode, index)
		if err != nil {
			return false, err
		}
		if object != nil {
			versions = append(versions, object.Version)
		}
		if len(versions) == wire.MaxVersionsPerPage {
			if givenUp, err := c.anyGivenUp(ctx, versions); givenUp || err != nil {
				return givenUp, err
			}
			versions = nil
		}
	}
	return c.anyGivenUp(ctx, versions)
}

// anyGivenUp takes a page of versions at most, and Client.mu.
func (c *Client) anyGivenUp(ctx context.Context, versions []*pb.Version) (bool, error) {
	byShard := map[realm.Shard][]*pb.Version{}
	for _, version := range versions {
		shard := realm.Shard(version.GetShard())
		byShard[shard] = append(byShard[shard], version)
	}
	for shard, versions := range byShard {
		c.mu.Lock()
		header := c.header(shard, c.session)
		c.mu.Unlock()
		reply, err := ask(ctx, c, wire.Losses, shard, &pb.LossRequest{Header: header, Versions: versions})
		if err != nil || reply.GivenUp {
			return reply.GetGivenUp(), err
		}
	}
	return false, nil
}
