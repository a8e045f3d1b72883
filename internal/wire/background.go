package wire

import (
	"context"
	"sync"
	"time"
)

// When a job starts, thousands of clients read as fast as the servers answer. A server cannot tell those reads
// from the few lookups with which a save begins, but each client can. So a client that keeps reading, and changes
// nothing, sends its reads in the background, and a server takes those only when it has nothing else to do.
// A client that marks none gains nothing that its budget did not allow it. journal/the-crowd.md has the measurements.

const (
	// A client that has not read for restBetweenRuns has firstReads urgent ones, which is enough for a path.
	restBetweenRuns = 5 * time.Second
	firstReads      = 12
	// Each change earns readsPerChange more, up to maxUrgentReads.
	readsPerChange = 32
	maxUrgentReads = 256
)

// readCredit counts how many urgent reads a client has left in each lane.
type readCredit struct {
	// hasTerms makes renewals urgent. There are then only a few a second, and a late one is of no use.
	hasTerms bool

	mu    sync.Mutex
	lanes [Bulk + 1]struct {
		left     int
		lastRead time.Time
	}
}

// ReadInBackground makes the node a client whose long runs of reads give way to others. It must precede any call.
// It is told whether the client's read leases have terms.
func (n *Node) ReadInBackground(hasTerms bool) { n.credit = &readCredit{hasTerms: hasTerms} }

// isBackground counts a call, and reports whether it should give way. For nil, none does.
func (c *readCredit) isBackground(method uint16, lane Lane) bool {
	if c == nil {
		return false
	}
	switch method {
	case FindPin.ID, HoldPins.ID: // Only the start of a task waits for these.
		return true
	case Renew.ID:
		return !c.hasTerms && !c.spend(lane)
	case Lookup.ID, Stat.ID, List.ID, Subtree.ID, RenewAtOnce.ID, Read.ID:
		return !c.spend(lane)
	case Commit.ID, Acquire.ID, CreateSnapshot.ID:
		c.earn()
	}
	return false
}

func (c *readCredit) spend(lane Lane) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, now := &c.lanes[lane], time.Now()
	if now.Sub(l.lastRead) >= restBetweenRuns {
		l.left = max(l.left, firstReads)
	}
	had := l.left > 0
	l.left, l.lastRead = max(l.left-1, 0), now
	if !had { // Whoever reads that much metadata is a job, and its data can wait too.
		c.lanes[Bulk].left, c.lanes[Bulk].lastRead = 0, now
	}
	return had
}

func (c *readCredit) earn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.lanes {
		c.lanes[i].left = min(c.lanes[i].left+readsPerChange, maxUrgentReads)
	}
}

type backgroundKey struct{}

// InBackground returns a context for work that is done for a background call, such as its handler.
func InBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// IsBackground reports whether a context comes from InBackground.
func IsBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

// IsStep reports whether a method is one of the small reads with which a client follows a path.
func IsStep(method uint16) bool {
	return method == Lookup.ID || method == Stat.ID || method == Renew.ID || method == RenewAtOnce.ID
}
