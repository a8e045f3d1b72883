package client

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// Whoever waits for the log waits for all that was written before (P2), so a save pays for
// the bytes that a stream on the same client has yet to stage. The log's window bounds the time
// that those take. But a save waits three times, at its create, its close and its rename. So a
// stream that has held somebody up also rests, and the rest of the save falls into that gap.
const (
	// streamBytes is how much a handle must have written, without confirming any, to be a
	// stream. Up to there it has at most two objects to stage, whatever the window is.
	streamBytes = 2 * realm.ObjectSize
	// A stream rests for restFactor times as long as it has waited for its staging.
	// maxRest keeps an outage from being paid for again.
	restFactor = 2
	maxRest    = 2 * time.Second
)

// waiter describes a caller who waits for the log.
type waiter struct {
	file    realm.Ino // The one that it acts on, or 0. That file's writes do not hold it up.
	streams bool      // It confirms a stream, and streams do not yield to each other.
}

// yieldLocked holds back a stream's write() while others use the log. It gives up Client.mu meanwhile.
func (f *File) yieldLocked(ctx context.Context, bytes int) error {
	c, began := f.client, time.Now()
	f.unconfirmed += int64(bytes)
	// The others may be waiting for the end of this very write(), so only its first piece yields.
	if f.unconfirmed <= streamBytes || c.session.log.InSplitWrite(f) || !c.session.log.Crowded(f.inode) {
		return nil
	}
	for c.session.log.Crowded(f.inode) {
		if err := c.await(ctx, c.changed.next()); err != nil {
			return err
		}
	}
	if !c.session.log.HeldUpSince(began) {
		return nil
	}
	rest := min(restFactor*time.Since(began), maxRest)
	c.session.log.NoteRest(rest)
	c.mu.Unlock()
	defer c.mu.Lock()
	_ = wire.Sleep(ctx, rest)
	return interrupted(ctx)
}
