package wire

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The round trip is the shortest time of a call in this period or the last. A period
	// has both so much time and so many calls, so that slow servers do not pass for a long link.
	roundTripPeriod = 30 * time.Second
	roundTripCalls  = 16
	// maxRoundTrip is about that of a satellite link.
	maxRoundTrip = 600 * time.Millisecond
	// distantAbove is longer than any round trip within a building.
	distantAbove = 10 * time.Millisecond
)

// roundTrip measures the way to the servers. The zero value is ready.
type roundTrip struct {
	estimate atomic.Int64

	mu       sync.Mutex
	began    time.Time
	calls    int
	shortest time.Duration
}

func (r *roundTrip) note(sent time.Time) {
	took := min(time.Since(sent), maxRoundTrip)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.began.IsZero() || int64(took) < r.estimate.Load() {
		r.estimate.Store(int64(took))
	}
	if r.calls == 0 {
		r.began, r.shortest = sent, took
	}
	r.calls, r.shortest = r.calls+1, min(r.shortest, took)
	if r.calls >= roundTripCalls && sent.Sub(r.began) >= roundTripPeriod {
		r.estimate.Store(int64(r.shortest))
		r.calls = 0
	}
}

// RoundTrip returns how long the node's quickest calls to servers have lately taken. Limits add multiples of it.
func (n *Node) RoundTrip() time.Duration { return time.Duration(n.roundTrip.estimate.Load()) }

// FirstCall returns the round trips of a call that needs a new connection: TCP's, TLS's, its own, and one to spare.
func (n *Node) FirstCall() time.Duration { return 4 * n.RoundTrip() }

// IsDistant reports whether the node is behind a long link. It should then do more work to wait for fewer round trips.
func (n *Node) IsDistant() bool { return n.RoundTrip() > distantAbove }
