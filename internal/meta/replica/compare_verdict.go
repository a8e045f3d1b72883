package replica

import (
	"cmp"
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A replica that differs from others stores a pb.Disagreement in its group's span of the state. The
// record therefore goes wherever that state goes, by a restart, a drain or a transfer, and ends with it.
//
// An outvoted replica serves nobody, and sends its state to nobody. Its log is sound, so it still votes.
// It may even win an election, since others may need its log, but then only hands over. It does not
// refill itself: what went wrong would go wrong again, and the majority may be two copies of one mistake.
//
// One that differs while no majority agrees is undecided, and serves nobody either. But it keeps the lead,
// to compare until there is a majority or an operator's choice.

func disagreementKey(group realm.Shard) kv.Key { return kv.Key(appliedKey(group)).Byte('d') }

// loadState reads what is kept in memory: at the start, and after a state transfer.
func (g *Group) loadState() error {
	g.recorded.Store(kv.Get[pb.Disagreement](g.state, disagreementKey(g.id)))
	if err := g.machine.Load(g.state); err != nil {
		return err
	}
	g.dropCut() // This state may have changed since its backup began.
	return nil
}

// outvoted ends with a forced recovery, after which this may be the only state that is left.
func (g *Group) outvoted() bool {
	recorded := g.recorded.Load()
	return recorded.GetOutvoted() && recorded.Era == g.Forced()
}

// undecided also holds for a finding from before a forced recovery, until no replica that is left has contradicted this one.
func (g *Group) undecided() bool {
	recorded := g.recorded.Load()
	if recorded == nil {
		return false
	}
	if era := g.Forced(); recorded.Era != era {
		return g.unopposedIn.Load() != era
	}
	return !recorded.Outvoted
}

// disagreement returns nil if the replica is not known to differ from any other.
func (g *Group) disagreement() *pb.Disagreement {
	recorded := proto.CloneOf(g.recorded.Load())
	if recorded != nil {
		recorded.Outvoted, recorded.Undecided = g.outvoted(), g.undecided()
	}
	return recorded
}

// barred reports whether the replica's state must not be used, though its log may.
func (g *Group) barred() bool { return g.outvoted() || g.host.disk.holdsReader.Load() }

// resignWhereBarred ends the work of a leader, which then hands the group over. It comes with each tick.
func (h *Host) resignWhereBarred() {
	h.outvotedIn, h.undecidedIn = nil, nil
	for _, g := range h.groups {
		if g.undecided() {
			h.undecidedIn = append(h.undecidedIn, uint32(g.id))
		}
		if !g.barred() {
			continue
		}
		h.outvotedIn = append(h.outvotedIn, uint32(g.id))
		if g.reign != nil {
			g.reign.end()
		}
	}
}

// suspendWhileUndecided comes with each tick. A machine begins to lead only once in a term, so a leader
// that has been cleared calls an election. Raft has no call for that, but steps down on news of a later term.
func (g *Group) suspendWhileUndecided() {
	g.drain()
	switch r := g.reign; {
	case r == nil || r.ctx.Err() != nil:
	case g.undecided():
		r.suspend()
	case r.serving.Err() != nil:
		g.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(g.host.links[0].peer.raftID()), Term: new(r.term + 1)})
		g.drain()
	}
}

// takeVerdict returns once the verdict is durable.
func (h *Host) takeVerdict(ctx context.Context, verdict *pb.ComparisonVerdict) (*pb.Empty, error) {
	g := h.Group(realm.Shard(verdict.Group))
	if g == nil || !g.record(verdict) {
		return nil, errNoHash
	}
	if d := verdict.Disagreement; d != nil {
		h.log.Error("this replica's state differs from that of others; 'realmfs status' says what to do",
			"group", g.id, "others", d.Others, "index", d.Index, "outvoted", d.Outvoted)
	}
	// The flush goes on even if the caller gives up.
	flushed := make(chan error, 1)
	if err := h.post(h.life, func() { h.workers.Go(func() { flushed <- h.flush(h.life, g) }) }); err != nil {
		return nil, err
	}
	failure, err := wait(ctx, h, flushed)
	return &pb.Empty{}, cmp.Or(err, failure)
}

// record reports whether the verdict is about the present state. Nothing but a new state undoes being outvoted.
func (g *Group) record(verdict *pb.ComparisonVerdict) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch job := g.hashing.Load(); {
	case job == nil || job.id != verdict.Id || !g.stillHas(job.of) || g.outvoted():
		return false
	case verdict.Disagreement == nil:
		kv.Delete(g.state, disagreementKey(g.id))
	default:
		kv.Put(g.state, disagreementKey(g.id), verdict.Disagreement)
	}
	g.recorded.Store(verdict.Disagreement)
	return true
}
