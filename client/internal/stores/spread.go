package stores

import (
	"math"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// New objects go round a few groups, the client's favourites. Among many stores each of those costs three connections,
// and a handshake costs as much as a MiB. So a client that has written little of late keeps to one group,
// and takes more as it writes more. journal/spreading-a-frame.md has the measurements.

const (
	// favourites is the most groups that get a client's new objects at a time. It keeps the
	// connections in a cluster from growing as clients times stores.
	favourites = 16
	// A client takes another favourite for each bytesPerFavourite that it has written. Those count half after halfLife,
	// which is less than a connection may stay idle.
	bytesPerFavourite = 8 << 20
	halfLife          = 30 * time.Second
	// A client moves on to other favourites once it has given each this share of a store's
	// capacity. Otherwise a few large writers would leave groups too large to even out.
	visitOneIn = 1024
	manyStores = placement.ManyStores
	// Among many stores, a client moves on to its next favourite only after so many
	// bytes, so that an occasional small save finds its connections still open.
	turnBytes   = realm.ObjectSize
	minTurnCost = turnBytes / 32
	// dialAheadEvery is well within the time after which an idle connection is closed.
	dialAheadEvery = 20 * time.Second
)

// spread is where a client's new objects have got to. Pool.mu guards it, and the zero value is ready.
type spread struct {
	first   int // The rank of the first favourite. It does not wrap around.
	visited int // The cost of what the present favourites have got.
	turn    int // The cost of all new objects so far.

	recent float64 // Bytes, as they counted at the time noted.
	noted  time.Time
}

func (s *spread) recentAt(now time.Time) float64 {
	return s.recent * math.Exp2(-float64(now.Sub(s.noted))/float64(halfLife))
}

// breadth returns how many favourites the client has while all is well. It needs mu held.
func (p *Pool) breadth(v *view, now time.Time) int {
	switch {
	case !v.manyStores():
		return favourites
	case p.isDistant():
		return distantFavourites
	}
	return min(1+int(p.spread.recentAt(now)/bytesPerFavourite), favourites)
}

// favouriteGroups returns the groups that get new objects now, which are all equally fit. It needs mu held.
func (p *Pool) favouriteGroups(v *view, now time.Time) (groups []*pb.Group, best fitness) {
	breadth := p.breadth(v, now)
	count := breadth
	if !p.isDistant() { // If no group is healthy, the beliefs say little, and more get a turn.
		count = favourites
	}
	groups = make([]*pb.Group, 0, count)
	for i := range v.ranked {
		group := v.ranked[(p.spread.first+i)%len(v.ranked)]
		fit := p.fitness(v, group, now)
		if fit > best {
			best, groups = fit, groups[:0]
		}
		if fit == best && len(groups) < count {
			groups = append(groups, group)
		}
		if best == healthy && len(groups) == breadth {
			break
		}
	}
	return groups, best
}

// nextTurn counts a new object, and returns a number that picks its group among the favourites. It needs mu held.
func (p *Pool) nextTurn(v *view, best fitness, bytes int, now time.Time) int {
	s, breadth := &p.spread, p.breadth(v, now)
	s.recent, s.noted = min(s.recentAt(now)+float64(max(bytes, minTurnCost)), 2*favourites*bytesPerFavourite), now
	cost := bytes
	if best < healthy || bytes >= v.visit {
		cost = turnBytes
	} else if v.visit < turnBytes { // On small stores a turn is shorter.
		cost = bytes * turnBytes / v.visit
	}
	cost = min(max(cost, minTurnCost), turnBytes)
	s.turn, s.visited = s.turn+cost, s.visited+cost
	if all := breadth * max(v.visit/turnBytes, 1) * turnBytes; s.visited >= all {
		s.first, s.visited = s.first+breadth, s.visited%all
	}
	return s.turn / turnBytes
}

// DialsAhead reports whether a write is likely to need a new connection, or to wait long for one.
func (p *Pool) DialsAhead() bool { return p.isDistant() || p.current.Load().manyStores() }

// DialAhead connects to the stores of the client's next writes. It does not wait.
func (p *Pool) DialAhead() {
	p.mu.Lock()
	defer p.mu.Unlock()
	v, now := p.current.Load(), time.Now()
	if now.Sub(p.dialled) < dialAheadEvery {
		return
	}
	p.dialled = now
	groups, best := p.favouriteGroups(v, now)
	if !p.isDistant() && (best < healthy || p.strain.isOverload(now)) {
		return
	} else if !p.isDistant() { // Most saves need no more.
		groups = groups[:1]
	}
	var members []uint32
	for _, group := range groups {
		members = append(members, group.Members...)
	}
	slices.Sort(members)
	for _, id := range slices.Compact(members) {
		if store := v.Store(id); store != nil {
			p.calls.Go(func() { p.ping(p.ctx, store, probeLimit) })
		}
	}
}
