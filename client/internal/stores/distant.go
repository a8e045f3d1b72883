package stores

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A distant client shares a long link with its site. Beside that link a hop between stores is free, while a ping
// doubles a write's time and a new connection triples it. So it forwards nearly every write, pings no
// forwarder first, and keeps to few stores, which it dials ahead. journal/long-links.md has the figures.

const (
	distantForwardAbove = 4 << 10
	distantFavourites   = 4
	// dialAheadEvery is well within the time after which an idle connection is closed.
	dialAheadEvery = 20 * time.Second
)

func (p *Pool) isDistant() bool { return p.heedsLink && p.node.IsDistant() }

// sendsOnce reports whether a write is large enough for a forwarder.
func (p *Pool) sendsOnce(bytes int) bool {
	return bytes > p.forwardAbove || bytes > distantForwardAbove && p.isDistant()
}

// distantForwarder keeps small files on the same few connections, whose TCP windows have grown. A stream needs them all.
func (p *Pool) distantForwarder(candidates []*pb.Store, awaited bool) *pb.Store {
	if !awaited {
		return candidates[rand.IntN(len(candidates))]
	}
	return slices.MinFunc(candidates, func(a, b *pb.Store) int { return cmp.Compare(p.scatter(uint64(a.Id)), p.scatter(uint64(b.Id))) })
}

// DialAhead has a distant client connect to the stores of its next writes. It does not wait.
func (p *Pool) DialAhead() {
	if !p.isDistant() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	v, now := p.current.Load(), time.Now()
	if now.Sub(p.dialled) < dialAheadEvery {
		return
	}
	p.dialled = now
	groups, _ := p.favouriteGroups(v, now)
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
