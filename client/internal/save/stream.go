package save

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/wire"
)

// Whoever waits for the log waits for all that was written before (P2), so a save pays for
// the bytes that a stream on the same client has yet to stage. A stream that is alone keeps
// a window of such bytes. Beside other work it yields: it stages one write() at a time, and
// it leaves the stores to the others for two thirds of the time, however slow they are.
const (
	// streamBytes is how much a handle must have written, without confirming any, to be
	// a stream. Frames are shorter, and must not be slowed down for each other.
	streamBytes = 64 << 20
	// Small writes count for so many times less. Renderers write so, and their frames reach 200 MB.
	smallWritesCount = 4
	// yieldFor is how long a stream goes on yielding after the last wait for the log.
	yieldFor = time.Second
	// A stream whose write has held somebody up rests for restFactor times as long as the
	// staging took. maxRest keeps an outage from being paid for again.
	restFactor = 2
	maxRest    = 2 * time.Second
)

// waiters tracks the callers who wait for the log.
type waiters struct {
	count int
	left  time.Time // When the last one did.
}

func (w *waiters) enter() { w.count++ }

func (w *waiters) leave() { w.count, w.left = w.count-1, time.Now() }

// since reports whether anybody has been waiting at some moment after the given one.
func (w *waiters) since(t time.Time) bool { return w.count > 0 || w.left.After(t) }

// yieldLocked holds back a stream's write() while others use the log. It gives up Committer.mu meanwhile.
func (f *File) yieldLocked(ctx context.Context, w *Write) error {
	c, began := f.committer, time.Now()
	if f.unconfirmed <= streamBytes {
		f.streamSince = began
	}
	if bytes := int64(len(w.Data)); bytes < smallWrite {
		f.unconfirmed += bytes / smallWritesCount
	} else {
		f.unconfirmed += bytes
	}
	if f.unconfirmed <= streamBytes || !c.waiters.since(f.streamSince) || !c.waiters.since(began.Add(-yieldFor)) {
		return nil
	}
	// The others may be waiting for the end of this very write(), so only its first piece yields.
	if c.session.log.FindEnd(f.inode) || !f.inode.changes.Staging() {
		return nil
	}
	for f.inode.changes.Staging() {
		if c.session.overdrawsLocked(w, 0) {
			return nil
		} else if err := c.await(ctx, c.changed.Next()); err != nil {
			return err
		}
	}
	if !c.waiters.since(began) {
		return nil
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	_ = wire.Sleep(ctx, min(restFactor*time.Since(began), maxRest))
	return conn.Interrupted(ctx)
}

// awaitTurnLocked holds back the beginning of a save while a small frame is being written (writelog/turn.go). It gives up Committer.mu meanwhile.
func (f *File) awaitTurnLocked(ctx context.Context, caller uint64, beginsSave bool) {
	c := f.committer
	for began := time.Now(); c.session.log.MustAwaitTurn(f.inode, caller, beginsSave && time.Since(began) < c.session.log.MaxTurnWait()); {
		if c.await(ctx, c.changed.Next()) != nil {
			c.session.log.LeaveLine(f.inode)
			return // Admission notices that too, if it has to wait.
		}
	}
}

// beginsSaveLocked reports whether the handle's next write starts a frame, or is likely to be followed by an fsync, which would wait for a turn anyway.
func (f *File) beginsSaveLocked() bool {
	return f.inode.Size() == 0 || f.flushed > 0 && f.flushed == f.writes
}

// truncateInTurn empties a file that a thread has opened through the kernel, and is about to write again.
func (f *File) truncateInTurn(ctx context.Context, by Caller, caller uint64) error {
	c, n := f.committer, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	// The lease takes a commit, during which another frame could take the turn. The truncation meets any error again.
	if (&admission{file: f, by: by, write: &Write{}}).await(ctx, toHoldLease) == nil {
		n.lease.waiters++
		f.awaitTurnLocked(ctx, caller, true)
		n.lease.waiters--
	}
	err := f.resizeLocked(ctx, by, 0, true)
	if err == nil {
		c.session.log.BeginTurn(n, f, caller)
	}
	return err
}
