package shard

import (
	"context"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// How a shard finds out that its whole crew has gone back. See wire.Includes.

// beginReign comes before a new leader's other commands.
func (l *leader) beginReign() error {
	return l.run(l.ctx, &pb.ShardCommand{What: &pb.ShardCommand_Reign{Reign: rand.Uint64() | 1}})
}

// crown applies that command. The last reign ended with the command before it.
func (u *update) crown(reign uint64) {
	kv.PutUint(u.state, u.keys.reigns.Uint(u.totals.Reign), u.point.Load().Index)
	u.totals.Reign = reign
}

// digest begins afresh with each reign, so that members agree however they came by their state.
func (u *update) digest(command *pb.ShardCommand, encoded []byte) {
	if command.GetReign() != 0 {
		u.totals.Digest = 0
	}
	u.totals.Digest = u.keys.digests.Add(u.state, u.totals.Digest, u.totals.Index, encoded)
}

func (m *Machine) publishPoint() {
	m.point.Store(&pb.LogPoint{Era: m.totals.Era, Reign: m.totals.Reign, Index: m.totals.Index, Digest: m.totals.Digest})
}

func (m *Machine) includes(state pebble.Reader, seen *pb.LogPoint) bool {
	return wire.Includes(m.point.Load(), seen,
		func(reign uint64) uint64 { return kv.GetUint(state, m.keys.reigns.Uint(reign)) },
		func(index, digest uint64) bool { return m.keys.digests.Differ(state, index, digest) })
}

func (l *leader) includes(seen *pb.LogPoint) (yes bool) {
	l.group.View(func(state pebble.Reader) { yes = l.machine.includes(state, seen) })
	return yes
}

// sealedPoint covers all that this node has applied. The caller must not change it.
func (l *leader) sealedPoint() *pb.LogPoint {
	now, sealed := l.machine.point.Load(), l.sealed.Load()
	if sealed.GetIndex() != now.Index {
		sealed = &pb.LogPoint{Era: now.Era, Reign: now.Reign, Index: now.Index, Digest: now.Digest, Seal: l.key().Seal(l.machine.id, now)}
		l.sealed.Store(sealed)
	}
	return sealed
}

// sign gives a reply its point, if it is of a kind from which a caller learns of inodes or versions.
func (l *leader) sign(reply any) {
	switch reply := reply.(type) {
	case *pb.LookupReply:
		reply.Point = l.sealedPoint()
	case *pb.StatReply:
		reply.Point = l.sealedPoint()
	case *pb.ListReply:
		reply.Point = l.sealedPoint()
	case *pb.SubtreeReply:
		reply.Point = l.sealedPoint()
	case *pb.EditionReply:
		reply.Point = l.sealedPoint()
	case *pb.AcquireReply:
		reply.Point = l.sealedPoint()
	case *pb.CommitReply:
		reply.Point = l.sealedPoint()
	case *pb.JudgeReply:
		reply.Point = l.sealedPoint()
	case *pb.NamedReply:
		reply.Point = l.sealedPoint()
	}
}

// checkWitness refuses a caller who has heard of commands that the shard has lost. A
// recovery stops the cluster, so the shard believes only what it has sealed itself.
func (l *leader) checkWitness(ctx context.Context, seen *pb.LogPoint) error {
	if seen == nil || l.includes(seen) {
		return nil
	}
	if !l.key().Sealed(l.machine.id, seen) {
		return wire.Malformed("shard %d has never told of that point of its log", l.machine.id)
	}
	return l.vouch(ctx, seen)
}

// vouch succeeds if the shard's log has a point, and otherwise marks the shard as lost. The
// machine has the last word, since a leader that has been deposed is merely behind.
func (l *leader) vouch(ctx context.Context, seen *pb.LogPoint) error {
	if l.includes(seen) {
		return nil
	}
	if err := l.run(ctx, &pb.ShardCommand{What: &pb.ShardCommand_Witness{Witness: seen}}); err != nil || l.includes(seen) {
		return err
	}
	l.log.Warn("this shard has lost commands that others have heard of, as when all its metas start on old disks", "index", seen.Index)
	return wire.Unavailable("shard %d has lost metadata", l.machine.id)
}
