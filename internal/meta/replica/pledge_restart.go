package replica

import (
	"context"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// holdsPledge reports whether the only reply to a poll is from the keeper of a pledge that still holds. See pledge.go.
//
// The keeper must also still have its seat. Otherwise an earlier run may have started with
// the keeper's successor, and never heard of the pledge.
func (h *Host) holdsPledge(p *poll) bool {
	if len(p.replies) != 1 || p.replies[0].Pledge == nil || h.config.Arbiters == nil {
		return false
	}
	reply := p.replies[0]
	// An empty disk has no era, and so might have been forced without the keeper.
	if p.own.Cluster == 0 || reply.Pledge.Era != p.own.Era.GetNumber() || !sameEra(reply.Identity.Era, p.own.Era) {
		return false
	}
	return (reply.KnowsLatestRoster || h.timelineSeats(reply.Identity.Tenure)) && h.arbitersAgree(h.life, reply.Pledge)
}

// timelineSeats asks the timeline, if that is another crew's, whether a fellow member still has its seat.
func (h *Host) timelineSeats(tenure uint64) bool {
	if h.Group(realm.Timeline) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(h.life, pollTimeout)
	defer cancel()
	latest, err := h.config.Latest(ctx)
	if err != nil || h.Learn(ctx, latest) != nil {
		return false
	}
	_, seated := h.fellow(tenure)
	return seated
}

// withdrawPledges frees a run that has heard from everybody from the pledges of its earlier runs. It reports whether it has.
func (h *Host) withdrawPledges(p *poll) bool {
	for _, reply := range p.replies {
		if reply.Pledge != nil {
			if _, err := callBriefly(h.life, h, withdrawPledge, reply.Identity.Address, h.pledgeRequest()); err != nil {
				return false
			}
		}
	}
	return true
}

// inheritPledge binds a run that is about to start on its keeper's reply alone. It belongs to the loop.
func (h *Host) inheritPledge(p *poll) {
	reply := p.replies[0]
	for m := range h.others {
		if p.heard&m.bit() != 0 {
			b := h.bind(m, &pb.Seat{Address: reply.Identity.Address, Tenure: reply.Identity.Tenure}, reply.Pledge.Era)
			b.offer = h.pledgeRequest()
			b.offer.Pledge = reply.Pledge
		}
	}
}
