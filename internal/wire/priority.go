package wire

import (
	"context"
	"sync"
	"time"
)

// When a job starts, thousands of clients read as fast as the servers answer. A server cannot tell those reads
// from the few lookups with which a save begins, but each client can, and gives its calls priorities.
// A client that calls them all urgent gains nothing that its budget did not allow it. journal/the-crowd.md has the measurements.

// Priority says how a busy server should treat a call.
type Priority uint8

const (
	// Urgent calls are served at once. They are all but reads and probes, and those too of a client that has been saving.
	Urgent Priority = iota
	// Soon is for the first reads after a rest, which may begin a save or a job. They wait for an idle processor.
	Soon
	// Background is for the rest of a long run of reads, which also wait behind those.
	Background
)

const (
	// A client that has not read for restBetweenRuns has firstReads that are served soon. That is enough for a path.
	restBetweenRuns = 5 * time.Second
	firstReads      = 16
	// Each change earns readsPerChange urgent ones, up to maxUrgentReads.
	readsPerChange = 32
	maxUrgentReads = 256
	// After steadyChanges with no such rest between them, all reads are urgent until the next rest. Otherwise a
	// slow spell would use up a busy writer's credit, and its saves would stay too slow to earn more.
	steadyChanges = 16
)

// readCredit counts how many reads a client has left in each lane before they go in the background.
type readCredit struct {
	// hasTerms keeps renewals out of the background. There are then only a few a second, and a late one is of no use.
	hasTerms bool

	mu         sync.Mutex
	changes    int // Since the last rest.
	lastChange time.Time
	lanes      [Bulk + 1]struct {
		urgent, soon int
		lastRead     time.Time
	}
}

// ReadInBackground makes the node a client whose long runs of reads give way to others. It must precede any call.
// It is told whether the client's read leases have terms.
func (n *Node) ReadInBackground(hasTerms bool) { n.credit = &readCredit{hasTerms: hasTerms} }

// priorityOf counts a call. For nil, all are urgent.
func (c *readCredit) priorityOf(method uint16, lane Lane) Priority {
	if c == nil {
		return Urgent
	}
	switch method {
	case FindPin.ID: // Only the start of a task waits for this and the next.
		c.forfeit()
		return Background
	case HoldPins.ID, Input.ID:
		return Background
	case Renew.ID:
		if c.hasTerms {
			return min(c.spend(lane), Soon)
		}
		return c.spend(lane)
	case Lookup.ID, Stat.ID, List.ID, Subtree.ID, Edition.ID, Glance.ID, RenewAtOnce.ID, Read.ID, ReadBlob.ID:
		return c.spend(lane)
	case Leader.ID, AwaitLead.ID: // A crowd that finds its leaders slow must not make them slower for those who save.
		if !c.isSaving() {
			return Background
		}
	case Commit.ID, Acquire.ID, CreateSnapshot.ID:
		c.earn()
	}
	return Urgent
}

func (c *readCredit) spend(lane Lane) Priority {
	c.mu.Lock()
	defer c.mu.Unlock()
	left, now := &c.lanes[lane], time.Now()
	if now.Sub(left.lastRead) >= restBetweenRuns {
		left.soon = firstReads
	}
	switch left.lastRead = now; {
	case c.changes >= steadyChanges && now.Sub(c.lastChange) < restBetweenRuns:
		return Urgent
	case left.urgent > 0:
		left.urgent--
		return Urgent
	case left.soon > 0:
		left.soon--
		return Soon
	}
	return Background
}

// isSaving reports whether the client has lately changed something. For nil, as at a server, it is true.
func (c *readCredit) isSaving() bool {
	if c == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.lastChange) < restBetweenRuns
}

// forfeit follows the start of a task. The credit is from the last task's save, and every node of a farm has some.
func (c *readCredit) forfeit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.lanes {
		c.lanes[i].urgent, c.lanes[i].soon, c.lanes[i].lastRead = 0, 0, time.Now()
	}
}

func (c *readCredit) earn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.lastChange) >= restBetweenRuns {
		c.changes = 0
	}
	c.changes, c.lastChange = c.changes+1, time.Now()
	for i := range c.lanes {
		c.lanes[i].urgent = min(c.lanes[i].urgent+readsPerChange, maxUrgentReads)
	}
}

type priorityKey struct{}

// WithPriority returns a context for work that is done for a call, such as its handler.
func WithPriority(ctx context.Context, p Priority) context.Context {
	if p == Urgent {
		return ctx
	}
	return context.WithValue(ctx, priorityKey{}, p)
}

// PriorityOf returns Urgent unless WithPriority has said otherwise.
func PriorityOf(ctx context.Context) Priority {
	p, _ := ctx.Value(priorityKey{}).(Priority)
	return p
}

// IsStep reports whether a method is one of the small reads with which a client follows a path.
func IsStep(method uint16) bool {
	return method == Lookup.ID || method == Stat.ID || method == Renew.ID || method == RenewAtOnce.ID
}
