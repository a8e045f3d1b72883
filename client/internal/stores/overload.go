package stores

import (
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A write that is stuck moves to another group. That helps if its own group has failed. If all the stores
// are overloaded, it only adds to their work: the bytes are sent again, and among hundreds of stores each move
// costs three new connections. Thousands of clients that did so kept the stores busy with handshakes for good.
//
// So a client whose writes get stuck in several groups assumes an overload. It then waits longer for each
// write, keeps to the groups that it has been using, and tries another only now and then.
// Its writes may all be in one group (spread.go). So the first to get stuck there moves alone, as a scout, and the others
// follow when that has ended.
// journal/fixed/bug-overloaded-stores-never-recover.md has the measurements.

const (
	// Writes that get stuck in overloadGroups groups, with less than overloadMemory between them, mean an overload.
	overloadGroups = 3
	overloadMemory = 30 * time.Second
	// overloadPatience is how long a write then waits at least.
	overloadPatience = 8 * time.Second
	// The time between new groups begins at firstNewGroupGap, and doubles up to maxNewGroupGap.
	firstNewGroupGap = time.Second
	maxNewGroupGap   = 20 * time.Second
	// A write waits for a scout until it has had scoutPatience times its patience, which lets the scout get stuck twice.
	scoutPatience = 8
	scoutPoll     = 5 * time.Millisecond
	// maxUsedGroups bounds the groups that are remembered as used.
	maxUsedGroups = 2 * favourites
)

// strain is what a client has seen of overload. Pool.mu guards it.
type strain struct {
	stuck     map[uint32]bool // The groups in which writes have been stuck, up to overloadGroups.
	lastStuck time.Time
	scouts    map[uint32]*Write // By the group that each has left.

	used    []uint32 // The groups that have been chosen, the latest last.
	gap     time.Duration
	nextNew time.Time // During an overload, no other group is chosen before.
}

func (s *strain) noteStuck(group uint32, now time.Time) {
	if now.Sub(s.lastStuck) >= overloadMemory {
		s.stuck, s.gap = map[uint32]bool{}, firstNewGroupGap
	}
	s.lastStuck = now
	if len(s.stuck) < overloadGroups {
		s.stuck[group], s.nextNew = true, now.Add(s.gap)
	}
}

func (s *strain) isOverload(now time.Time) bool {
	return len(s.stuck) == overloadGroups && now.Sub(s.lastStuck) < overloadMemory
}

// noteStuck records that too few members of a group have answered in time. Among few stores a client has
// all its connections anyway, and two that are paused can hold up most groups.
func (p *Pool) noteStuck(group uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current.Load().manyStores() {
		p.strain.noteStuck(group, time.Now())
	}
}

// morePatience returns how much longer to wait for a write that has run out of patience.
func (p *Pool) morePatience(waited time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.strain.isOverload(time.Now()) {
		return 0
	}
	return overloadPatience - waited
}

// awaitsScout is for a write that has run out of patience. If it reports false, the write moves, perhaps as a scout.
func (s *sending) awaitsScout(patience time.Duration) bool {
	p, group := s.pool, s.request.Version.Group
	p.mu.Lock()
	defer p.mu.Unlock()
	switch scout := p.strain.scouts[group]; {
	case s.mayScout == nil || !p.current.Load().manyStores():
		return false
	case scout != nil:
		s.awaitedScout = true
		return time.Since(s.started) < scoutPatience*patience
	case !s.awaitedScout:
		p.strain.scouts[group] = s.mayScout
	}
	return false
}

// endScouting follows the last attempt at a write.
func (p *Pool) endScouting(w *Write) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.strain.scouts, func(_ uint32, scout *Write) bool { return scout == w })
}

// restrain returns the wanted group, unless that is a new one and it is too soon for that. It needs Pool.mu.
func (p *Pool) restrain(v *view, wanted *pb.Group, now time.Time) *pb.Group {
	s, chosen := &p.strain, wanted
	if s.isOverload(now) && !slices.Contains(s.used, wanted.Id) {
		if known := p.fittestUsed(v, now); known != nil && now.Before(s.nextNew) {
			chosen = known
		} else {
			s.gap = min(2*s.gap, maxNewGroupGap)
			s.nextNew = now.Add(s.gap)
		}
	}
	s.used = append(slices.DeleteFunc(s.used, func(id uint32) bool { return id == chosen.Id }), chosen.Id)
	s.used = s.used[max(len(s.used)-maxUsedGroups, 0):]
	return chosen
}

// fittestUsed prefers the group that has been left alone for longest. It returns nil if none has room.
func (p *Pool) fittestUsed(v *view, now time.Time) (fittest *pb.Group) {
	best := crammed
	for _, id := range p.strain.used {
		group := v.Group(id)
		if fit := p.fitness(v, group, now); fit > best {
			best, fittest = fit, group
		}
	}
	return fittest
}
