package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// renewAtOnce waits for no other node, and gives no reason for what it leaves out. The caller then sends a Renew.
func (d *Dispatcher) renewAtOnce(ctx context.Context, request *pb.RenewAtOnceRequest) (*pb.RenewAtOnceReply, error) {
	reply := &pb.RenewAtOnceReply{}
	for _, shard := range request.Shards {
		hosted, ok := d.shards.Load(realm.Shard(shard))
		if !ok {
			continue
		}
		s := hosted.(*Service)
		if reply.Allegiance == nil {
			reply.Allegiance = s.group.Allegiance(request.Shards)
		}
		if l := s.leader.Load(); l != nil && l.mayRenewAtOnce(ctx, request.Header) && !l.renewUnconfirmed(ctx, request.Header, reply) {
			return nil, wire.Unavailable("shard %d is applying commands", shard)
		}
	}
	return reply, nil
}

// mayRenewAtOnce is false where a Renew would fail. This leader may have been deposed, so it must start no term.
// It need not have reached the caller's position, since no event changes what a lease covers.
func (l *leader) mayRenewAtOnce(ctx context.Context, header *pb.Header) bool {
	return header.GetLeases().GetTermless() && l.group.Leading() == nil && l.position.Load() >= max(header.Session, 1) &&
		l.machine.checkEra(wire.Renew.ID, header) == nil && l.guardSession(ctx, &pb.Header{Session: header.Session, Pass: header.Pass}) == nil
}

// renewUnconfirmed reports false if it would have had to wait, and may not.
func (l *leader) renewUnconfirmed(ctx context.Context, header *pb.Header, reply *pb.RenewAtOnceReply) bool {
	renew := func(pebble.Reader) {
		if leases := l.beginGrants(header, realm.Live).answer.Finish(); leases != nil && l.ctx.Err() == nil {
			renewal := &pb.RenewAtOnceReply_Renewal{Shard: uint32(l.machine.id), Position: l.machine.totals.Position, Leases: leases}
			reply.Renewals = append(reply.Renewals, renewal)
		}
	}
	if !wire.MayWait(ctx) {
		return l.group.TryView(renew)
	}
	l.group.View(renew)
	return true
}
