package save

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/wire"
)

// What follows the loss of a session (R14).
//
// Every handle that was open for writing fails for good. Another client may have
// rewritten its file since, and a late write would corrupt that (P5).
//
// The client is also stuck, and refuses all changes, for as long as a program could act on what it has lost:
//
//   - A handle that has lost an accepted write holds it up until a program has received an error
//     for that (P2). Write, Truncate, Sync and Close give their errors to a program. Flush, Release,
//     a write-back and a relayed write give theirs to the kernel, which often throws them away: at an
//     exit, at a dup2, after a short write. Whoever knows that one has arrived says so with Heard.
//     A handle that is released unheard holds the client up until an operator resets it.
//   - A handle that has lost a lock holds it up until the lock's owner lets go, by an unlock or a
//     close (P5). An error is not enough: the program would clean up in the belief that it has the lock.
//
// What only tasks have lost holds up nobody else (tasks.go).

// lateLoss is the loss of writes whose File.Close had been interrupted. No handle is left to report it, and a program that
// saves again may never ask, so it fails just one change. That may be another goroutine's, so it fails the next Sync in any case.
type lateLoss struct{ failsChange, failsSync bool }

// tellSync takes the outcome of a call that confirms the whole log, and returns what the program gets.
func (l *lateLoss) tellSync(err error) error {
	if l.failsSync {
		*l = lateLoss{}
		return errLost
	}
	return err
}

// Losses returns a count that rises whenever accepted writes are lost, or a file loses its session while it is open for writing.
// If it is the same before some writes and after a Sync that follows them, they are all confirmed, whichever errors their program ignored.
// It leaves out the losses whose Origin is known.
func (c *Committer) Losses() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.losses
}

// OnRolledBack names a function that is told of each file whose writes are lost to a rollback. Losses then leaves those out.
// It runs under the client's lock, so it must neither wait nor call the client.
func (c *Committer) OnRolledBack(tell func(file *Inode)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rolledBack = tell
}

func (c *Committer) noteRolledBackLocked(n *Inode, mapped bool) {
	if mapped {
		for _, mapper := range n.mappers {
			mapper.users.Fail()
		}
	}
	if c.rolledBack == nil {
		c.losses++
	} else {
		c.rolledBack(n)
	}
}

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
	return f.writable && f.sessionsLost != f.committer.counters.SessionsLost
}

// Err returns the error that every change through the handle would get, if it has
// been closed or has failed for good.
func (f *File) Err() error {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return f.checkLocked()
}

// reportLocked passes on an error that goes to the program that uses the handle.
func (f *File) reportLocked(err error) error {
	if conn.Errno(err) == syscall.EIO {
		f.heardLocked()
	}
	return err
}

// Heard says that a program has received the error with which the handle has failed.
func (f *File) Heard() {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	f.heardLocked()
}

// tellKernelLocked passes on an error that may be about to reach a program, as from
// the last close(2), or may come from something that the program knows nothing of.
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
		if conn.Errno(err) == syscall.ESTALE { // The shard gives this too, for a file that a rollback has removed.
			f.committer.noteRolledBackLocked(f.inode, true)
		} else {
			for _, mapper := range append([]*File{f}, f.inode.mappers...) {
				f.committer.chargeLocked(mapper.mappersLocked())
			}
		}
		f.inode.lostMappedWrites, f.inode.lostMappedWritesAt = err, f.committer.tree.Stamp().Tick
	}
	// What a fence has cost a mapping shows only now, since the kernel had kept the stores.
	// Any other such loss must reach a program too, before a later change is accepted (S22).
	if err != nil && conn.Errno(err) == syscall.EIO {
		f.noteWriteBackLocked()
		f.committer.holdUpForMappedWritesLocked(append([]*File{f}, f.inode.mappers...))
	}
	return f.tellKernelLocked(err)
}

// holdUpForMappedWritesLocked holds the loss of stores against the handles that may have made them.
func (c *Committer) holdUpForMappedWritesLocked(mappers []*File) {
	for _, f := range mappers {
		if c.chargeLocked(f.mappersLocked()) || f.heard {
			continue
		}
		if h := c.holdUpLocked(f); !h.stores {
			h.stores, h.storedAt = true, cmp.Or(f.writtenBackAt, c.tree.Stamp().Tick)
		}
	}
}

// noteWriteBackLocked comes before a write-back is logged. It gives each handle that may have made the
// stores the tick of the first write-back since it was opened, or since all of them were last confirmed.
func (f *File) noteWriteBackLocked() {
	first, now := !f.inode.hasMappedChanges(), f.committer.tree.Stamp().Tick
	f.inode.writtenBackAt = now
	for _, mapper := range f.inode.mappers {
		if first || mapper.writtenBackAt == 0 {
			mapper.writtenBackAt = now
		}
	}
}

// MappedBy names the process that may store through a mapping of this handle. The kernel writes a page
// back through any one handle, so each such process must hear of its loss, through any that it had by then.
// A process that is not known has the id 0, and must hear through this very handle.
func (f *File) MappedBy(process uint32) {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	if f.mappable {
		f.process, f.inode.mappers = process, append(f.inode.mappers, f)
	}
}

// lostMappedWritesLocked returns why stores that this handle would confirm may have been lost, or nil.
// A handle that cannot have made them hears of it too, unless it is only being closed and the error is no EIO.
func (f *File) lostMappedWritesLocked(isSync bool) error {
	if (f.mappable || isSync || conn.Errno(f.inode.lostMappedWrites) == syscall.EIO) && f.openedAt < f.inode.lostMappedWritesAt {
		return f.inode.lostMappedWrites
	}
	return nil
}

// mayBeFencedLocked reports whether the servers have not heard from the session for long
// enough to have fenced it, as far as the client knows.
func (c *Committer) mayBeFencedLocked() bool {
	return !c.session.ended && c.barred == nil && time.Since(c.session.aliveAt) >= wire.FenceAfter
}

// sawAliveLocked notes that a server has accepted a request of the session that was sent at some time.
func (s *Session) sawAliveLocked(sent time.Time) {
	if s.committer.mayBeFencedLocked() {
		s.committer.changed.Raise()
	}
	if sent.After(s.aliveAt) {
		s.aliveAt = sent
	}
}

// awaitVerdictLocked waits until the client knows whether a long
// silence has cost it the session.
func (c *Committer) awaitVerdictLocked(ctx context.Context) error {
	for c.mayBeFencedLocked() {
		c.BeatSoon()
		if err := c.await(ctx, c.changed.Next()); err != nil {
			return err
		}
	}
	return nil
}
