package stores

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A distant client shares a long link with its site. Beside that link a hop between stores is free, while a ping
// doubles a write's time and a new connection triples it. So it forwards nearly every write, pings no
// forwarder first, and keeps to few stores, which it dials ahead. journal/long-links.md has the figures.

const (
	distantForwardAbove = 4 << 10
	distantFavourites   = 4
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
