package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// anySubtree answers on any member. It waits for nothing and refuses in any doubt, since the caller then asks the leader.
func (d *Dispatcher) anySubtree(ctx context.Context, request *pb.SubtreeRequest) (*pb.SubtreeReply, error) {
	header := request.GetHeader()
	hosted, ok := d.shards.Load(realm.Shard(header.GetShard()))
	if !ok {
		return nil, wire.NotLeader("")
	}
	l := hosted.(*Service).understudy
	installs, current := l.group.Installs(), false
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		current = m.totals.Position >= max(header.Position, header.Session, request.Snapshot, 1) &&
			m.totals.Era == header.Era && m.includes(state, header.Seen)
		l.position.Store(m.totals.Position)
	})
	// A member that knows no leader may be cut off, and miss revocations, or may have come back with an old disk.
	if !current || !l.group.InTouch() || l.machine.checkEra(wire.Subtree.ID, header) != nil || l.guardSession(ctx, header) != nil {
		return nil, wire.NotLeader("")
	}
	reply, err := l.subtree(context.WithValue(ctx, installsKey{}, installs), request)
	if err == nil {
		l.sign(reply)
	}
	return reply, err
}

type installsKey struct{}

// checkInstalls fails if a follower's state has been replaced during a read, which reaches even a frozen one.
func (l *leader) checkInstalls(ctx context.Context) error {
	if before, following := ctx.Value(installsKey{}).(uint64); following && before != l.group.Installs() {
		return wire.NotLeader("")
	}
	return nil
}
