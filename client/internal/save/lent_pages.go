package save

import (
	"context"
	"errors"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The kernel does not say when a program writes to a mapped page, nor which of its bytes. So a write-back can be saved only as a
// whole page, and only if no other client has changed that page. To bring that about, the pages of a file that could be mapped
// for writing are lent under its write lease, and reclaimed before that is given up (journal/mapped-pages-under-the-lease.md).
//
// A lost session, or a reclaim that the kernel does not finish, can leave pages without the lease. So a write-back checks its page
// (Write.Basis). An outage of the servers must not end a reclaim, and only the shard can tell the two apart.

const (
	// tenure lets a program use a page before it is reclaimed, or two mappers could take theirs from each other for ever.
	tenure = 10 * time.Millisecond
	// fillPatience bounds the wait for the start of a tenure, since a stream of fills may have no pause.
	fillPatience = 500 * time.Millisecond
	// gatePatience is how long a fill waits for a reclaim. It has its page locked, for which the reclaim may be waiting in turn.
	gatePatience = 100 * time.Millisecond
	// reclaimLimit gives the lease up in spite of pages, long before the shard would fence this client for
	// keeping it. It counts only the time that the shard does.
	reclaimLimit = 10 * time.Second
	// lateReclaimLimit shortens the time that a client gets after an absence, since the fence is near.
	lateReclaimLimit = 25 * time.Second
	// slowReclaimLimit is how long a reclaim blames its link. The log needs the rest of the time that the shard allows for that.
	slowReclaimLimit = 10 * time.Minute
)

// ErrGaveWay says that a fill has done nothing, and may begin again.
var ErrGaveWay = errors.New("the fill has given way")

// lentPages is what the kernel has of a file that could be mapped for writing.
type lentPages struct {
	any    bool      // It may have some.
	basis  Basis     // The file's, when it got the first.
	fills  int       // How many are under way.
	usable time.Time // When the first of them were over. It is zero until then.
}

// reclaim is the effort to get them back, before one lease is given up.
type reclaim struct {
	running bool
	began   time.Time // Zero unless it is running.
	closed  bool      // Fills wait for the next lease.
	waived  bool      // The lease goes in spite of pages.
}

// OnReclaim names a function that writes back a file's mapped pages, and drops them. It must not wait for the
// fills that are in BeginFill, and must return when its context ends.
func (c *Committer) OnReclaim(drop func(context.Context, tree.ID)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropPages = drop
}

// BeginFill comes before pages are read that a program could write through a mapping. It includes BeginMapping, and
// needs OnReclaim. Unless it fails, EndFill must follow the read. It gives ErrGaveWay if it needs a new lease once giveWay is closed.
func (f *File) BeginFill(ctx context.Context, by Caller, giveWay <-chan struct{}) error {
	c, n := f.committer, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	n.onlyRead = by.MayOnlyRead && (n.onlyRead || !n.standsByMark())
	// Whatever refuses a lease for a while makes the request for a mark wait, so one more try is worthwhile after that.
	for range 2 {
		refusal := f.awaitUnreservedToFillLocked(ctx, by, giveWay)
		if errors.Is(refusal, ErrGaveWay) {
			c.reviewLocked(n)
			return refusal
		}
		if err := errors.Join(conn.Interrupted(ctx), f.beginMappingLocked(ctx, by)); err != nil {
			c.reviewLocked(n)
			return err
		} else if refusal == nil {
			break
		}
	}
	n.lent.fills++
	c.lendLocked(n)
	return nil
}

// EndFill follows BeginFill.
func (f *File) EndFill() {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	n := f.inode
	if n.lent.fills--; n.lent.fills == 0 {
		if n.lent.usable.IsZero() {
			n.lent.usable = time.Now()
		}
		n.changed.Raise()
	}
}

// KeepPages is for pages that a write has left in the kernel, with the Basis from before that write.
// It reports whether they count as lent. If not, the caller must drop them.
func (f *File) KeepPages(basis Basis) bool {
	c, n := f.committer, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.lease.state != held || n.lease.reclaim.closed || basis != f.basisLocked() {
		return false
	}
	c.lendLocked(n)
	return true
}

// staysLent reports whether a lease has pages, and nothing has begun that would end it.
func (n *Inode) staysLent() bool {
	l := &n.lease
	return l.state == held && n.lent.any && !l.yield && !l.brief && l.announcing == 0 && l.reclaim == reclaim{} && !n.Record().LeaseVoid
}

// resumeLendingLocked must precede a Successor's first poll, or a recall would end the lease with no reclaim.
// The shard grants a lease again to the session that has it.
func (c *Committer) resumeLendingLocked(n *Inode) {
	if n.lent.any && n.lease.state == unleased && n.mayBeWritten() {
		n.lent.basis, n.lent.usable = c.basisOf(n), time.Now()
		c.session.requestLeaseLocked(n)
	}
}

// awaitLeaseToFillLocked waits as a write does, even for a silent holder: a program may store to any page that it has loaded.
func (f *File) awaitLeaseToFillLocked(ctx context.Context, by Caller, giveWay <-chan struct{}) (err error) {
	c, n, began := f.committer, f.inode, time.Now()
	for err == nil && n.mayBeWritten() && (n.lease.state != held || n.lease.reclaim.closed) {
		isRing := c.breakRingLocked(n)
		switch l := &n.lease; {
		case c.session.ended:
			_, err = c.AdmitLocked(ctx, by)
		case l.state == held && time.Since(began) >= gatePatience:
			return nil
		case l.state == held:
			err = f.awaitLeaseUntilLocked(ctx, began.Add(gatePatience), nil)
		case isRing:
			err = f.awaitLeaseUntilLocked(ctx, time.Now().Add(sourcePause), nil)
		case isClosed(giveWay):
			err = ErrGaveWay
		default:
			c.watchHolderLocked(n)
			err = f.awaitLeaseUntilLocked(ctx, time.Time{}, giveWay)
		}
	}
	return err
}

// awaitLeaseUntilLocked is awaitLeaseLocked that also ends, with no error, at a deadline that is not zero or when a channel is closed.
func (f *File) awaitLeaseUntilLocked(ctx context.Context, deadline time.Time, end <-chan struct{}) error {
	waiting, cancel := until(ctx, end)
	defer cancel()
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), cancel).Stop()
	}
	err := f.committer.session.awaitLeaseLocked(waiting, f.inode)
	if waiting.Err() != nil {
		return conn.Interrupted(ctx)
	}
	return err
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

