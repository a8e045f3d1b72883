package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// exclusive works the figure out when it is asked for, so that no save pays for it.
func (l *leader) exclusive(ctx context.Context, request *pb.ExclusiveRequest) (*pb.ExclusiveReply, error) {
	if len(request.Snapshots) > wire.MaxSnapshotsPerPage {
		return nil, wire.Malformed("ask about %d snapshots at a time", wire.MaxSnapshotsPerPage)
	}
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	reply := &pb.ExclusiveReply{Bytes: make([]uint64, len(request.Snapshots)), Resume: request.Resume}
	for range wire.MaxObjectsPerPage / trimBudget { // Commits get their turn in between.
		l.group.View(func(state pebble.Reader) {
			reply.Position = l.machine.totals.Position
			l.machine.records.Read(state).Exclusive(request.Snapshots, reply, trimBudget)
		})
		if len(reply.Resume) == 0 {
			break
		}
	}
	return reply, nil
}
