package client

import (
	"context"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// GivenUp reports whether an operator has given up any of the file's committed bytes for lost.
// It asks the shard each time, even of a snapshot, since a copy may yet turn up.
func (f *File) GivenUp(ctx context.Context) (bool, error) {
	node := f.inode.node
	return f.client.askLosses(ctx, node.shard(), &pb.LossesRequest{Snapshot: node.Snapshot, Ino: node.Ino})
}

func (c *Client) isGivenUp(ctx context.Context, version *pb.Version) (bool, error) {
	return c.askLosses(ctx, realm.Shard(version.GetShard()), &pb.LossesRequest{Versions: []*pb.Version{version}})
}

// askLosses takes Client.mu.
func (c *Client) askLosses(ctx context.Context, shard realm.Shard, request *pb.LossesRequest) (bool, error) {
	c.mu.Lock()
	request.Header = c.header(shard, c.session)
	c.mu.Unlock()
	for {
		reply, err := ask(ctx, c, wire.Losses, shard, request)
		if request.FirstObject = reply.GetResume(); request.FirstObject == 0 {
			return reply.GetGivenUp(), err
		}
	}
}
