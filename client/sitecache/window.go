package sitecache

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The site's heartbeats, lookups and commits share the link with the cache's fetches, and wait in
// the same queue. So while it fetches, the cache keeps timing a small call of its own. Its window,
// which is how many bytes may be on their way, grows until that call begins to wait, and then shrinks.
// Nobody has to tell it the link's speed, or how many caches share it.

const (
	minWindow   = 2 << 20
	firstWindow = 4 << 20
	maxWindow   = 256 << 20
	// A small call may wait for a quarter of the round trip, and queueSlack more.
	queueSlack = 15 * time.Millisecond
	probeGap   = 50 * time.Millisecond
)

func (c *Cache) setWindow(bytes int) {
	c.window.Store(int64(bytes))
	c.stores.LimitReads(bytes)
}

func (c *Cache) steerWindow() {
	for wire.Sleep(c.ctx, probeGap) == nil {
		if fetches := c.fetches.Load(); fetches > 0 {
			took, window := c.timeSmallCall(), int(c.window.Load())
			if c.disk.IsBehind() { // What the disk has no time to keep would have to cross the link again.
				window /= 2
			}
			c.setWindow(nextWindow(window, int(fetches)*realm.ObjectSize, c.router.Node.RoundTrip(), took))
		}
	}
}

func (c *Cache) timeSmallCall() time.Duration {
	ctx, cancel := context.WithTimeout(c.ctx, wire.LongPoll)
	defer cancel()
	began := time.Now()
	_, _ = wire.Leader.Call(ctx, c.router.Node, c.router.Leader(realm.Timeline), &pb.Header{}) // Any answer will do.
	return time.Since(began)
}

// nextWindow takes how many bytes want to be on their way, and how long a small call has just taken.
func nextWindow(window, wanted int, roundTrip, took time.Duration) int {
	if allowed := roundTrip*5/4 + queueSlack; took > allowed {
		window = int(float64(window) * max(allowed.Seconds()/took.Seconds(), 0.5))
	} else if wanted > window {
		window += window / 4
	}
	return min(max(window, minWindow), maxWindow)
}
