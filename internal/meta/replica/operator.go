package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Status is what the call of that name answers.
func (h *Host) Status(ctx context.Context, _ *pb.Empty) (*pb.MetaStatus, error) {
	nearlyFull := h.disk.nearlyFull()
	return inLoop(ctx, h, func() *pb.MetaStatus {
		id := h.identity()
		status := &pb.MetaStatus{Address: h.config.Self, Roster: id.Roster, Tenure: id.Tenure, Cluster: id.Roster.Id, Recovering: h.recovering() || id.Blank}
		status.Hung, status.NearlyFull, status.Empty, status.Clock = h.Hung(), nearlyFull, id.Cluster == 0, time.Now().Unix()
		if rot := h.rot.Load(); rot != nil {
			status.Rot = rot.Error()
		}
		if seat := inheritance(id); seat != nil {
			status.Recovering, status.Awaits = true, "the last of its seat's data from "+seat.Source+
				". If that is gone for good and the crew has stopped, start an empty meta node at its address"
		}
		for _, g := range h.groups {
			group := g.status()
			status.Groups = append(status.Groups, group)
			if g.recovering && status.Awaits == "" {
				status.Awaits = group.Awaits
			}
		}
		return status
	})
}

func (g *Group) status() *pb.MetaStatus_Group {
	h := g.host
	status := &pb.MetaStatus_Group{
		Group: uint32(g.id), Role: "candidate", Leader: g.leaderAddress(), Term: g.log.term,
		Applied: g.log.applied.index, Commit: g.log.applied.index, LogBytes: g.log.size(), Disagreement: g.disagreement(),
		ArchiveBytes: h.disk.archive.Bytes(g.id),
	}
	if g.raft != nil {
		status.Commit = g.raft.BasicStatus().GetCommit()
	}
	switch {
	case g.reign != nil:
		status.Role, status.Abreast = "leader", g.reign.abreast|h.self.bit()
	case g.recovering:
		status.Role = "recovering"
	case g.role == raft.StateFollower:
		status.Role = "follower"
	}
	switch {
	case g.recovering && status.Leader == "" && h.awaits != "":
		status.Awaits = h.awaits
	case g.recovering:
		status.Awaits = fmt.Sprintf("the log of group %d up to entry %d, which its leader will send", g.id, g.floor.index)
	case status.Leader == "" && h.ticks >= g.electedBy:
		status.Awaits = fmt.Sprintf("an election, which needs %d of the %d meta nodes up, recovered and connected",
			h.majority(), h.seats)
	}
	return status
}

func refusal(format string, args ...any) error {
	return wire.Denied(syscall.EINVAL, format, args...)
}

// forceRecovery begins an era in which the members that answer now recover from
// each other alone.
func (h *Host) forceRecovery(ctx context.Context, request *pb.ForceRecoveryRequest) (*pb.ForceRecoveryReply, error) {
	recovering, err := inLoop(ctx, h, h.recovering)
	if err != nil {
		return nil, err
	}
	if !recovering {
		return nil, refusal("%s has recovered already: ask a node that is waiting", h.config.Self)
	}
	p := h.pollOthers(ctx, 0)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case awaitsEra(p.own):
		return nil, refusal("%s has been restored from a backup, and awaits %s", h.config.Self, h.awaited(p))
	case h.awaited(p) == "":
		return nil, refusal("%s is recovering by itself", h.config.Self)
	case len(p.replies)+1 < h.majority():
		return nil, refusal("the crew needs %d meta nodes, and only %d answer: start empty ones at the lost addresses first",
			h.majority(), len(p.replies)+1)
	case p.cluster == 0, len(p.silent) > 0 && !h.findsEntries(ctx, p):
		return nil, refusal("none of the meta nodes that answer holds any data: start them all")
	}
	reply := &pb.ForceRecoveryReply{Warning: "Changes that none of the kept nodes holds are lost for good, even confirmed ones. " +
		"The cluster then begins a new era: every client loses its session, and the stores delete nothing until 'realmfs accept-recovery'."}
	for m, address := range roster.Addresses(h.crew.Load()) {
		if p.heard&member(m).bit() != 0 {
			reply.Kept = append(reply.Kept, address)
		} else {
			reply.Abandoned = append(reply.Abandoned, address)
		}
	}
	if !request.AcceptDataLoss {
		return reply, nil
	}
	offers := h.pollOthers(ctx, p.heard)
	if offers.heard != p.heard || offers.cluster != p.cluster {
		return nil, refusal("nothing was forced, since not all of %v answered a second time: ask again", reply.Kept)
	}
	h.log.Warn("an operator has forced recovery", "kept", reply.Kept, "abandoned", reply.Abandoned)
	return reply, h.beginEra(offers)
}

