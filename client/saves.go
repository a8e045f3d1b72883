package client

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/wire/latency"
)

// A snapshot knows that a file is unfinished by its lease. But a handle gives that up
// as soon as it seems to be done, to spare a plain save a commit, and the kernel does
// not say which close is the last. So one that then stays open takes it back.
const (
	// It waits for reclaimFactor times as long as its commit took, so that on a busy
	// machine a plain save still has time to close.
	reclaimFactor = 4
	minReclaim    = 10 * time.Millisecond
	maxReclaim    = 250 * time.Millisecond
)

func (f *File) reclaimLater(took time.Duration) {
	if f.closed {
		return
	}
	c, delay := f.client, min(max(reclaimFactor*took, minReclaim), maxReclaim)
	if timer := c.lingering[f]; timer != nil {
		timer.Reset(delay)
		return
	}
	c.lingering[f] = time.AfterFunc(delay, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		f.reclaim()
	})
}

func (f *File) reclaim() {
	c := f.client
	switch l := f.inode.lease; {
	case f.closed || f.lost != nil || c.closed || c.session.ended:
	case l.state == unleased:
		c.requestLease(c.session, f.inode)
	case l.state == releasing:
		f.reclaimLater(maxReclaim)
	}
}

// reclaimAll lets a snapshot that this client is about to take see its open files. It
// does not wait for long, since a lease may be with a client that is paused.
func (c *Client) reclaimAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxReclaim)
	defer cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	var asked []*inode
	for f, timer := range c.lingering {
		if timer.Stop() {
			f.reclaim()
		}
		asked = append(asked, f.inode)
	}
	for _, n := range asked {
		for n.lease.state == acquiring {
			if c.await(ctx, n.changed.next()) != nil {
				return
			}
		}
	}
}

// endSave notes, for the next heartbeat, how long a handle that wrote has waited.
func (f *File) endSave() {
	c := f.client
	if timer := c.lingering[f]; timer != nil {
		timer.Stop()
		delete(c.lingering, f)
	}
	if f.flushed > 0 && len(c.saves) < latency.MaxPerReport {
		c.saves = append(c.saves, latency.Encode(f.waited))
	}
}
