package client

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// Whoever waits for the log waits for all that was written before, so a stream
// beside a save would be paid for by the save. Streams therefore give way.
const (
	// streamBytes is how much a handle writes without confirming any, to be a stream.
	streamBytes = 64 << 20
	// lull is how long nobody must have waited. It spans the gaps within a save.
	lull = 2 * time.Millisecond
	// maxGiveWay is the longest wait for each object, so that no stream starves.
	maxGiveWay = 10 * time.Millisecond
)

// Two saves whose writes interleave can only be committed together, and across shards that
// takes four times as long. So a file's first write lets a burst to another shard finish.
const (
	// burstGap is the longest silence within a burst.
	burstGap = 750 * time.Microsecond
	// maxBurst is about what a step across shards would cost.
	maxBurst = 3 * time.Millisecond
)

// waiters tracks the callers who wait for the log.
type waiters struct {
	count int
	left  time.Time // When the last one did.
	met   time.Time // When one last found another waiting.
}

func (w *waiters) enter() {
	if w.count++; w.count > 1 {
		w.met = time.Now()
	}
}

func (w *waiters) leave() { w.count, w.left = w.count-1, time.Now() }

func (w *waiters) about() bool { return w.count > 0 || time.Since(w.left) < lull }

// giveWay is called, with Client.mu held, before a handle writes so many bytes.
func (f *File) giveWay(ctx context.Context, bytes int) {
	c := f.client
	f.unconfirmed += int64(bytes)
	f.sinceGivingWay += int64(bytes)
	// Those who wait may be waiting for the end of this very write(), so only its first piece gives way.
	if f.unconfirmed <= streamBytes || f.sinceGivingWay < realm.ObjectSize || c.ties[f] != nil {
		return
	}
	f.sinceGivingWay %= realm.ObjectSize
	for start := time.Now(); c.waiters.about() && time.Since(start) < maxGiveWay && ctx.Err() == nil; {
		c.mu.Unlock()
		_ = wire.Sleep(ctx, lull/2)
		c.mu.Lock()
	}
}

// awaitTurn is called, with Client.mu held, before a handle writes.
func (f *File) awaitTurn(ctx context.Context, caller uint64) {
	c := f.client
	for start := time.Now(); c.wholeFiles < wholeStreak && c.ties[f] == nil && ctx.Err() == nil; {
		open := &c.session.open
		if len(open.changes) != 1 || open.changes[0].span.Shard == f.inode.node.shard() || open.caller == caller {
			return
		}
		left := min(burstGap-time.Since(open.latest), maxBurst-time.Since(open.began), maxBurst-time.Since(start))
		if left <= 0 {
			return
		}
		turn, cancel := context.WithTimeout(ctx, left)
		_ = c.await(turn, c.changed.next())
		cancel()
	}
}
