package replica

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// RosterMachine is a Machine that commits the roster: the timeline's.
type RosterMachine interface {
	// Roster needs a View.
	Roster() *pb.Cluster
	// ChangesRoster reports whether an entry of the log would. It needs no View.
	ChangesRoster(entry []byte) bool
}

// keptPledge is what a keeper knows of one peer's pledge. See pledge.go.
type keptPledge struct {
	pledge *pb.Pledge
	// token must come with the next pledge. It changes with each withdrawal, and when a new run of the
	// peer polls. So a pledge that arrives late, when its maker may no longer be bound, is refused.
	token uint64
}

// withLink returns what a function returns in the loop, given the link to the sender of a request.
func withLink[R any](ctx context.Context, h *Host, request *pb.PledgeRequest, f func(*link) (*R, error)) (*R, error) {
	if err := h.admit(request.Cluster, request.Era, request.Tenure); err != nil {
		return nil, err
	}
	type outcome struct {
		reply *R
		err   error
	}
	out, err := inLoop(ctx, h, func() (out outcome) {
		if from, ok := h.fellow(request.Tenure); ok {
			out.reply, out.err = f(h.linkTo(from))
		} else {
			out.err = refusal("the caller has lost its seat")
		}
		return out
	})
	return out.reply, cmp.Or(err, out.err)
}

func (h *Host) dropPledge(ctx context.Context, request *pb.PledgeRequest) (*pb.TokenReply, error) {
	return withLink(ctx, h, request, func(l *link) (*pb.TokenReply, error) {
		l.kept = keptPledge{token: nonce()}
		return &pb.TokenReply{Token: l.kept.token}, nil
	})
}

func (h *Host) dropAllPledges(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	return inLoop(ctx, h, func() *pb.Empty {
		for _, l := range h.links {
			l.kept = keptPledge{}
		}
		return &pb.Empty{}
	})
}

// takePledge succeeds again for the pledge that it keeps. It refuses one that it can never take.
func (h *Host) takePledge(ctx context.Context, request *pb.PledgeRequest) (*pb.Empty, error) {
	return withLink(ctx, h, request, func(l *link) (*pb.Empty, error) {
		switch {
		case l.kept.pledge != nil && proto.Equal(l.kept.pledge, request.Pledge):
		case request.Token == 0 || request.Token != l.kept.token:
			return nil, refusal("the pledge is out of date")
		case h.recovering() || h.Roster().Version < request.RosterVersion || !h.covers(request.Groups):
			return nil, wire.Unavailable("this node has yet to catch up with the caller")
		}
		l.kept.pledge = request.Pledge
		return &pb.Empty{}, nil
	})
}

// covers reports whether no group of another member has a later term or a newer log than this one's.
func (h *Host) covers(theirs []*pb.PollReply_Group) bool {
	for i, other := range theirs {
		if i >= len(h.groups) || h.groups[i].log.term < other.Term || h.groups[i].log.last().before(entryID{other.LastTerm, other.LastIndex}) {
			return false
		}
	}
	return true
}

// knowsLatestRoster reports whether the timeline's log here has no roster after a version, applied or not. While this
// member keeps a pledge, nothing is committed without it. So it then knows that its own seat has not been given away.
func (h *Host) knowsLatestRoster(ctx context.Context, version uint64) bool {
	g := h.Group(realm.Timeline)
	if g == nil {
		return false
	}
	machine, ok := g.machine.(RosterMachine)
	if !ok {
		return false
	}
	unapplied, err := inLoop(ctx, h, func() (entries []*raftpb.Entry) {
		if applied, last := g.log.applied.index, g.log.last().index; applied < last {
			entries, _ = g.log.Entries(applied+1, last+1, math.MaxUint64) // Only applied ones are ever cut off.
		}
		return entries
	})
	if err != nil || slices.ContainsFunc(unapplied, func(e *raftpb.Entry) bool { return machine.ChangesRoster(e.Data) }) {
		return false
	}
	var applied *pb.Cluster
	if !g.TryView(func(pebble.Reader) { applied = machine.Roster() }) {
		return false
	}
	return h.Learn(ctx, applied) == nil && applied.GetVersion() <= version
}
