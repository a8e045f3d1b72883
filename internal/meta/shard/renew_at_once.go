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
	for _, header := range request.Headers {
		part := &pb.RenewAtOnceReply_Part{}
		reply.Parts = append(reply.Parts, part)
		hosted, ok := d.shards.Load(realm.Shard(header.Shard))
		if !ok || header.Shard > realm.MaxShards {
			continue
		}
		s := hosted.(*Service)
		part.Allegiance = s.group.Allegiance()
		if l := s.leader.Load(); l != nil && l.term == part.Allegiance.GetTerm() && s.group.Leading() == nil {
			part.Renewal = l.renewUnconfirmed(ctx, header)
		}
	}
	return reply, nil
}

// renewUnconfirmed returns nil where a Renew would wait or fail. This leader may have been deposed, so it starts no term.
func (l *leader) renewUnconfirmed(ctx context.Context, header *pb.Header) (reply *pb.RenewReply) {
	m := l.machine
	if !header.Leases.GetTermless() || l.position.Load() < max(header.Position, header.Session, 1) ||
		m.checkEra(wire.Renew.ID, header) != nil || l.guardSession(ctx, header) != nil {
		return nil
	}
	l.group.View(func(state pebble.Reader) {
		if m.sessions[realm.Session(header.Session)] != nil && (header.Seen == nil || m.includes(state, header.Seen)) && l.ctx.Err() == nil {
			reply = &pb.RenewReply{Position: m.totals.Position, Leases: l.beginGrants(header, realm.Live).answer.Finish()}
		}
	})
	return reply
}