// watchHolderLocked keeps what is known of the holder up to date, for as long as the present request for the lease lasts.
func (c *Committer) watchHolderLocked(n *Inode) {
	s := c.session
	if n.lease.state == unleased {
		s.requestLeaseLocked(n)
	}
	if n.lease.state != acquiring || n.lease.watched == n.lease.failure {
		return
	}
	request := n.lease.failure
	n.lease.watched = request
	c.conn.Go(func() {
		for waits := true; waits && wire.Sleep(s.ctx, askRingEvery) == nil; {
			c.mu.Lock()
			waits = n.lease.state == acquiring && n.lease.failure == request
			if waits && len(s.keptFromOthers()) > 0 {
				s.noteHolderLocked(n, request)
			}
			c.mu.Unlock()
		}
	})
}

// noteHolderLocked gives up Committer.mu.
func (s *Session) noteHolderLocked(n *Inode, request *error) {
	s.tellAwaitedLocked(n)
	s.committer.mu.Unlock()
	reply, _ := s.askRecall(s.ctx, n.id, nil)
	s.committer.mu.Lock()
	if n.lease.failure == request {
		n.lease.holderAwaits = reply.GetHolderAwaits()
		n.changed.Raise()
	}
}

// askRecall reports false if the shard has answered that it cannot tell. The session's poll keeps track of the leader.
func (s *Session) askRecall(ctx context.Context, file tree.ID, awaits []uint64) (_ *pb.RecallReply, known bool) {
	request := &pb.RecallRequest{Header: s.Header(file.Shard()), Ino: file.Ino, Awaits: awaits}
	call, cancel := context.WithTimeout(ctx, wire.LongPoll)
	defer cancel()
	reply, err := wire.Recall.AskOnce(call, s.committer.conn.Router, file.Shard(), request)
	return reply, err == nil || wire.Passing(err) || call.Err() != nil
}

