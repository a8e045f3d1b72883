package metacache

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A kept lease makes the next change of another client wait for a recall, and for up to a term if this client
// is paused. A render node that saves a frame must not cost the others that. So a client keeps leases only
// during a run of changes, such as tar, rsync and rm -r make.
const (
	// A run is minRun changes under one lease, with less than maxRunGap between them. A save by rename makes two.
	minRun    = 8
	maxRunGap = 100 * time.Millisecond
)

// InRun reports whether this client has been making a run of changes, in any directory, within the last second.
func (c *Cache) InRun() bool { return time.Since(c.own.inRun) < ownChangeRecent }

// HasJustChanged reports whether this client's next change in a directory would continue a run there.
func (c *Cache) HasJustChanged(dir ID) bool {
	change := c.own.leases[wire.ContentsLease(dir.Ino)]
	return change != nil && time.Since(change.ended.At) < maxRunGap
}

// NoteCommit precedes a commit. One that many threads share counts as a run too, however far apart each one's changes are.
func (c *Cache) NoteCommit(steps int) {
	if steps >= minRun {
		c.own.inRun = time.Now()
	}
}

// countInRun precedes a change under a lease.
func (o *ownChanges) countInRun(change *ownChange) {
	if change.underWay > 0 {
		return
	}
	now := time.Now()
	if now.Sub(change.ended.At) >= maxRunGap {
		change.run = 0
	}
	if change.run++; change.run >= minRun {
		o.inRun = now
	}
}
