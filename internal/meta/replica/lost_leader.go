package replica

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
)

// doubtTicks is the least silence that an idle leader's slower heartbeats do not explain.
const doubtTicks = 3

// Raft's followers wait for a random time before they campaign, so that they do not split the vote.
// Here they all campaign as soon as they have lost the leader, and meetRival settles who goes on.
// A false alarm deposes nobody, since members that still hear the leader ignore a request for pre-votes.

// noteHangup is told that a peer's process has probably ended.
func (h *Host) noteHangup(address string) {
	h.report(func() {
		for _, l := range h.links {
			if l.address == address && h.started {
				l.goneUntil = h.ticks + 2
				h.replaceLeader(l.peer)
			}
		}
	})
}

// noteSilences runs at each tick. Raft's own timer makes the later attempts.
func (h *Host) noteSilences() {
	for _, l := range h.links {
		if h.ticks-l.heard == electionTicks*h.patience() {
			h.replaceLeader(l.peer)
		}
	}
	for _, g := range h.groups {
		l := h.linkTo(memberOf(g.leader.Load()))
		g.expectElection(l != nil && h.ticks-l.heard >= doubtTicks || g.leader.Load() == 0 && h.ticks < g.electedBy)
	}
}

func (g *Group) expectElection(expected bool) {
	switch pending := g.election.Load(); {
	case expected && pending == nil:
		g.election.Store(new(make(chan struct{})))
	case !expected && pending != nil:
		g.election.Store(nil)
		close(*pending)
	}
}

// LeadingSoon is Leading, but waits up to a tick if an election is about to end. Whoever
// searches for the leader then hears of it at once, and not at its next round of probes.
func (g *Group) LeadingSoon(ctx context.Context) error {
	if pending := g.election.Load(); pending != nil {
		select {
		case <-*pending:
		case <-time.After(tickEvery):
		case <-ctx.Done():
		}
	}
	return g.Leading()
}

// replaceLeader campaigns in the groups that a peer leads.
func (h *Host) replaceLeader(peer member) {
	for _, g := range h.groups {
		if g.drain(); g.leader.Load() == peer.raftID() {
			g.campaign()
			g.drain()
		}
	}
}

// meetRival reports whether this member goes on, in place of another that asks for pre-votes too. Each
// would otherwise encourage the other, and they would split the vote. The newer log goes first, and then
// the earlier seat. That holds only for a tick or two, since the one that goes first may be unable to win.
func (g *Group) meetRival(rival member, last entryID) (outranks bool) {
	if g.role != raft.StatePreCandidate || g.host.ticks > g.stood+1 || g.behind() {
		return false
	}
	outranks = last.before(g.log.last()) || last == g.log.last() && g.host.self < rival
	g.yields = g.yields || !outranks
	return outranks
}
