package shard

import (
	"context"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/shard/records"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// exclusivePage is how many records one call looks at.
const exclusivePage = 1024

// exclusive works the figure out when it is asked for, so that no save pays for it.
// It reads a frozen state, so that commits go on meanwhile.
func (l *leader) exclusive(ctx context.Context, request *pb.ExclusiveRequest) (*pb.ExclusiveReply, error) {
	if len(request.Snapshots) > wire.MaxSnapshotsPerPage {
		return nil, wire.Malformed("ask about %d snapshots at a time", wire.MaxSnapshotsPerPage)
	}
	var frozen *kv.State
	position, err := l.read(ctx, 0, func(r records.Reader) error {
		for i, sequence := range request.Snapshots {
			if !scopeOf(ctx, r).hasDir(realm.Ino(r.Snapshot(realm.Position(sequence)).GetDir()), realm.Live) {
				request.Snapshots[i] = 0 // It holds nothing.
			}
		}
		frozen = r.Freeze()
		return nil
	})
	if err != nil {
		return nil, err
	}
	m := l.machine
	reply := records.Load(frozen, m.keys.records, m.id).Read(frozen).Exclusive(request, m.keys.orphans, exclusivePage)
	reply.Position = position
	return reply, l.thaw(frozen)
}
