package replica

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/realmfs/realmfs/internal/meta/replica/archive"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// When the log no longer reaches a follower, the leader first tries to replay its archive
// (see truncation.go). It reads that outside the loop, and the follower gives the entries
// to Raft as an ordinary append, which checks that they fit its log. The follower takes
// them no faster than it applies them. So it is never handed a group whose state lags far
// behind its log, and the replay takes no more memory than a call.

// replayBytes is how much of the archive goes into one call.
const replayBytes = 256 << 10

// replay returns nil once the follower is within reach of the log. It fails with
// archive.ErrMissing if the follower needs the whole state.
func (g *Group) replay(ctx context.Context, r *reign, to member) error {
	h := g.host
	if h.config.archiveBytes == 0 {
		return archive.ErrMissing
	}
	committed, err := g.sendRun(ctx, r, to, archive.Run{}) // This only asks how far it is.
	if err != nil {
		return err
	}
	for first := committed; ; {
		base, err := inLoop(ctx, h, func() uint64 { return g.log.base })
		if err != nil {
			return err
		}
		if committed >= base {
			h.log.Info("replayed the archived log", "group", g.id, "to", h.address(to), "entries", committed-first)
			return nil
		}
		// The follower's log may reach further than it knows to be committed, so the
		// archive need not begin at that very entry.
		run, err := h.disk.archive.Read(g.id, committed, replayBytes)
		if err != nil {
			return err
		}
		if committed, err = g.sendRun(ctx, r, to, run); err != nil {
			return err
		}
		if committed <= run.After {
			return fmt.Errorf("%w: it goes on after entry %d, and the follower has only %d", archive.ErrMissing, run.After, committed)
		}
	}
}

// sendRun returns the follower's commit index afterwards.
func (g *Group) sendRun(ctx context.Context, r *reign, to member, run archive.Run) (committed uint64, err error) {
	h := g.host
	m := &pb.RaftMessage{
		Group: uint32(g.id), Type: int32(raftpb.MsgApp), Term: r.term,
		Index: run.After, LogTerm: run.AfterTerm, Commit: run.After + uint64(len(run.Entries)),
	}
	for _, e := range run.Entries {
		m.Entries = append(m.Entries, &pb.RaftMessage_Entry{Term: e.Term, Command: e.Command})
	}
	id := h.identity()
	reply, err := deliver(ctx, h, sendReplay, h.address(to), &pb.ReplayRequest{Cluster: id.Cluster, Era: id.Era, Tenure: id.Tenure, Append: m})
	if reply.GetEmpty() {
		return 0, fmt.Errorf("%w: the member is empty", archive.ErrMissing) // The state is the shorter way.
	}
	return reply.GetCommitted(), err
}

func (h *Host) receiveReplay(ctx context.Context, request *pb.ReplayRequest) (*pb.ReplayReply, error) {
	if err := h.admit(request.Cluster, request.Era, request.Tenure); err != nil {
		return nil, err
	}
	m := request.Append
	g := h.Group(realm.Shard(m.GetGroup()))
	if g == nil || raftpb.MessageType(m.GetType()) != raftpb.MsgApp || !wellFormed(m) {
		return nil, wire.Malformed("the replayed entries make no sense")
	}
	var before uint64
	reply := &pb.ReplayReply{}
	failure, err := inLoop(ctx, h, func() error {
		from, ok := h.fellow(request.Tenure)
		switch {
		case !ok || !h.started || m.Term != g.log.term || g.reign != nil || !sameEra(request.Era, h.identity().Era):
			return refusal("this node does not follow the sender in term %d", m.Term)
		case h.writer.overloaded():
			return g.busy()
		}
		before = g.raft.BasicStatus().GetCommit()
		if len(m.Entries) > 0 {
			g.receive(from, m)
		}
		reply.Committed, reply.Empty = g.raft.BasicStatus().GetCommit(), g.log.last().index == 0
		return nil
	})
	if err != nil {
		return nil, err
	} else if failure != nil {
		return nil, failure
	}
	// Waiting only for the entries of earlier calls keeps the applier busy meanwhile.
	return reply, g.awaitApplied(ctx, before)
}