func (c *Committer) lendLocked(n *Inode) {
	if !n.lent.any {
		n.lent.any, n.lent.basis, n.lent.usable = true, c.basisOf(n), time.Time{}
		if n.lent.fills == 0 {
			n.lent.usable = time.Now()
		}
	}
	if l := &n.lease; l.state == held {
		l.used, l.reclaim.closed = true, l.reclaim.closed && l.reclaim.running
	}
	c.reviewLocked(n)
}

// hasPagesBackLocked reports whether a lease may be given up. If not, that is reviewed once it may.
func (c *Committer) hasPagesBackLocked(n *Inode) bool {
	r := &n.lease.reclaim
	switch {
	case r.running:
		return false
	case !n.lent.any || r.waived:
		return true
	}
	r.running, r.began = true, time.Now()
	s := c.session
	ctx, cancel := context.WithCancel(s.ctx)
	c.conn.Go(func() {
		defer cancel()
		s.reclaimPages(ctx, n)
	})
	c.conn.Go(func() {
		defer cancel()
		s.outlastReclaim(ctx, n.id)
	})
	return false
}

// outlastReclaim returns when a reclaim is to be given up. The shard also counts the time in which this client is paused or cut off,
// and no kernel can finish then. So the client must have had its own share of time too, which it measures in the shard's answers.
func (s *Session) outlastReclaim(ctx context.Context, file tree.ID) {
	const checks = 4
	for answers := 0; wire.Sleep(ctx, reclaimLimit/checks) == nil; {
		reply, known := s.askRecall(ctx, file, nil)
		if reply != nil || !known {
			answers++
		}
		counted := time.Duration(reply.GetCountedMilliseconds()) * time.Millisecond
		if answers >= checks && (counted >= reclaimLimit || !known) || answers > 1 && counted >= lateReclaimLimit {
			return
		}
	}
}

// awaitsWriteBacks reports whether a reclaim could be held up by a slow link.
func (n *Inode) awaitsWriteBacks() bool {
	return n.writeBacks > 0 && time.Since(n.lease.reclaim.began) < slowReclaimLimit
}

// reclaimPages takes Committer.mu. The lease stays meanwhile, unless the session ends.
func (s *Session) reclaimPages(ctx context.Context, n *Inode) {
	c := s.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	// A fill that gets past makes another round necessary.
	for c.awaitTenureLocked(ctx, n); n.lent.any && ctx.Err() == nil; c.awaitTenureLocked(ctx, n) {
		n.lease.reclaim.closed = true
		for n.lent.fills > 0 && c.await(ctx, n.changed.Next()) == nil {
		}
		n.lent.any = false
		drop := c.dropPages
		c.mu.Unlock()
		drop(ctx, n.id)
		c.mu.Lock()
		n.lent.any = n.lent.any || ctx.Err() != nil
	}
	if !s.ended {
		n.lease.reclaim.running, n.lease.reclaim.waived = false, n.lease.reclaim.waived || ctx.Err() != nil
		n.lease.reclaim.began = time.Time{}
		c.reviewLocked(n)
		n.changed.Raise()
	}
}

func (c *Committer) awaitTenureLocked(ctx context.Context, n *Inode) {
	filling, cancel := context.WithTimeout(ctx, fillPatience)
	defer cancel()
	for n.lent.any && n.lent.usable.IsZero() && c.await(filling, n.changed.Next()) == nil {
	}
	if left := time.Until(n.lent.usable.Add(tenure)); n.lent.any && left > 0 {
		using, cancel := context.WithTimeout(ctx, left)
		defer cancel()
		_ = c.await(using, nil) // Only the time ends it.
	}
}
