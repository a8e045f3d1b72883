package client

import (
	"context"
	"errors"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// What follows the loss of a session (R14).
//
// Every handle that was open for writing fails for good. Another client may have
// rewritten its file since, and a late write would corrupt that (P5).
//
// If a handle has lost an accepted write, the client is also stuck: it refuses all
// changes until that loss has been reported (P2). The report is an error from a write,
// a truncation or a Sync through that handle, or else the handle's Close. An error
// from Flush is no report, because the kernel flushes whenever any duplicate of a
// descriptor is closed, as every child process does without looking at the result.

// closeGrace is how long a change waits for the Close that may follow a Flush. The
// kernel sends that only after close(2) has returned, so a program that saw the
// error and tries again can get here first.
const closeGrace = time.Second

// failureLocked returns why the handle has failed for good, or nil.
func (f *File) failureLocked() error {
	switch {
	case f.lost != nil:
		return f.lost
	case f.fencedLocked():
		return errFenced
	case f.writable && f.opened < f.inode.overtaken:
		return errVoided
	}
	return nil
}

// fencedLocked reports whether the handle was open for writing when a session was lost.
func (f *File) fencedLocked() bool {
	return f.writable && f.sessionsLost != f.client.counters.SessionsLost
}

// Err returns the error that every change through the handle would get, if it has
// been closed or has failed for good.
func (f *File) Err() error {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	return f.checkLocked()
}

// reportLocked passes on an error that goes to the program that uses the handle.
func (f *File) reportLocked(err error) error {
	if errors.Is(err, errLost) {
		f.client.reportedLocked(f)
	}
	return err
}

// tellKernelLocked passes on the error of a Flush or a write-back. Either may come from
// the last close(2), or from something that the program knows nothing of.
func (f *File) tellKernelLocked(err error) error {
	if err != nil {
		f.toldKernel = time.Now()
	}
	return err
}

// refuseWriteBackLocked passes on the error of a write-back. The kernel takes the pages to be clean all
// the same, so the stores in them are lost. It tells only the first close of that, and we cannot know
// whose stores they were. So every handle that may have made them can confirm nothing any more.
func (f *File) refuseWriteBackLocked(err error) error {
	if err != nil {
		f.inode.lostStores, f.inode.lostStoresAt = err, f.client.stamp().tick
	}
	return f.tellKernelLocked(err)
}

// lostStoresLocked returns why stores through a mapping of this handle may have been lost, or nil.
func (f *File) lostStoresLocked() error {
	if f.mappable && f.openedAt < f.inode.lostStoresAt {
		return f.inode.lostStores
	}
	return nil
}

// reportedLocked notes that a handle's loss is no longer silent.
func (c *Client) reportedLocked(f *File) {
	if c.silent[f] {
		delete(c.silent, f)
		c.changed.raise()
		c.beatSoon()
	}
}

// stuckLocked reports whether changes are refused because of a loss.
func (c *Client) stuckLocked() bool { return len(c.silent) > 0 }

// refuseIfStuckLocked returns errLost if the client is stuck. If every handle that keeps it so
// may have just had its last close(2), it first waits for their Close, with Client.mu held.
func (c *Client) refuseIfStuckLocked(ctx context.Context) error {
	if !c.stuckLocked() {
		return nil
	}
	grace, cancel := context.WithTimeout(ctx, closeGrace)
	defer cancel()
	for c.stuckLocked() {
		for f := range c.silent {
			if time.Since(f.toldKernel) >= closeGrace {
				return errLost
			}
		}
		if c.await(grace, c.changed.next()) != nil && c.stuckLocked() {
			return errLost
		}
	}
	return nil
}

// mayBeFencedLocked reports whether the servers have not heard from the session for long
// enough to have fenced it, as far as the client knows.
func (c *Client) mayBeFencedLocked() bool {
	return !c.session.ended && c.barred == nil && time.Since(c.session.aliveAt) >= wire.FenceAfter
}

// sawAliveLocked notes that a server has accepted a request of the session that was sent at some time.
func (c *Client) sawAliveLocked(s *session, sent time.Time) {
	if c.mayBeFencedLocked() {
		c.changed.raise()
	}
	if sent.After(s.aliveAt) {
		s.aliveAt = sent
	}
}

// awaitVerdictLocked waits until the client knows whether a long
// silence has cost it the session.
func (c *Client) awaitVerdictLocked(ctx context.Context) error {
	for c.mayBeFencedLocked() {
		c.beatSoon()
		if err := c.await(ctx, c.changed.next()); err != nil {
			return err
		}
	}
	return nil
}
