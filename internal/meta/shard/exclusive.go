package shard

import (
	"context"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// exclusivePage is how many records one call looks at.
const exclusivePage = 1024

// exclusive works the figure out when it is asked for, so that no save pays for it.
func (l *leader) exclusive(ctx context.Context, request *pb.ExclusiveRequest) (*pb.ExclusiveReply, error) {
	if len(request.Snapshots) > wire.MaxSnapshotsPerPage {
		return nil, wire.Malformed("ask about %d snapshots at a time", wire.MaxSnapshotsPerPage)
	}
	hide := func(r records.Reader) error {
		if dir := realm.Ino(request.Below); dir != 0 && !scopeOf(ctx, r).hasDir(dir, realm.Live) {
			return errHidden
		}
		for i, sequence := range request.Snapshots {
			if !scopeOf(ctx, r).hasDir(realm.Ino(r.Snapshot(realm.Position(sequence)).GetDir()), realm.Live) {
				request.Snapshots[i] = 0 // It holds nothing.
			}
		}
		return nil
	}
	var reply *pb.ExclusiveReply
	position, err := l.search(ctx, 0, hide, func(r records.Reader) {
		reply = r.Exclusive(request, l.machine.keys.orphans, exclusivePage, wire.Caller(ctx).Subtrees...)
	})
	if err != nil {
		return nil, err
	}
	reply.Position = position
	return reply, nil
}
