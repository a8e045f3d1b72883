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

// failure returns why the handle has failed for good, or nil.
func (f *File) failure() error {
	switch {
	case f.lost != nil:
		return f.lost
	case f.fenced():
		return errFenced
	case f.writable && f.opened < f.inode.overtaken:
		return errVoided
	}
	return nil
}

// fenced reports whether the handle was open for writing when a session was lost.
func (f *File) fenced() bool { return f.writable && f.sessionsLost != f.client.counters.SessionsLost }

// Err returns the error that every change through the handle would get, if it has
// been closed or has failed for good.
func (f *File) Err() error {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	return f.check()
}

// report passes on an error that goes to the program that uses the handle.
func (f *File) report(err error) error {
	if errors.Is(err, errLost) {
		f.client.reported(f)
	}
	return err
}

// tellKernel passes on the error of a Flush or a write-back. Either may come from
// the last close(2), or from something that the program knows nothing of.
func (f *File) tellKernel(err error) error {
	if err != nil {
		f.toldKernel = time.Now()
	}
	return err
}

// refuseWriteBack passes on the error of a write-back. The kernel takes the pages to be clean all
// the same, so the stores in them are lost. It tells only the first close of that, and we cannot know
// whose stores they were. So every handle that may have made them can confirm nothing any more.
func (f *File) refuseWriteBack(err error) error {
	if err != nil {
		f.inode.lostStores, f.inode.lostStoresAt = err, f.client.stamp().tick
	}
	return f.tellKernel(err)
}

// lostStores returns why stores through a mapping of this handle may have been lost, or nil.
func (f *File) lostStores() error {
	if f.mappable && f.openedAt < f.inode.lostStoresAt {
		return f.inode.lostStores
	}
	return nil
}

// reported notes that a handle's loss is no longer silent.
func (c *Client) reported(f *File) {
	if c.silent[f] {
		delete(c.silent, f)
		c.changed.raise()
		c.beatSoon()
	}
}

// stuck reports whether changes are refused because of a loss.
func (c *Client) stuck() bool { return len(c.silent) > 0 }

// refuseIfStuck returns errLost if the client is stuck. If every handle that keeps it so
// may have just had its last close(2), it first waits for their Close, with Client.mu held.
func (c *Client) refuseIfStuck(ctx context.Context) error {
	if !c.stuck() {
		return nil
	}
	grace, cancel := context.WithTimeout(ctx, closeGrace)
	defer cancel()
	for c.stuck() {
		for f := range c.silent {
			if time.Since(f.toldKernel) >= closeGrace {
				return errLost
			}
		}
		if c.await(grace, c.changed.next()) != nil && c.stuck() {
			return errLost
		}
	}
	return nil
}

// mayBeFenced reports whether the servers have not heard from the session for long
// enough to have fenced it, as far as the client knows.
func (c *Client) mayBeFenced() bool {
	return !c.session.ended && c.barred == nil && time.Since(c.session.aliveAt) >= wire.FenceAfter
}

// sawAlive notes that a server has accepted a request of the session that was sent at some time.
func (c *Client) sawAlive(s *session, sent time.Time) {
	if c.mayBeFenced() {
		c.changed.raise()
	}
	if sent.After(s.aliveAt) {
		s.aliveAt = sent
	}
}

// awaitVerdict waits, with Client.mu held, until the client knows whether a long
// silence has cost it the session.
func (c *Client) awaitVerdict(ctx context.Context) error {
	for c.mayBeFenced() {
		c.beatSoon()
		if err := c.await(ctx, c.changed.next()); err != nil {
			return err
		}
	}
	return nil
}