// findsEntries reports whether this member or any that replied has a log. Having the cluster's id does
// not show that: a stand-in gets it when it is forced, or joins, before it has any data.
func (h *Host) findsEntries(ctx context.Context, p *poll) bool {
	own, _ := inLoop(ctx, h, func() bool { // After a failure, nothing is forced.
		return slices.ContainsFunc(h.groups, func(g *Group) bool { return g.log.last().index > 0 })
	})
	return own || slices.ContainsFunc(p.replies, func(reply *pb.PollReply) bool {
		return slices.ContainsFunc(reply.Groups, func(g *pb.PollReply_Group) bool { return g.LastIndex > 0 })
	})
}

// beginEra stores an era of the disks that a poll was offered, and of this one.
func (h *Host) beginEra(p *poll) error {
	return h.disk.changeIdentity(func(id *pb.MetaIdentity) error {
		number, runs := id.Era.GetNumber(), []uint64{h.run}
		for _, other := range p.replies {
			number, runs = max(number, other.Identity.Era.GetNumber()), append(runs, other.Identity.OfferedBy)
			id.FirstFormat = cmp.Or(id.FirstFormat, other.Identity.FirstFormat)
			if id.Cluster == 0 {
				takeHistory(id, other.Identity)
			}
		}
		slices.Sort(runs)
		id.OfferedBy = h.run
		id.Era = &pb.Era{Number: max(number+1, uint64(max(time.Now().UnixMicro(), 0))), Previous: number, Kept: p.heard, Runs: runs}
		if id.Cluster == 0 {
			id.Cluster, id.Roster.Id = p.cluster, p.cluster
		}
		h.trusted.Store(p.heard)
		return nil
	})
}

// standIn has an empty member that offered its disk to an era join that era's cluster. It could not
// join by its own poll, which finds too few members that have their data.
func (h *Host) standIn(forced *pb.MetaIdentity) error {
	return h.disk.changeIdentity(func(id *pb.MetaIdentity) error {
		if id.Cluster == 0 && forced.Cluster != 0 && slices.Contains(forced.Era.Runs, id.OfferedBy) {
			id.Cluster, id.Roster.Id, id.Era, id.FirstFormat = forced.Cluster, forced.Cluster, forced.Era, forced.FirstFormat
			takeHistory(id, forced)
		}
		return nil
	})
}

func sameEra(a, b *pb.Era) bool {
	return a.GetNumber() == b.GetNumber() && a.GetKept() == b.GetKept() && slices.Equal(a.GetRuns(), b.GetRuns())
}

var errLeftOut = wire.Unavailable("a forced recovery has left this node out")

// meetEra returns nil if a fellow member's era is this member's, or now is. Only the very disks
// that answered the forcing poll enter an era. Any other, also one of a seat that was kept,
// may have applied what the era has since replaced, and gets errLeftOut.
func (h *Host) meetEra(era *pb.Era) error {
	if sameEra(era, h.identity().Era) {
		return nil
	}
	return h.disk.changeIdentity(func(id *pb.MetaIdentity) error {
		switch own := id.Era.GetNumber(); {
		case sameEra(era, id.Era):
		case era.GetNumber() <= own:
			return wire.Unavailable("a forced recovery has left that node out")
		case slices.Contains(era.Runs, id.OfferedBy) && (era.Previous == own || era.Previous == id.Era.GetPrevious()):
			// In the second case two members were forced at once.
			id.Era = era
		default:
			ring(h.newEra)
			return errLeftOut
		}
		return nil
	})
}

// watchEras has a member that seems to be left out ask the others. It gives up its data
// only on their answer, since a message may be the last of an era whose disks are gone.
func (h *Host) watchEras() {
	for {
		if _, err := wait(h.life, h, h.newEra); err != nil {
			return
		}
		h.pollOthers(h.life, 0)
		_ = wire.Sleep(h.life, pollPause)
	}
}
