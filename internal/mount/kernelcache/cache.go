// Package kernelcache says what the kernel may use of the live tree without asking, on a mount with --kernel-cache,
// and takes that back in time. Nothing in it survives a crash.
//
// The kernel checks a directory's mode before it uses any name in it, and a file's size and mtime before each cached read.
// So while it keeps those attributes, callers pass unseen. All that it keeps is borrowed from a read lease (client.Loan):
//
//  1. Nothing is kept unless its loan has at least minLoan to run, which is far more than the kernel's timeout.
//  2. Attributes are kept only from the answer to a GETATTR, since a lookup's inode may not exist yet to be notified.
//     A notification takes them back before a recall goes on, and when their time is up, since a late caller starts the timeout late.
//  3. They are not kept if the mode or owner is new, since that notification also discards the answer. Nor are they if the mount
//     needs the next request: for a directory that the kernel has under a former parent, or a file whose pages or size are behind.
//  4. Of names, only those of directories are kept. No notification takes one back: that needs the directory's lock, and drops the mounts
//     below the name. A recall waits until the name has run out, counted from when its receivers are known to have it (names.go).
//     A node's first name is not kept, since the kernel may wait for memory before it starts that timeout.
//  5. After such a wait no name is kept for a while, so that a series of changes waits once.
//  6. A pause can make a name outlast its loan. Nothing is then looked up or changed in or below that directory unless the name is still true.
//     If it is not, that lasts for as long as the node does, since somebody may have made it a working directory.
//  7. A read-only handle of a leased file reads through the kernel's pages, under the rules of package pagecache.
//
// The mount's kernel_cache.go applies the rules to requests.
package kernelcache

import (
	"sync"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

const (
	attrTimeout = 100 * time.Millisecond
	// nameTimeout is short because a shard bans a holder that often takes over 100 ms to acknowledge a recall.
	nameTimeout = 50 * time.Millisecond
	minLoan     = 250 * time.Millisecond
	// tick is the period of the sweeps, and the longest one of the kernel's clock.
	tick = 10 * time.Millisecond
)

// Kernel is what a Cache needs of the kernel. Neither method waits for a request.
type Kernel interface {
	// ForgetAttr also discards the attributes in answers that are on their way.
	ForgetAttr(node uint64)
	// Progress returns a number that rises as a thread runs, and its state.
	Progress(thread uint32) (ticks uint64, state caller.State)
}

// Cache is the record of what the kernel keeps.
type Cache struct {
	kernel Kernel

	mu         sync.Mutex                      // It is held during a notification, so that no recall overtakes one.
	attrs      map[uint64]map[uint64]time.Time // When to take them back, by the loan's directory and the node's number.
	names      map[*Name]struct{}              // Those that may not have run out.
	receipts   map[uint32]*receipt             // By their threads.
	restsUntil time.Time
	isSweeping bool
}

// New returns the Cache of a kernel that keeps nothing.
func New(kernel Kernel) *Cache {
	return &Cache{kernel: kernel, attrs: map[uint64]map[uint64]time.Time{}, names: map[*Name]struct{}{}, receipts: map[uint32]*receipt{}}
}

// KeepAttr returns the timeout for a node's attributes, which may be 0.
func (c *Cache) KeepAttr(node uint64, loan client.Loan) time.Duration {
	if time.Until(loan.Until) < minLoan {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.attrs[loan.Dir] == nil {
		c.attrs[loan.Dir] = map[uint64]time.Time{}
	}
	c.attrs[loan.Dir][node] = time.Now().Add(attrTimeout)
	c.sweepSoonLocked()
	return attrTimeout
}

// Recall is for client.OnRecall.
func (c *Cache) Recall(dir uint64, place bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for node := range c.attrs[dir] {
		c.kernel.ForgetAttr(node)
	}
	delete(c.attrs, dir)
	if place {
		c.awaitNamesLocked(dir)
	}
}

func (c *Cache) sweepSoonLocked() {
	if !c.isSweeping && len(c.attrs)+len(c.names) > 0 {
		c.isSweeping = true
		time.AfterFunc(tick, c.sweep)
	}
}

func (c *Cache) sweep() {
	c.checkReceivers()
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for dir, nodes := range c.attrs {
		for node, due := range nodes {
			if now.After(due) {
				c.kernel.ForgetAttr(node)
				delete(nodes, node)
			}
		}
		if len(nodes) == 0 {
			delete(c.attrs, dir)
		}
	}
	c.sweepNamesLocked(now)
	c.isSweeping = false
	c.sweepSoonLocked()
}
