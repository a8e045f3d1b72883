package placement

import (
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A group remembers each member that was replaced for being away, and which member stands in for it.
// If that store returns with its data, it gets its place back. It then copies only what it has
// missed, and the stores are as even as they were before it went.

// Displaced reports whether a store is to get its place in a group back, and should therefore keep its copies.
func Displaced(group *pb.Group, store uint32) bool {
	return slices.ContainsFunc(group.GetDisplaced(), func(d *pb.Group_Displaced) bool { return d.Store == store })
}

// giveBack settles the claims of displaced stores that have returned, or never will. It is not paced, and
// need not wait for anything, since the stand-in keeps its copies as a former member until the group is whole.
func (p *planner) giveBack() {
	for _, g := range p.all {
		for {
			i := slices.IndexFunc(g.Displaced, func(d *pb.Group_Displaced) bool {
				s := p.store(d.Store)
				return s.Draining || !s.Down && s.Status.GetIncarnation() == s.Incarnation
			})
			if i < 0 {
				break
			}
			if s := p.store(g.Displaced[i].Store); s.canReturnTo(g) && !p.domainTaken(g, s) {
				p.swap(g, p.yielder(g, s, g.Displaced[i].StandIn), s)
			} else {
				g.edit().Displaced = slices.Delete(slices.Clone(g.Displaced), i, i+1)
			}
		}
	}
}

// canReturnTo is false of a store on an empty disk, which evening out fills at its own pace.
func (s *store) canReturnTo(g *group) bool {
	return !s.leaving() && !s.Full && s.Status.GetStoredBytes() > 0 && s.coming+s.needs(g) <= s.freeBytes()
}

// domainTaken reports whether another column of the set has moved to a store's failure domain.
func (p *planner) domainTaken(g *group, s *store) bool {
	return g.set != nil && p.neighbours(s, g.beside(g.newest())) > 0
}

// yielder returns the member that makes way for a returning store. That is its stand-in,
// unless the group would then span fewer failure domains.
func (p *planner) yielder(g *group, s *store, standIn uint32) uint32 {
	rest := others(g.Group, standIn)
	if p.neighbours(s, rest) <= p.neighbours(p.store(standIn), rest) {
		return standIn
	}
	return rest[slices.IndexFunc(rest, func(id uint32) bool { return p.store(id).Domain == s.Domain })]
}

// displacedAfter returns a group's displaced stores once a newcomer has taken a member's place.
func displacedAfter(group *pb.Group, leaver, newcomer *store) (after []*pb.Group_Displaced) {
	restored := false // The place has gone back to an earlier holder, which voids the claims of later ones.
	for _, d := range group.Displaced {
		switch {
		case d.Store == newcomer.Id:
			restored = d.StandIn == leaver.Id
		case d.StandIn != leaver.Id:
			after = append(after, d)
		case !restored:
			after = append(after, &pb.Group_Displaced{Store: d.Store, StandIn: newcomer.Id})
		}
	}
	if leaver.Down && !leaver.Draining && !restored {
		after = append(after, &pb.Group_Displaced{Store: leaver.Id, StandIn: newcomer.Id})
	}
	return after
}
