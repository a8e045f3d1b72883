package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A member of a crew of three that starts must poll both others, since it may have committed with either and
// forgotten that (recovery.go). So that it can restart while one of them is away, it pledges beforehand to work only
// with the other, the pledge's keeper:
//
//  1. It binds itself: it takes no Raft message and answers no poll of anybody else.
//  2. It reads the tokens of three stores, its arbiters. A token is a number in a store's memory.
//  3. The keeper takes the pledge, in its memory, once its own logs have all that the member's have (pledge_keeper.go).
//
// The pledge holds while the keeper has it and every arbiter has the same token. Until then the keeper knows all that the member
// has promised anybody, so the member's next run needs only the keeper's answer, and is bound in turn (pledge_restart.go).
//
// A bound member frees itself by voiding the pledge, at the keeper or at any one arbiter. So it can work with a
// third member that returns, even if the keeper has died meanwhile. Nothing here is on a disk, or depends on a clock.

const (
	// absentTicks is how long a member is silent before the others pledge to each other.
	absentTicks = 20
	// checkPledgeEvery is how often a member looks whether it needs a pledge, and whether that still holds.
	checkPledgeEvery = time.Second
)

var (
	givePledge     = wire.Method[pb.PledgeRequest, pb.Empty]{ID: 2703, Who: wire.Servers}
	withdrawPledge = wire.Method[pb.PledgeRequest, pb.TokenReply]{ID: 2704, Who: wire.Servers}
)

// bond is the state of a member that works with only one other.
type bond struct {
	keeper *pb.Seat
	absent member
	era    uint64 // A forced recovery ends the bond, since the keeper honours no pledge of another era.

	// needed ends when somebody other than the keeper has been heard.
	needed  context.Context
	contest context.CancelFunc

	// offer has the only pledge of this member that may hold, or is nil. It belongs to tendPledges.
	offer *pb.PledgeRequest
}

// bind belongs to the loop.
func (h *Host) bind(keeper member, seat *pb.Seat, era uint64) *bond {
	const allPlaces = 0 + 1 + 2
	h.bond = &bond{keeper: seat, absent: allPlaces - h.self - keeper, era: era}
	h.bond.needed, h.bond.contest = context.WithCancel(h.life)
	ring(h.bound)
	return h.bond
}

// shuns reports whether this member must ignore another, which it has just heard from. It belongs to the loop.
func (h *Host) shuns(tenure uint64) bool {
	if h.bond == nil || tenure == h.bond.keeper.Tenure {
		return false
	}
	h.bond.contest()
	return true
}

// tendPledges binds this member while another is away, and frees it when that returns.
func (h *Host) tendPledges() {
	for {
		pause, cancel := context.WithTimeout(h.life, checkPledgeEvery)
		_, _ = wait(pause, h, h.bound)
		cancel()
		b, err := inLoop(h.life, h, func() *bond { return h.bond })
		if err != nil {
			return
		}
		if b == nil {
			h.bindIfOneIsAbsent()
			continue
		}
		h.keepPledged(b)
		for backoff := (wire.Backoff{}); !h.voidPledge(b); {
			if backoff.Wait(h.life) != nil {
				return
			}
		}
		b.contest()
		h.report(func() { h.bond = nil })
	}
}

func (h *Host) bindIfOneIsAbsent() {
	silent, _ := inLoop(h.life, h, func() []*link {
		if h.recovering() { // It may still lack what an earlier run has promised.
			return nil
		}
		return slices.DeleteFunc(slices.Clone(h.links), func(l *link) bool { return h.ticks-l.heard < absentTicks })
	})
	if len(silent) != 1 || h.answers(h.life, silent[0].peer) { // Two that lead nothing have nothing to say to each other.
		return
	}
	h.report(func() {
		for m := range h.others {
			if m != silent[0].peer && h.bond == nil {
				h.bind(m, h.crew.Load().Seats[m], h.identity().Era.GetNumber())
			}
		}
	})
}

func (h *Host) answers(ctx context.Context, m member) bool {
	_, err := callBriefly(ctx, h, Status, h.address(m), &pb.Empty{})
	return err == nil
}

func callBriefly[Q, R any](ctx context.Context, h *Host, method wire.Method[Q, R], address string, request *Q) (*R, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return method.Call(ctx, h.config.Node, address, request)
}

