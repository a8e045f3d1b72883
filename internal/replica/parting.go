package replica

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// In a crew of three, a member that starts needs both others, since it may have forgotten what
// it promised to either. One that is stopped on purpose can do better. Once it can promise no
// more, it tells one other member, the keeper, its final terms and the ends of its logs. That
// covers all that it has promised to anybody, so its next run needs only the keeper.
//
// No disk is trusted: the word lies in the keeper's memory, and the disk is checked against it. And it is of the last run that took part:
//
//   - A run leaves it with one keeper, so the next run cannot start without polling that one.
//   - The keeper gives it only to the first run that polls, however often that asks.
//   - It must echo the keeper's challenge, which any poll of a new run changes. So it cannot come late.

// parting is the word that a peer has left with this member.
type parting struct {
	groups []*pb.PollReply_Group
	era    *pb.Era
	run    uint64 // That has claimed it, or 0.
}

// part leaves word with the peer that was heard last. The loop and the workers have ended.
func (h *Host) part() {
	if h.seats != 3 || !h.started || h.syncRest() != nil {
		return
	}
	keeper := h.links[0]
	if h.links[1].heard > keeper.heard {
		keeper = h.links[1]
	}
	request := &pb.PollRequest{Asker: h.identity(), Run: h.run, Target: uint32(keeper.peer), Echo: keeper.challenge}
	for _, g := range h.groups {
		last := g.log.last()
		if g.behind() {
			last = g.floor
		}
		request.Parting = append(request.Parting, &pb.PollReply_Group{Term: g.log.term, LastTerm: last.term, LastIndex: last.index})
	}
	ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
	defer cancel()
	_, _ = sendPoll.Call(ctx, h.config.Node, keeper.address, request) // Without it, the next run needs both others.
}

func (h *Host) keepParting(request *pb.PollRequest) {
	from, ok := h.fellow(request.Asker.Tenure)
	if era := h.identity().Era; ok && request.Echo == h.challenge && sameEra(request.Asker.Era, era) {
		h.linkTo(from).parting = &parting{groups: request.Parting, era: era}
	}
}

// claimParting returns what was left for a run of a peer, if anything.
func (h *Host) claimParting(asker member, run uint64) []*pb.PollReply_Group {
	l := h.linkTo(asker)
	if p := l.parting; p != nil && (p.run == 0 || p.run == run) && sameEra(p.era, h.identity().Era) {
		p.run = run
		return p.groups
	}
	l.parting = nil
	return nil
}

// heedParting lets the last run's word stand in for the member that is silent, if this disk has all that it
// names. The keeper's log cannot make up for an old or empty one: the disk that is gone may have entered
// an era without the keeper, of which only the silent member can now tell.
func (h *Host) heedParting(ctx context.Context, p *poll) {
	if h.seats != 3 || p.own.Cluster == 0 || len(p.replies) != 1 || len(p.replies[0].Parting) == 0 {
		return
	}
	word := p.replies[0].Parting
	whole, _ := inLoop(ctx, h, func() bool { // After a failure it is not heeded.
		if len(word) > len(h.groups) || slices.ContainsFunc(word, absurd) {
			return false
		}
		for i, left := range word {
			if log := &h.groups[i].log; log.term < left.Term || log.last().before(endOf(left)) {
				return false
			}
		}
		return true
	})
	if whole {
		p.parting = word
	}
}
