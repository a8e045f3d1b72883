package client

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/reader"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Exclusive returns, for each snapshot, the bytes of file data that nothing else
// holds: the lengths of its own objects, one copy counted. Deleting it frees less where
// one of those shares bytes with a later version. It takes time in
// proportion to what has changed since them, and is not read at one instant.
func (c *Client) Exclusive(ctx context.Context, sequences []uint64) ([]uint64, error) {
	totals, err := c.exclusive(ctx, exclusiveRequests(sequences, false)...)
	if err != nil {
		return nil, err
	}
	bytes := make([]uint64, len(sequences))
	for i, sequence := range sequences {
		bytes[i] = totals[sequence]
	}
	return bytes, nil
}

// MaxTogether is for how many snapshots ExclusiveTogether is exact.
const MaxTogether = wire.MaxSnapshotsPerPage

// ExclusiveTogether is Exclusive for deleting all of some snapshots, so it includes what only they share.
// It takes them MaxTogether at a time, so for more the answer may be too low.
func (c *Client) ExclusiveTogether(ctx context.Context, sequences []uint64) (uint64, error) {
	totals, err := c.exclusive(ctx, exclusiveRequests(sequences, true)...)
	return totals[wire.AllTogether], err
}

// OnlyInSnapshots returns the bytes of file data below a directory that snapshots hold, and no live
// file. It includes the snapshots of ancestors and of subdirectories, and counts as Exclusive does.
func (c *Client) OnlyInSnapshots(ctx context.Context, dir Node) (uint64, error) {
	if err := c.checkLiveDir(ctx, dir); err != nil {
		return 0, err
	}
	totals, err := c.exclusive(ctx, &pb.ExclusiveRequest{Below: dir.Ino})
	return totals[wire.AllTogether], err
}

func exclusiveRequests(sequences []uint64, together bool) (requests []*pb.ExclusiveRequest) {
	for page := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(sequences))), wire.MaxSnapshotsPerPage) {
		requests = append(requests, &pb.ExclusiveRequest{Snapshots: page, Together: together})
	}
	return requests
}

// exclusive adds up the answers of all shards, by snapshot.
func (c *Client) exclusive(ctx context.Context, requests ...*pb.ExclusiveRequest) (map[uint64]uint64, error) {
	roster, err := ask(ctx, c, wire.Roster, realm.Timeline, &pb.Empty{})
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var shards errgroup.Group
	shards.SetLimit(maxParallelStats)
	totals := map[uint64]uint64{}
	for shard := range roster.Open {
		shards.Go(func() error {
			for _, request := range requests {
				found, err := c.exclusiveOn(ctx, realm.Shard(shard+1), proto.CloneOf(request))
				if err != nil {
					return err
				}
				mu.Lock()
				for sequence, bytes := range found {
					totals[sequence] += bytes
				}
				mu.Unlock()
			}
			return nil
		})
	}
	if err := shards.Wait(); err != nil {
		return nil, err
	}
	return totals, nil
}

// sharedVersion is what has been seen of a version that several records name.
type sharedVersion struct {
	holder, seen uint64
	disputed     bool // Two snapshots hold it.
	length       uint32
}

func (c *Client) exclusiveOn(ctx context.Context, shard realm.Shard, request *pb.ExclusiveRequest) (map[uint64]uint64, error) {
	found, shared := map[uint64]uint64{}, map[reader.VersionKey]sharedVersion{}
	sequences := wire.FiguresOf(request)
	request.Header = c.conn.Header(shard)
	for more := true; more; more = len(request.Resume) > 0 {
		reply, err := ask(ctx, c, wire.Exclusive, shard, request)
		if err != nil {
			return nil, err
		}
		for i, bytes := range reply.Bytes[:min(len(reply.Bytes), len(sequences))] {
			found[sequences[i]] += bytes
		}
		for _, share := range reply.Shares {
			id := reader.KeyOf(share.Version)
			v := shared[id]
			v.disputed = v.disputed || v.holder != 0 && share.Snapshot != 0 && v.holder != share.Snapshot
			v.holder, v.seen, v.length = max(v.holder, share.Snapshot), v.seen+1, max(v.length, share.Length)
			if shared[id] = v; v.seen == share.Records && !v.disputed {
				found[v.holder] += uint64(v.length)
			}
		}
		request.Resume = reply.Resume
	}
	return found, nil
}