// keepPledged makes a new pledge whenever the last has ceased to hold, until the bond is no longer needed.
func (h *Host) keepPledged(b *bond) {
	for taken := false; b.needed.Err() == nil && b.era == h.identity().Era.GetNumber(); {
		var err error
		if b.offer != nil {
			_, err = callBriefly(b.needed, h, givePledge, b.keeper.Address, b.offer)
		}
		if b.offer == nil || wire.Is(err, pb.Failure_REFUSED) || err == nil && !h.arbitersAgree(b.needed, b.offer.Pledge) {
			taken, err = false, h.pledgeAnew(b)
		}
		if err == nil && !taken {
			taken = true
			h.log.Info("this node can now restart without the one that is away", "away", h.address(b.absent))
		}
		if wire.Sleep(b.needed, checkPledgeEvery) != nil || h.answers(b.needed, b.absent) {
			return
		}
	}
}

func (h *Host) pledgeAnew(b *bond) error {
	if recovering, err := inLoop(b.needed, h, h.recovering); recovering || err != nil {
		return wire.Unavailable("this node has yet to catch up")
	}
	lookup, cancel := context.WithTimeout(b.needed, pollTimeout)
	candidates := h.config.Arbiters(lookup, b.keeper.Address)
	cancel()
	offer := h.pledgeRequest()
	offer.Pledge = &pb.Pledge{Era: b.era, Arbiters: h.readTokens(b.needed, candidates[:min(wire.Arbiters, len(candidates))])}
	if len(offer.Pledge.Arbiters) < wire.Arbiters {
		return wire.Unavailable("too few arbiters answer")
	}
	ticket, err := callBriefly(b.needed, h, withdrawPledge, b.keeper.Address, h.pledgeRequest())
	if err != nil {
		return err
	}
	groups, err := inLoop(b.needed, h, h.describeGroups)
	if err != nil {
		return err
	}
	offer.Token, offer.Groups, offer.RosterVersion = ticket.Token, groups, h.Roster().Version
	b.offer = offer
	_, err = callBriefly(b.needed, h, givePledge, b.keeper.Address, offer)
	return err
}

func (h *Host) pledgeRequest() *pb.PledgeRequest {
	id := h.identity()
	return &pb.PledgeRequest{Cluster: id.Cluster, Era: id.Era, Tenure: id.Tenure}
}

// readTokens leaves out the arbiters that do not answer.
func (h *Host) readTokens(ctx context.Context, addresses []string) []*pb.Pledge_Arbiter {
	arbiters := make([]*pb.Pledge_Arbiter, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			if reply, err := callBriefly(ctx, h, wire.ReadToken, address, &pb.Empty{}); err == nil {
				arbiters[i] = &pb.Pledge_Arbiter{Address: address, Token: reply.Token}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(arbiters, func(a *pb.Pledge_Arbiter) bool { return a == nil })
}

// arbitersAgree reports whether each arbiter of a pledge answers with the token that it names.
func (h *Host) arbitersAgree(ctx context.Context, pledge *pb.Pledge) bool {
	var addresses []string
	for _, arbiter := range pledge.Arbiters {
		addresses = append(addresses, arbiter.Address)
	}
	return slices.EqualFunc(h.readTokens(ctx, addresses), pledge.Arbiters, func(a, b *pb.Pledge_Arbiter) bool { return a.Token == b.Token })
}

// voidPledge reports whether no pledge of this member holds any more.
func (h *Host) voidPledge(b *bond) bool {
	if b.offer == nil {
		return true
	}
	ctx, cancel := context.WithCancel(h.life)
	defer cancel()
	var void atomic.Bool
	note := func(_ any, err error) {
		if err == nil {
			void.Store(true)
			cancel()
		}
	}
	var calls sync.WaitGroup
	calls.Go(func() { note(callBriefly(ctx, h, withdrawPledge, b.keeper.Address, h.pledgeRequest())) })
	for _, arbiter := range b.offer.Pledge.Arbiters {
		calls.Go(func() { note(callBriefly(ctx, h, wire.VoidPledges, arbiter.Address, &pb.Empty{})) })
	}
	calls.Wait()
	return void.Load() || b.era != h.identity().Era.GetNumber()
}
