package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A write() keeps its file's lease between its pieces. If its source is a mapping, the next piece can need a fill, and so
// another lease. Clients can thus wait for each other in a ring. Each tells the shard which leases it awaits, directly or through
// their holders, and one that finds a lease of its own among those is in such a ring. No outage looks like that.
//
// Its fills then go on without the lease, but only while the write waits for that file. Their pages are
// dropped before the write gets its next answer, or the program could go on to write to them.

const (
	// askRingEvery takes the place of askRecallEvery while a write keeps a lease from another client.
	askRingEvery = 20 * time.Millisecond
	// ringPatience is how long a lease must have been awaited before an unseen write is taken to need the file.
	// Writes that only look like a ring have ended by then, and the shards have forgotten what their clients awaited.
	ringPatience = 1500 * time.Millisecond
	// sourcePause is how often a fill in a ring looks whether the write waits for it.
	sourcePause = 2 * time.Millisecond
	// sourceDropLimit ends the wait for a page that another thread has written to. Its write-back needs the lease.
	sourceDropLimit = time.Second
)

// keptFromOthers returns the files whose leases have been recalled, and stay for a write() that may continue.
func (s *session) keptFromOthers() (kept []*inode) {
	for _, file := range s.log.InMidWrite() {
		if n := file.(*inode); n.lease.recalled && !slices.Contains(kept, n) {
			kept = append(kept, n)
		}
	}
	return kept
}

// tellAwaitedLocked tells the shards of those files of a lease that a fill waits for. It gives up Client.mu.
func (c *Client) tellAwaitedLocked(s *session, awaited *inode) {
	awaits := slices.Compact(slices.Sorted(slices.Values(append([]uint64{awaited.node.Ino}, awaited.lease.holderAwaits...))))
	kept := s.keptFromOthers()
	c.mu.Unlock()
	defer c.mu.Lock()
	for _, n := range kept {
		c.askRecall(s.ctx, s, n.node, awaits[:min(len(awaits), wire.MaxAwaited)])
	}
}

// ringLocked reports whether a file's holder waits for a write of this client, and whether that waits for the file's pages.
func (c *Client) ringLocked(n *inode) (isRing, awaitsSource bool) {
	if n.lease.state != acquiring || len(n.lease.holderAwaits) == 0 {
		return false, false
	}
	for _, kept := range c.session.keptFromOthers() {
		if slices.Contains(n.lease.holderAwaits, kept.node.Ino) {
			isRing, awaitsSource = true, awaitsSource || c.session.log.AwaitsSource(kept, n, time.Since(n.lease.asked) >= ringPatience)
		}
	}
	return isRing, awaitsSource
}

// DropSources must precede the answer to each piece of a write(), if the client has OnReclaim.
func (c *Client) DropSources(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.sources) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sourceDropLimit)
	defer cancel()
	for n, fill := range maps.Clone(c.sources) {
		for n.lent.fills > 0 && c.await(ctx, n.changed.next()) == nil {
		}
		drop := c.dropPages
		c.mu.Unlock()
		drop(ctx, n.node)
		if c.mu.Lock(); c.sources[n] == fill {
			delete(c.sources, n)
		}
	}
}

// noteSourceLocked precedes a fill that goes on in a ring.
func (c *Client) noteSourceLocked(n *inode) {
	if c.sources == nil {
		c.sources = map[*inode]uint64{}
	}
	c.sources[n] = c.tree.Stamp().Tick
}
