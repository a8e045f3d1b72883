package client

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/latency"
)

// reclaimAfter is how long a handle may stay open without the lease that it gave up
// because it seemed to be done. A plain save has closed by then, and pays nothing.
const reclaimAfter = 250 * time.Millisecond

// reclaimLater takes the lease back if the handle stays open, since it is by the
// lease that a snapshot knows the file to be unfinished.
func (f *File) reclaimLater() {
	if f.closed {
		return
	}
	if f.reclaim != nil {
		f.reclaim.Reset(reclaimAfter)
		return
	}
	c, n := f.client, f.inode
	f.reclaim = time.AfterFunc(reclaimAfter, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !f.closed && f.lost == nil && !c.closed && !c.session.ended && n.lease.state == unleased {
			c.requestLease(c.session, n)
		}
	})
}

// endSave notes, for the next heartbeat, how long a handle that wrote has waited.
func (f *File) endSave() {
	if f.reclaim != nil {
		f.reclaim.Stop()
	}
	if c := f.client; f.flushed > 0 && len(c.saves) < latency.MaxPerReport {
		c.saves = append(c.saves, latency.Encode(f.waited))
	}
}
