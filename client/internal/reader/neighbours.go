package reader

import (
	"iter"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A program that reads small files one after another waits a round trip for each. So each read of a small
// file that is new here guesses that its neighbours come next. A guess costs nothing until one has come
// true. Each that does pays for fetching a few more, which bounds the waste whatever the program does.

const (
	// smallFile is the size up to which an object is always fetched whole, and may be fetched as a neighbour.
	smallFile = 128 << 10
	// fetchesPerHit is how many neighbours may be fetched for each that was read, and maxCredit how many of those can be saved up.
	fetchesPerHit = 8
	maxCredit     = 64
	// maxUnread bounds the fetched neighbours that are remembered as not yet read.
	maxUnread = 4096
)

// guesses follows how well neighbours predict the reads of small files. The zero value is ready.
type guesses struct {
	mu        sync.Mutex
	unread    map[VersionKey]bool // Neighbours that have been fetched.
	unfetched []VersionKey        // Those of the latest search for which there was no credit.
	credit    int
	rest      int // How many more hits need no search, because the latest left nothing unfetched.
}

// AddNeighbours has a read of a small file also fetch some of the files around it, which come nearest first.
func (r *Reader) AddNeighbours(plan *Plan, neighbours iter.Seq[*pb.Object]) {
	if len(plan.parts) != 1 || plan.parts[0].base == nil || plan.parts[0].base.Length > smallFile {
		return
	}
	g, own := &r.guesses, plan.parts[0].base
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.noteRead(KeyOf(own.Version), r.hasWhole(own)) {
		return
	}
	if g.unfetched = g.unfetched[:0]; g.unread == nil || len(g.unread) >= maxUnread {
		g.unread = map[VersionKey]bool{}
	}
	left, found := int64(r.maxAheadBytes()), 0
	for object := range neighbours {
		if object.Length > smallFile {
			continue
		}
		if left -= int64(object.Length); left < 0 {
			break
		}
		switch found++; {
		case r.hasWhole(object):
		case g.credit > 0:
			g.credit--
			g.unread[KeyOf(object.Version)], plan.neighbours = true, append(plan.neighbours, object)
		default:
			g.unfetched = append(g.unfetched, KeyOf(object.Version))
		}
	}
	if g.rest = 0; len(g.unfetched) == 0 {
		g.rest = found / 8
	}
}

// noteRead reports whether a read calls for a search for neighbours.
func (g *guesses) noteRead(version VersionKey, cached bool) bool {
	fetched := g.unread[version]
	if cached && !fetched {
		return false
	}
	delete(g.unread, version)
	if cached || slices.Contains(g.unfetched, version) {
		g.credit = min(g.credit+fetchesPerHit, maxCredit)
	}
	g.rest--
	return !cached || g.rest < 0
}
