package save

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// handOverTime is ample for a healthy client to commit its log and give up a lease.
const handOverTime = 200 * time.Millisecond

// leaseState goes round in this order. So a request for a lease and a release of
// it are never in flight together.
type leaseState int

const (
	unleased leaseState = iota
	acquiring
	held
	releasing // The release is in the log.
)

// lease is this client's claim to write a file (R13).
type lease struct {
	state    leaseState
	yield    bool      // It has been recalled, or its file closed.
	recalled bool      // Another client waits for it.
	used     bool      // An operation has entered the log since the grant.
	losses   bool      // At the grant, the shard had versions that were given up or had no copy.
	waiters  int       // Operations that wait for it.
	asked    time.Time // When the latest request for it began.
	failure  *error    // Where the latest request for it leaves its error.
	reclaim  reclaim

	watched      *error   // The failure of the request for which watchHolderLocked runs.
	holderAwaits []uint64 // Of the client for which the latest request waits. See pb.RecallReply.

	receiving []Reservation // Those with which it was asked for.

	// A lease on which a size has been announced lasts only until that write is over (see announceLocked).
	// So does a contended one after an unlock, and one that finds old pages lent.
	brief      bool
	announcing int    // How many announcements are under way.
	announced  uint64 // The largest size that the shard is known to have.
}

// awaitLeaseLocked waits until the lease has moved on. The caller
// holds nothing that another client could be waiting for, and tries again.
func (s *Session) awaitLeaseLocked(ctx context.Context, n *Inode) error {
	if n.lease.state == unleased {
		s.requestLeaseLocked(n)
	}
	failure := n.lease.failure
	n.lease.waiters++
	err := s.committer.await(ctx, n.changed.Next())
	n.lease.waiters--
	if err == nil && failure != nil {
		err = *failure
	}
	return err
}

func (s *Session) requestLeaseLocked(n *Inode) {
	c := s.committer
	failure := new(error)
	n.contended = n.contended || c.hasOtherWriterLocked(n)
	n.lease.state, n.lease.failure, n.lease.asked = acquiring, failure, time.Now()
	c.track(n)
	// It outlives an interrupted caller, who could not tell if it was granted.
	c.conn.Go(func() { s.acquire(n, failure) })
}

// AwaitsOtherWriter reports whether a change to a file is stuck behind another client's
// write lease. It gives a healthy holder a moment to hand the lease over.
func (c *Committer) AwaitsOtherWriter(ctx context.Context, node tree.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := c.tree.Known(node); n != nil && n.lease.state == acquiring && c.hasOtherWriterLocked(n); {
		patience := time.Until(n.lease.asked.Add(handOverTime + c.conn.Router.Node.FirstCall()))
		if patience <= 0 {
			return true
		}
		waiting, cancel := context.WithTimeout(ctx, patience)
		_ = c.await(waiting, n.changed.Next()) // The loop's conditions tell how it ended.
		cancel()
		if ctx.Err() != nil || c.conn.Context().Err() != nil {
			break
		}
	}
	return false
}

// HasOtherWriter reports whether another client had a file's write lease, when this one last heard.
func (c *Committer) HasOtherWriter(node tree.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.tree.Known(node)
	return n != nil && c.hasOtherWriterLocked(n)
}

func (c *Committer) hasOtherWriterLocked(n *Inode) bool {
	return n.Record().Writer != 0 && n.Record().Writer != uint64(c.session.id)
}

// AwaitOtherWriter takes the file's write lease now if another client has it, so that
// the handle's first write need not wait.
func (f *File) AwaitOtherWriter(ctx context.Context, by Caller) error {
	c := f.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasOtherWriterLocked(f.inode) {
		return nil
	}
	err := (&admission{file: f, by: by, write: &Write{}}).await(ctx, toHoldLease)
	c.reviewLocked(f.inode)
	return err
}

