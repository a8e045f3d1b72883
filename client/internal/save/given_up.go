package save

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// GivenUp reports whether an operator has given up any of the file's committed bytes for lost.
// It asks the shard each time, even of a snapshot, since a copy may yet turn up.
func (f *File) GivenUp(ctx context.Context) (bool, error) {
	node := f.inode.id
	reply, err := f.committer.askLosses(ctx, node.Shard(), &pb.LossesRequest{Snapshot: node.Snapshot, Ino: node.Ino})
	return reply.GetGivenUp(), err
}

// patch is the range [from, to) of an object, laid over at most keep of its committed bytes.
type patch struct {
	index          uint64
	from, to, keep int
}

// newPatches returns the parts of a write that lie in its first and last objects, if they are the first uncommitted
// ones there. A later one needs no more of the committed bytes than the first.
func (w *Write) newPatches(n *Inode) (patches []patch) {
	from := uint64(w.Offset)
	if w.Append {
		from = n.Size()
	}
	if len(w.Data) == 0 {
		return nil
	}
	to := from + uint64(len(w.Data))
	for _, index := range []uint64{from / realm.ObjectSize, (to - 1) / realm.ObjectSize} {
		kept, patched := oplog.Share(n.Record().Size, index), false
		for _, ch := range n.changes {
			kept, patched = min(kept, ch.KeptOf(index)), patched || ch.Patches[index] != nil
		}
		if !patched && kept > 0 {
			patches = append(patches, patch{index, oplog.Share(from, index), oplog.Share(to, index), kept})
		}
	}
	return patches
}

// checkBase fails if bytes that are lost would show beside a patch. It takes Committer.mu.
func (c *Committer) checkBase(ctx context.Context, n *Inode, p patch) error {
	base, err := c.committedObject(ctx, n, p.index)
	if err != nil || base == nil || p.from == 0 && p.to >= min(p.keep, int(base.Length)) {
		return err
	}
	reply, err := c.askAboutVersion(ctx, base.Version)
	if reply.GetGivenUp() || reply.GetSourceless() && c.stores.IsGone(ctx, base.Version) {
		return errGivenUp
	}
	return err
}

func (c *Committer) isGivenUp(ctx context.Context, version *pb.Version) (bool, error) {
	reply, err := c.askAboutVersion(ctx, version)
	return reply.GetGivenUp(), err
}

func (c *Committer) askAboutVersion(ctx context.Context, version *pb.Version) (*pb.LossesReply, error) {
	return c.askLosses(ctx, realm.Shard(version.GetShard()), &pb.LossesRequest{Versions: []*pb.Version{version}})
}

// askLosses takes Committer.mu.
func (c *Committer) askLosses(ctx context.Context, shard realm.Shard, request *pb.LossesRequest) (*pb.LossesReply, error) {
	c.mu.Lock()
	request.Header = c.session.Header(shard)
	c.mu.Unlock()
	for {
		reply, err := conn.Ask(ctx, c.conn, wire.Losses, shard, request)
		if request.FirstObject = reply.GetResume(); request.FirstObject == 0 {
			return reply, err
		}
	}
}
