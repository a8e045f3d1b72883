package store

import (
	"container/list"
	"context"
	"sync"

	"github.com/realmfs/realmfs/internal/wire"
)

// turns bounds how many of something run at once for callers, and shares them out by credential.
// A credential holds no more than it leaves free, so half at most, and a turn that comes free goes to
// the one that holds fewest. Each credential's calls wait in order, and nobody is refused: a waiting
// call holds only what its caller's budget has paid for.
type turns struct {
	mu     sync.Mutex
	free   int
	asked  uint64               // How many calls have come.
	takers map[uint64]*claimant // By the credential's serial number. Each holds a turn, or waits for one.
}

// claimant is one credential at some turns.
type claimant struct {
	held    int
	waiting list.List // Of *claim.
}

// claim is one call that waits.
type claim struct {
	number  uint64
	granted chan struct{}
}

// newTurns takes the most that one credential may hold.
func newTurns(most int) *turns { return &turns{free: 2 * most, takers: map[uint64]*claimant{}} }

// take waits for a turn for the context's caller, who must give it back.
func (t *turns) take(ctx context.Context) (give func(), err error) {
	serial := wire.Caller(ctx).Serial
	t.mu.Lock()
	c := t.takers[serial]
	if c == nil {
		c = &claimant{}
		t.takers[serial] = c
	}
	t.asked++
	own := &claim{number: t.asked, granted: make(chan struct{})}
	place := c.waiting.PushBack(own)
	t.grant()
	t.mu.Unlock()

	give = func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		select {
		case <-own.granted:
			c.held, t.free = c.held-1, t.free+1
		default:
			c.waiting.Remove(place)
		}
		if c.held == 0 && c.waiting.Len() == 0 {
			delete(t.takers, serial)
		}
		t.grant()
	}
	select {
	case <-own.granted:
		return give, nil
	case <-ctx.Done():
		give()
		return nil, ctx.Err()
	}
}

// grant needs mu held.
func (t *turns) grant() {
	for t.free > 0 {
		var next *claimant
		for _, c := range t.takers {
			if c.waiting.Len() > 0 && c.held < t.free && (next == nil || c.goesBefore(next)) {
				next = c
			}
		}
		if next == nil {
			return
		}
		next.held, t.free = next.held+1, t.free-1
		close(next.first().granted)
		next.waiting.Remove(next.waiting.Front())
	}
}

func (c *claimant) first() *claim { return c.waiting.Front().Value.(*claim) }

func (c *claimant) goesBefore(other *claimant) bool {
	if c.held != other.held {
		return c.held < other.held
	}
	return c.first().number < other.first().number
}
