package client

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/objectmap"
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

	watched        *error   // The failure of the request for which watchHolderLocked runs.
	holderIsSilent bool     // So the shard has said, of the client for which the latest request waits.
	holderAwaits   []uint64 // Likewise. See pb.RecallReply.

	receiving []Reservation // Those with which it was asked for.

	// A lease on which a size has been announced lasts only until that write is over (see announceLocked).
	// So does a contended one after an unlock, and one that finds old pages lent.
	brief      bool
	announcing int    // How many announcements are under way.
	announced  uint64 // The largest size that the shard is known to have.
}

// awaitLeaseLocked waits until the lease has moved on. The caller
// holds nothing that another client could be waiting for, and tries again.
func (c *Client) awaitLeaseLocked(ctx context.Context, s *session, n *inode) error {
	if n.lease.state == unleased {
		c.requestLeaseLocked(s, n)
	}
	failure := n.lease.failure
	n.lease.waiters++
	err := c.await(ctx, n.changed.next())
	n.lease.waiters--
	if err == nil && failure != nil {
		err = *failure
	}
	return err
}

func (c *Client) requestLeaseLocked(s *session, n *inode) {
	failure := new(error)
	n.contended = n.contended || c.hasOtherWriterLocked(n)
	n.lease.state, n.lease.failure, n.lease.asked, n.lease.holderIsSilent = acquiring, failure, time.Now(), false
	c.track(n)
	// It outlives an interrupted caller, who could not tell if it was granted.
	c.spawn(func() { c.acquire(s, n, failure) })
}

// AwaitsOtherWriter reports whether a change to a file is stuck behind another client's
// write lease. It gives a healthy holder a moment to hand the lease over.
func (c *Client) AwaitsOtherWriter(ctx context.Context, node Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := c.tree.Known(node.id()); n != nil && n.lease.state == acquiring && c.hasOtherWriterLocked(n); {
		patience := time.Until(n.lease.asked.Add(handOverTime + c.router.Node.FirstCall()))
		if patience <= 0 {
			return true
		}
		waiting, cancel := context.WithTimeout(ctx, patience)
		_ = c.await(waiting, n.changed.next()) // The loop's conditions tell how it ended.
		cancel()
		if ctx.Err() != nil || c.ctx.Err() != nil {
			break
		}
	}
	return false
}

// HasOtherWriter reports whether another client had a file's write lease, when this one last heard.
func (c *Client) HasOtherWriter(node Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.tree.Known(node.id())
	return n != nil && c.hasOtherWriterLocked(n)
}

func (c *Client) hasOtherWriterLocked(n *inode) bool {
	return n.Record().Writer != 0 && n.Record().Writer != uint64(c.session.id)
}

// AwaitOtherWriter takes the file's write lease now if another client has it, so that
// the handle's first write need not wait.
func (f *File) AwaitOtherWriter(ctx context.Context) error {
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasOtherWriterLocked(f.inode) {
		return nil
	}
	err := (&admission{file: f, write: &Write{}}).await(ctx, toHoldLease)
	c.reviewLocked(f.inode)
	return err
}

func (c *Client) acquire(s *session, n *inode, failure *error) {
	select {
	case s.claiming <- struct{}{}:
		defer func() { <-s.claiming }()
	case <-s.ctx.Done():
		return
	}
	c.mu.Lock()
	sent, claim := c.tree.Stamp(), s.beginClaim()
	shard := n.node.shard()
	header := c.header(shard, s)
	resume := c.tree.BeginWriting(header, n.Record())
	request := &pb.AcquireRequest{Header: header, Ino: n.node.Ino, Tag: n.Record().GetTag(), Objects: objectmap.PageObjects, Claim: claim, WriteBack: n.writeBacks > 0}
	request.Receiving = encodeReservations(n.lease.receiving)
	c.mu.Unlock()
	reply, err := ask(s.ctx, c, wire.Acquire, shard, request)

	c.mu.Lock()
	defer c.mu.Unlock()
	resume(nil, err)
	s.endClaim(claim)
	switch {
	case s.ended:
	case wire.Is(err, pb.Failure_FENCED):
		c.loseLocked(s, err)
	case err != nil:
		*failure, n.lease = err, lease{waiters: n.lease.waiters}
		c.track(n)
	default:
		c.tree.Absorb(n, reply.Inode, sent)
		n.LoadPage(reply.Inode, sent, 0, reply.Objects)
		n.learnContext(reply.Context)
		c.learnRoom(s, n, reply.Quotas, slices.Max(c.answered[:]) > sent.Tick)
		n.lease.state, n.lease.yield = held, n.lease.yield || reply.Wanted
		n.lease.recalled, n.lease.losses = n.lease.recalled || reply.Wanted, reply.Losses
		n.lease.brief = n.lease.brief || n.lent.any && n.lent.basis != c.basisOf(n)
		c.reviewLocked(n)
	}
	n.changed.raise()
}

// beginClaim numbers a request about a lease, so that the shard can tell a late repeat of it.
func (s *session) beginClaim() uint64 {
	claim := s.nextClaim
	s.nextClaim, s.claims = claim+1, append(s.claims, claim)
	return claim
}

func (s *session) endClaim(claim uint64) {
	s.claims = slices.DeleteFunc(s.claims, func(other uint64) bool { return other == claim })
}

// reviewLocked gives up a lease if it is time. Whoever waits for it gets one operation
// first, or two writers could pass it back and forth for ever.
func (c *Client) reviewLocked(n *inode) {
	l := &n.lease
	n.lent.any = n.lent.any && n.writers > 0 // The mount drops the pages before a later handle can write to them.
	switch {
	case l.state != held, !l.used && l.waiters > 0, l.announcing > 0:
	case l.yield || n.Record().LeaseVoid || n.writers == 0:
		if !c.session.log.KeepsLease(n, l.recalled) && c.hasPagesBackLocked(n) {
			c.releaseLocked(n)
		}
	case l.brief && !c.session.log.FindEnd(n) && c.hasPagesBackLocked(n):
		c.releaseLocked(n)
	}
}

func (c *Client) releaseLocked(n *inode) {
	n.lease.state = releasing
	c.track(n)
	c.session.log.Release(n)
}

func (c *Client) recallLocked(n *inode) {
	c.counters.Recalls++
	if n.lease.state == unleased {
		// The shard knows best: a grant may be on its way, or be due to a repeat.
		c.releaseLocked(n)
		return
	}
	n.lease.yield, n.lease.recalled, n.contended = true, true, true
	c.reviewLocked(n)
}

// yieldBeforeMtime precedes the setting of a file's mtime. Copiers such as tar and cp do that after their last write,
// so that commit gives up the lease too, and the close needs none. A file whose writer has gone on after a release, and
// which therefore has a mark, keeps its lease. It takes Client.mu.
func (c *Client) yieldBeforeMtime(node Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.tree.Known(node.id()); n != nil && n.lease.state == held && n.writers == 1 && n.mark == 0 && n.HasChanges() && !n.lent.any {
		n.lease.yield = true
		c.reviewLocked(n)
	}
}

// yieldContendedLocked precedes an unlock. Clients that take turns at a file often do so under a lock, whose next
// holder should not depend on this client any more. Other leases stay, since taking one again costs a commit.
// It gives up Client.mu while pages are reclaimed.
func (c *Client) yieldContendedLocked(ctx context.Context) {
	var yielded []*inode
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
		for n.lease.reclaim.running && c.await(ctx, n.changed.next()) == nil {
		}
	}
}
