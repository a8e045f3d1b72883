package shard

import (
	"context"
	"sync"
	"time"
)

// In a job launch thousands of clients read the same few directories. If they all ran at once, they would
// queue for the processors and for the lock of the shard's state, and every step of every save would wait
// behind all of them. So they wait in lines instead, where they cost nothing. A read that nobody else is
// making goes straight on.

const (
	// maxReaders is how many of one credential may read one directory or file at once.
	maxReaders = 2
	// crowdSize is how many must wait for one inode before their clients are told that a job is being launched.
	crowdSize = 256
	// An answer that crowdRate callers want within a second is such a sign too.
	crowdRate = 32
)

// crowds holds the readers of a shard that want the same inodes.
type crowds struct {
	byInode turns[uint64]
	// shared has one line, for the readers who have others waiting behind them. Each inode has only
	// a few places in it, so a small crowd does not wait for all of a large one.
	shared turns[struct{}]
}

// newCrowds keeps a spare turn at each inode, since those who have the others may be far back in the shared line.
func newCrowds() *crowds { return &crowds{byInode: turns[uint64]{width: maxReaders, spare: 1}} }

// enter waits for a reader's turn. The reader must wait for nothing else before it leaves.
func (c *crowds) enter(ctx context.Context, ino uint64) (leave func(), err error) {
	leaveInode, err := c.byInode.enter(ctx, ino)
	if err != nil || c.byInode.waiting(ino) == 0 {
		return leaveInode, err
	}
	leaveShared, err := c.shared.enter(ctx, struct{}{})
	if err != nil {
		leaveInode()
		return nil, err
	}
	return func() { leaveShared(); leaveInode() }, nil
}

// isLarge reports whether so many wait for an inode that a job is probably being launched.
func (c *crowds) isLarge(ino uint64) bool { return c.byInode.waiting(ino) >= crowdSize }

// popularity counts the callers who get one answer. The zero value is ready.
type popularity struct {
	mu      sync.Mutex
	since   time.Time // At most a second before the latest caller.
	callers int       // Since then.
	earlier int       // In the second before.
}

func (d *popularity) count() (crowded bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if age := time.Since(d.since); age >= 2*time.Second {
		d.since, d.callers, d.earlier = time.Now(), 0, 0
	} else if age >= time.Second {
		d.since, d.callers, d.earlier = time.Now(), 0, d.callers
	}
	d.callers++
	return max(d.callers, d.earlier) >= crowdRate
}