func (s *Session) acquire(n *Inode, failure *error) {
	c := s.committer
	select {
	case s.claiming <- struct{}{}:
		defer func() { <-s.claiming }()
	case <-s.ctx.Done():
		return
	}
	c.mu.Lock()
	sent, claim := c.tree.Stamp(), s.beginClaim()
	shard := n.id.Shard()
	header := s.Header(shard)
	resume := c.tree.BeginWriting(header, n.Record())
	request := &pb.AcquireRequest{Header: header, Ino: n.id.Ino, Tag: n.Record().GetTag(), Objects: objectmap.PageObjects, Claim: claim, WriteBack: n.writeBacks > 0}
	request.MayTimeOut = !request.WriteBack // The bytes of a write-back were accepted long ago, so it waits on.
	request.Receiving = encodeReservations(n.lease.receiving)
	request.OnlyReads = n.onlyRead
	c.mu.Unlock()
	reply, err := conn.Ask(s.ctx, c.conn, wire.Acquire, shard, request)

	c.mu.Lock()
	defer c.mu.Unlock()
	resume(nil, err)
	s.endClaim(claim)
	switch {
	case s.ended:
	case wire.Is(err, pb.Failure_FENCED):
		s.LoseLocked(err)
	case err != nil:
		*failure, n.lease = err, lease{waiters: n.lease.waiters}
		c.track(n)
	default:
		c.tree.Absorb(n, reply.Inode, sent)
		n.LoadPage(reply.Inode, sent, 0, reply.Objects)
		n.learnContext(reply.Context)
		s.learnRoom(n, reply.Quotas, slices.Max(c.answered[:]) > sent.Tick)
		n.lease.state, n.lease.yield = held, n.lease.yield || reply.Wanted
		n.lease.recalled, n.lease.losses = n.lease.recalled || reply.Wanted, reply.Losses
		n.lease.brief = n.lease.brief || n.lent.any && n.lent.basis != c.basisOf(n)
		c.reviewLocked(n)
	}
	n.changed.Raise()
}

// beginClaim numbers a request about a lease, so that the shard can tell a late repeat of it.
func (s *Session) beginClaim() uint64 {
	claim := s.nextClaim
	s.nextClaim, s.claims = claim+1, append(s.claims, claim)
	return claim
}

func (s *Session) endClaim(claim uint64) {
	s.claims = slices.DeleteFunc(s.claims, func(other uint64) bool { return other == claim })
}

// reviewLocked gives up a lease if it is time. Whoever waits for it gets one operation
// first, or two writers could pass it back and forth for ever.
func (c *Committer) reviewLocked(n *Inode) {
	l := &n.lease
	n.lent.any = n.lent.any && n.writers > 0 // The mount drops the pages before a later handle can write to them.
	switch {
	case l.state != held, !l.used && l.waiters > 0, l.announcing > 0, n.keepers > 0 && !n.Record().LeaseVoid:
	case l.yield || n.Record().LeaseVoid || n.writers == 0:
		if !c.session.log.KeepsLease(n, l.recalled) && c.hasPagesBackLocked(n) {
			c.releaseLocked(n)
		}
	case l.brief && !c.session.log.FindEnd(n) && c.hasPagesBackLocked(n):
		c.releaseLocked(n)
	}
}

func (c *Committer) releaseLocked(n *Inode) {
	n.lease.state = releasing
	c.track(n)
	c.session.log.Release(n)
}

func (c *Committer) recallLocked(n *Inode) {
	c.counters.Recalls++
	if n.lease.state == unleased {
		// The shard knows best: a grant may be on its way, or be due to a repeat.
		c.releaseLocked(n)
		return
	}
	n.lease.yield, n.lease.recalled, n.contended = true, true, true
	c.reviewLocked(n)
}

// YieldBeforeMtime precedes the setting of a file's mtime. Copiers such as tar and cp do that after their last write,
// so that commit gives up the lease too, and the close needs none. A file whose writer has gone on after a release, and
// which therefore has a mark, keeps its lease. It takes Committer.mu.
func (c *Committer) YieldBeforeMtime(node tree.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.tree.Known(node); n != nil && n.lease.state == held && n.writers == 1 && n.mark == 0 && n.HasChanges() && !n.lent.any {
		n.lease.yield = true
		c.reviewLocked(n)
	}
}

// yieldContendedLocked precedes an unlock. Clients that take turns at a file often do so under a lock, whose next
// holder should not depend on this client any more. Other leases stay, since taking one again costs a commit.
// It gives up Committer.mu while pages are reclaimed.
func (c *Committer) yieldContendedLocked(ctx context.Context) {
	var yielded []*Inode
	for _, interest := range c.interests {
		for _, n := range interest.inodes {
			if n.contended && n.lease.state == held {
				n.lease.brief, yielded = true, append(yielded, n)
				c.reviewLocked(n)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reclaimLimit) // That goes on, but the next holder then depends on this client.
	defer cancel()
	for _, n := range yielded {
		for n.lease.reclaim.running && c.await(ctx, n.changed.Next()) == nil {
		}
	}
}
