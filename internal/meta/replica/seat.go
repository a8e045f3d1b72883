package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Raft's voters are the seats of a crew, and never change. When the timeline gives
// a seat to another node, Raft sees a member that has restarted: on the same data
// (drain_target.go), or with an empty disk if that cannot be had.
// The former occupant may be alive, and unaware. What shuts it out is that polls
// carry the roster both ways, and that a member stores it before it answers:
//
//   - The new occupant has polled enough others to meet every majority that the
//     former one could be part of, and none of those hears that one any more.
//   - If one of them forgets, its own poll reaches another that knows.
//
// For the same reason a member that has polled knows of every group in which an
// earlier run of its own could have counted, and may start any later one at once.

// ErrReseated ends Run when the node has lost its seat, or been given one. The
// caller closes the host, and opens another.
var ErrReseated = errors.New("this node's seat has changed")

// Roster returns the newest roster that the node has stored. A node that is yet
// to join has an empty one.
func (h *Host) Roster() *pb.Cluster { return h.identity().Roster }

// Learn stores a roster if it is news, and acts on it.
func (h *Host) Learn(ctx context.Context, news *pb.Cluster) error {
	if roster.Supersedes(news, h.Roster()) && h.mayTake(news) {
		if err := roster.Level(news).Check(); err != nil {
			h.stop(err)
			return err
		}
		if err := h.disk.changeIdentity(func(id *pb.MetaIdentity) error {
			if mayBeOfAnotherHistory(id, news) {
				ring(h.otherHistory)
			} else if roster.Supersedes(news, id.Roster) {
				id.Roster = news
			}
			return nil
		}); err != nil {
			return err
		}
		h.announce(h.Roster().Id)
	}
	if followed, stored := h.reformed.Load(), h.Roster(); followed.Version == stored.Version && sameCrewSize(followed, stored) {
		return nil
	}
	failure, err := inLoop(ctx, h, h.reform)
	return errors.Join(err, failure)
}

// reform makes the links and the groups agree with the stored roster, or stops
// the host.
func (h *Host) reform() error {
	err := h.takeRoster(h.identity())
	if err != nil {
		h.stop(err)
	}
	return err
}

// seatOf is roster.Seat, but an heir is a spare until it has its copy.
func seatOf(id *pb.MetaIdentity) (crew *pb.Crew, place int) {
	if inheritance(id) != nil {
		return nil, 0
	}
	return roster.Seat(id.Roster, id.Address)
}

func (h *Host) takeRoster(id *pb.MetaIdentity) error {
	crew, place := seatOf(id)
	if inheritance(id) == nil && roster.Tenure(id.Roster, id.Address) != id.Tenure || member(place) != h.self || len(crew.GetSeats()) != h.seats {
		return ErrReseated
	}
	h.crew.Store(crew)
	for i, l := range h.links {
		if seat := crew.Seats[l.peer]; seat.Tenure != l.tenure {
			h.links[i] = &link{peer: l.peer, address: seat.Address, tenure: seat.Tenure}
			h.forgetPromises()
			h.forgetWhoIsAbreast()
		}
	}
	for _, group := range crew.GetGroups() {
		g := h.Group(realm.Shard(group))
		if g == nil {
			var err error
			if g, err = h.addGroup(realm.Shard(group)); err != nil {
				return fmt.Errorf("group %d: %w", group, err)
			}
		}
		g.preferred = member(roster.Preferred(id.Roster, crew, g.id))
	}
	h.draining = 0
	for m, address := range roster.Addresses(crew) {
		if slices.Contains(id.Roster.Draining, address) {
			h.draining |= member(m).bit()
		}
	}
	ring(h.succession)
	h.reformed.Store(id.Roster)
	return nil
}

// forgetWhoIsAbreast makes sure that what leaders report after a seat has moved covers all that its former occupant acknowledged.
func (h *Host) forgetWhoIsAbreast() {
	for _, g := range h.groups {
		if g.reign != nil {
			g.reign.abreast, g.reign.wasCurrent = 0, false
		}
	}
}

func (h *Host) addGroup(id realm.Shard) (*Group, error) {
	g, err := loadGroup(h, id)
	if err != nil {
		return nil, err
	}
	if h.started {
		if err := g.start(0); err != nil {
			return nil, err
		}
		g.recovering = false
	}
	if h.running {
		h.workers.Go(g.applyCommitted)
	}
	h.groups = append(h.groups, g)
	byID := maps.Clone(*h.byID.Load())
	byID[id] = g
	h.byID.Store(&byID)
	return g, nil
}

// Group returns a group, or nil if this node does not host it.
func (h *Host) Group(id realm.Shard) *Group { return (*h.byID.Load())[id] }

func (h *Host) address(m member) string { return h.crew.Load().Seats[m].Address }

// fellow returns the other member that has a tenure.
func (h *Host) fellow(tenure uint64) (m member, ok bool) {
	place := slices.IndexFunc(h.crew.Load().GetSeats(), func(seat *pb.Seat) bool { return seat.Tenure == tenure })
	return member(place), place >= 0 && member(place) != h.self
}
