package save

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A program can write through a mapping at any time, and the client hears of it only later. So the file's
// shard must count the client as a writer beforehand. The client gets a mark on the file for that, as one
// does that has written a file and keeps it open (unfinished.go). Any number of clients can have one.

const (
	// flushPatience is how long a poll waits for write-backs before it fetches the shard's news again.
	// They may need a lease from a client whose own write-backs need one from us.
	flushPatience = 50 * time.Millisecond
	// longestFlush is the most that a snapshot waits for a flush.
	longestFlush = time.Minute
)

// BeginMapping must return before a program can write to the file through a mapping. The file then counts as being
// written until its last writer closes it: a flush asks this client, a rollback voids its handles, and no limit on
// open files holds up a write-back. It waits for no other writer, but does while that limit is reached. Only the first call asks the shard.
//
// A stuck client has no session, and must still be able to read. No rollback would know of its mapping, so the handles
// that could write through it fail for good, as if they had been open when the session was lost.
func (f *File) BeginMapping(ctx context.Context, by Caller) error {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return f.beginMappingLocked(ctx, by)
}

func (f *File) beginMappingLocked(ctx context.Context, by Caller) error {
	c, n := f.committer, f.inode
	if n.writers > 0 && n.lease.state == held {
		n.unfinished = true // The release will leave a mark.
	}
	if !n.needsMark() {
		return nil
	}
	if n.marking == nil {
		n.marking = new(error)
		c.conn.Go(func() { c.mark(n) }) // It outlives an interrupted caller, who could not tell if the mark was set.
	}
	failure := n.marking
	for n.marking == failure {
		if c.session.ended {
			if _, err := c.AdmitLocked(ctx, by); err != nil && ctx.Err() != nil {
				return conn.Interrupted(ctx)
			} else if err != nil && c.session.ended {
				c.fenceMappersLocked(n)
				return nil
			}
		} else if err := c.await(ctx, n.changed.Next()); err != nil {
			return err
		}
	}
	return *failure
}

// fenceMappersLocked makes the file's mappable handles count as those of the session that has been lost.
func (c *Committer) fenceMappersLocked(n *Inode) {
	for f := range c.writers {
		if f.inode == n && f.mappable {
			f.sessionsLost = c.counters.SessionsLost - 1
			n.writers, n.fenced = n.writers-1, n.fenced+1
			delete(c.writers, f)
		}
	}
}

// needsMark reports whether a handle could write the file without its shard's knowing.
func (n *Inode) needsMark() bool { return n.mayBeWritten() && !n.unfinished }

func (n *Inode) mayBeWritten() bool {
	return n.writers > 0 && n.Record().Voided != uint64(realm.Forever)
}

// standsByMark reports whether the shard must keep a mark that the file has, or is about to get.
func (n *Inode) standsByMark() bool { return n.unfinished || n.marking != nil || n.abandoning > 0 }

// mark asks until the shard has given a final answer. It takes Committer.mu.
func (c *Committer) mark(n *Inode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.tryMarkLocked(n)
	for backoff := (wire.Backoff{}); errors.Is(err, ErrAgain); err = c.tryMarkLocked(n) {
		c.mu.Unlock()
		_ = backoff.Wait(c.conn.Context()) // The next try finds the client closed.
		c.mu.Lock()
	}
	*n.marking, n.marking = err, nil
	c.track(n)
	n.changed.Raise()
}

// tryMarkLocked gives up Committer.mu while it asks.
func (c *Committer) tryMarkLocked(n *Inode) error {
	s, shard := c.session, n.id.Shard()
	switch {
	case c.closed:
		return conn.ErrClosed
	case !n.needsMark():
		return nil
	case s.ended, n.lease.state == releasing: // A release that has been sent already could take the mark away.
		return ErrAgain
	}
	header := s.Header(shard)
	header.Pin = c.tree.Stamp().Tick // By this the shard tells a repeat that comes after the answer.
	c.interest(shard).pins[header.Pin] = true
	defer c.unpin(shard, header.Pin)
	resume := c.tree.BeginWriting(header, n.Record())
	request := &pb.AcquireRequest{Header: header, Ino: n.id.Ino, Tag: n.Record().GetTag(), WriteBack: true, Mark: s.log.TakeNumber()}
	c.mu.Unlock()
	_, err := conn.Ask(s.ctx, c.conn, wire.Acquire, shard, request)
	c.mu.Lock()
	resume(nil, err)
	if wire.Is(err, pb.Failure_FENCED) {
		s.LoseLocked(err)
	}
	switch {
	case s.ended, errors.Is(err, syscall.EBUSY): // That lasts as long as a rollback.
		return ErrAgain
	case errors.Is(err, syscall.ENFILE): // An error would be SIGBUS. Nothing has been written yet, and a kill ends this wait.
		return ErrAgain
	case errors.Is(err, syscall.ESTALE): // The file can still be read, and a write-back gets the same error.
		return nil
	case err != nil:
		c.config.Log.Warn("cannot map a file for writing", "inode", n.id.Ino, "error", err)
		return err
	}
	n.mark, n.unfinished = max(n.mark, request.Mark), n.writers > 0
	return nil
}

// OnFlush names a function that writes back all mappings. The client calls it when a shard asks for a flush.
func (c *Committer) OnFlush(writeBack func(context.Context)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeBackMappings = writeBack
}

// mappedFlush is a poll's latest call of the function from OnFlush.
type mappedFlush struct {
	number  uint64 // Of the shard's request.
	ctx     context.Context
	end     context.CancelFunc
	pending bool // The poll has not yet seen it end.
}

// writeBackForLocked reports whether the mapped writes from before a request to flush are in the log.
func (s *Session) writeBackForLocked(flush *mappedFlush, number uint64) bool {
	c := s.committer
	writeBack := c.writeBackMappings
	if writeBack == nil {
		return true
	}
	if flush.number != number {
		if flush.end != nil {
			flush.end()
		}
		ctx, end := context.WithTimeout(s.ctx, longestFlush)
		*flush = mappedFlush{number: number, ctx: ctx, end: end}
		c.conn.Go(func() { writeBack(ctx); end() })
	}
	waiting, cancel := context.WithTimeout(s.ctx, flushPatience)
	defer cancel()
	flush.pending = c.await(waiting, flush.ctx.Done()) != nil
	return !flush.pending
}
