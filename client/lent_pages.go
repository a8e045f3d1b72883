package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The kernel does not say when a program writes to a mapped page, nor which of its bytes. So a write-back can be saved only as a
// whole page, and only if no other client has changed that page. To bring that about, the pages of a file that could be mapped
// for writing are lent under its write lease, and reclaimed before that is given up (journal/mapped-pages-under-the-lease.md).
//
// A client's fault can end these waits, and leave pages without the lease. So a write-back checks its page (Write.Basis).
// An outage of the servers must not end them, and only the shard can tell the two apart.

const (
	// askRecallEvery is how often a wait for another client asks the shard whose fault it is.
	askRecallEvery = 500 * time.Millisecond
	// tenure lets a program use a page before it is reclaimed, or two mappers could take theirs from each other for ever.
	tenure = 10 * time.Millisecond
	// fillPatience bounds the wait for the start of a tenure, since a stream of fills may have no pause.
	fillPatience = 500 * time.Millisecond
	// gatePatience is how long a fill waits for a reclaim. It has its page locked, for which the reclaim may be waiting in turn.
	gatePatience = 100 * time.Millisecond
	// reclaimLimit gives the lease up in spite of pages, long before the shard would fence this client for
	// keeping it. It counts only the time that the shard does.
	reclaimLimit = 10 * time.Second
	// slowReclaimLimit is how long a reclaim blames its link. The log needs the rest of the time that the shard allows for that.
	slowReclaimLimit = 10 * time.Minute
)

// ErrGaveWay says that a fill has done nothing, and may begin again.
var ErrGaveWay = errors.New("the fill has given way")

var errMapperEnded = fmt.Errorf("the fill's program has ended: %w", syscall.EINTR)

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
func (c *Client) OnReclaim(drop func(context.Context, Node)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropPages = drop
}

// Mapper has what BeginFill may ask about its program, once it has had to wait. Either function may be nil.
type Mapper struct {
	// IsWritable reports whether any program may have a writable mapping of the file. The fill
	// then waits for a silent holder too, whoever has asked for it, since mappings share their pages.
	IsWritable func(byMappableHandle bool) bool
	// HasEnded ends a mappable handle's wait for a reservation. It is for a program whose end the context does not show.
	HasEnded func() bool
}

type mapperKey struct{}

// ForMapper returns a context for BeginFill.
func ForMapper(ctx context.Context, m Mapper) context.Context {
	return context.WithValue(ctx, mapperKey{}, m)
}

func mapperOf(ctx context.Context) Mapper {
	m, _ := ctx.Value(mapperKey{}).(Mapper)
	return m
}

// BeginFill comes before pages are read that a program could write through a mapping. It includes BeginMapping, and
// needs OnReclaim. Unless it fails, EndFill must follow the read. It gives ErrGaveWay if it needs a new lease once giveWay is closed.
func (f *File) BeginFill(ctx context.Context, giveWay <-chan struct{}) error {
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	// Whatever refuses a lease for a while makes the request for a mark wait, so one more try is worthwhile after that.
	for range 2 {
		refusal := f.awaitUnreservedToFillLocked(ctx, giveWay)
		if errors.Is(refusal, ErrGaveWay) || errors.Is(refusal, errMapperEnded) {
			c.reviewLocked(n)
			return refusal
		}
		if err := errors.Join(interrupted(ctx), f.beginMappingLocked(ctx)); err != nil {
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
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	n := f.inode
	if n.lent.fills--; n.lent.fills == 0 {
		if n.lent.usable.IsZero() {
			n.lent.usable = time.Now()
		}
		n.changed.raise()
	}
}

// KeepPages is for pages that a write has left in the kernel, with the Basis from before that write.
// It reports whether they count as lent. If not, the caller must drop them.
func (f *File) KeepPages(basis Basis) bool {
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.lease.state != held || n.lease.reclaim.closed || basis != f.basisLocked() {
		return false
	}
	c.lendLocked(n)
	return true
}

// staysLent reports whether a lease has pages, and nothing has begun that would end it.
func (n *inode) staysLent() bool {
	l := &n.lease
	return l.state == held && n.lent.any && !l.yield && !l.brief && l.announcing == 0 && l.reclaim == reclaim{} && !n.Record().LeaseVoid
}

// resumeLendingLocked must precede a Successor's first poll, or a recall would end the lease with no reclaim.
// The shard grants a lease again to the session that has it.
func (c *Client) resumeLendingLocked(n *inode) {
	if n.lent.any && n.lease.state == unleased && n.mayBeWritten() {
		n.lent.basis, n.lent.usable = c.basisOf(n), time.Now()
		c.requestLeaseLocked(c.session, n)
	}
}

// awaitLeaseToFillLocked returns nil also if the fill is to go on without the lease.
func (f *File) awaitLeaseToFillLocked(ctx context.Context, giveWay <-chan struct{}) (err error) {
	c, n, began := f.client, f.inode, time.Now()
	look, isWritable := mapperOf(ctx).IsWritable, false
	for err == nil && n.mayBeWritten() && (n.lease.state != held || n.lease.reclaim.closed) {
		isRing, awaitsSource := c.ringLocked(n)
		switch l := &n.lease; {
		case c.session.ended:
			_, err = c.admitLocked(ctx)
		case l.state == acquiring && l.holderIsSilent && look != nil && f.mayOnlyReadLocked():
			c.mu.Unlock()
			isWritable, look = look(f.mappable), nil
			c.mu.Lock()
		case l.state == held && time.Since(began) >= gatePatience,
			l.state == acquiring && l.holderIsSilent && !isWritable && f.mayOnlyReadLocked():
			return nil
		case l.state == held:
			err = f.awaitLeaseUntilLocked(ctx, began.Add(gatePatience), nil)
		case awaitsSource:
			c.noteSourceLocked(n)
			return nil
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
	err := f.client.awaitLeaseLocked(waiting, f.client.session, f.inode)
	if waiting.Err() != nil {
		return interrupted(ctx)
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

// mayOnlyReadLocked reports whether a fill should not wait for a silent holder (Y2). A mapped write
// without the lease would wait too, in its write-back, and all of the mount's later changes with it.
func (f *File) mayOnlyReadLocked() bool {
	return f.writtenBackAt == 0 && (!f.mappable || !f.client.locksToWriteLocked(f.process))
}

// watchHolderLocked keeps what is known of the holder up to date, for as long as the present request for the lease lasts.
func (c *Client) watchHolderLocked(n *inode) {
	s := c.session
	if n.lease.state == unleased {
		c.requestLeaseLocked(s, n)
	}
	if n.lease.state != acquiring || n.lease.watched == n.lease.failure {
		return
	}
	request := n.lease.failure
	n.lease.watched = request
	c.spawn(func() {
		asked := time.Now()
		for waits := true; waits && wire.Sleep(s.ctx, askRingEvery) == nil; {
			c.mu.Lock()
			waits = n.lease.state == acquiring && n.lease.failure == request
			if waits && (time.Since(asked) >= askRecallEvery || len(s.keptFromOthers()) > 0) {
				c.noteHolderLocked(s, n, request)
				asked = time.Now()
			}
			c.mu.Unlock()
		}
	})
}

// noteHolderLocked gives up Client.mu.
func (c *Client) noteHolderLocked(s *session, n *inode, request *error) {
	c.tellAwaitedLocked(s, n)
	c.mu.Unlock()
	reply, _ := c.askRecall(s.ctx, s, n.node, nil)
	c.mu.Lock()
	if n.lease.failure == request {
		n.lease.holderIsSilent, n.lease.holderAwaits = reply.GetHolderIsSilent(), reply.GetHolderAwaits()
		n.changed.raise()
	}
}

// askRecall reports false if the shard has answered that it cannot tell. The session's poll keeps track of the leader.
func (c *Client) askRecall(ctx context.Context, s *session, file Node, awaits []uint64) (_ *pb.RecallReply, known bool) {
	request := &pb.RecallRequest{Header: c.header(file.shard(), s), Ino: file.Ino, Awaits: awaits}
	call, cancel := context.WithTimeout(ctx, wire.LongPoll)
	defer cancel()
	reply, err := wire.Recall.AskOnce(call, c.router, file.shard(), request)
	return reply, err == nil || wire.Passing(err) || call.Err() != nil
}

// locksToWriteLocked reports whether a process holds an exclusive lock, on any file.
func (c *Client) locksToWriteLocked(process uint32) bool {
	for _, interest := range c.interests {
		for _, n := range interest.inodes {
			if slices.ContainsFunc(n.locks.held, func(r lockRange) bool { return r.file.lastLock.Kind == Exclusive && r.file.lastLock.PID == process }) {
				return true
			}
		}
	}
	return false
}

// HasUnleasedPages reports whether the kernel may have got pages of a file for which the lease is yet to come.
func (c *Client) HasUnleasedPages(file Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.tree.Known(file.id())
	return n != nil && n.lent.any && n.lease.state != held
}

func (c *Client) lendLocked(n *inode) {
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
func (c *Client) hasPagesBackLocked(n *inode) bool {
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
	c.spawn(func() {
		defer cancel()
		c.reclaimPages(ctx, s, n)
	})
	c.spawn(func() {
		defer cancel()
		for began := time.Now(); wire.Sleep(ctx, reclaimLimit/4) == nil; {
			reply, known := c.askRecall(ctx, s, n.node, nil)
			if time.Duration(reply.GetCountedMilliseconds())*time.Millisecond >= reclaimLimit || !known && time.Since(began) >= reclaimLimit {
				return
			}
		}
	})
	return false
}

// awaitsWriteBacks reports whether a reclaim could be held up by a slow link.
func (n *inode) awaitsWriteBacks() bool {
	return n.writeBacks > 0 && time.Since(n.lease.reclaim.began) < slowReclaimLimit
}

// reclaimPages takes Client.mu. The lease stays meanwhile, unless the session ends.
func (c *Client) reclaimPages(ctx context.Context, s *session, n *inode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A fill that gets past makes another round necessary.
	for c.awaitTenureLocked(ctx, n); n.lent.any && ctx.Err() == nil; c.awaitTenureLocked(ctx, n) {
		n.lease.reclaim.closed = true
		for n.lent.fills > 0 && c.await(ctx, n.changed.next()) == nil {
		}
		n.lent.any = false
		drop := c.dropPages
		c.mu.Unlock()
		drop(ctx, n.node)
		c.mu.Lock()
		n.lent.any = n.lent.any || ctx.Err() != nil
	}
	if !s.ended {
		n.lease.reclaim.running, n.lease.reclaim.waived = false, n.lease.reclaim.waived || ctx.Err() != nil
		n.lease.reclaim.began = time.Time{}
		c.reviewLocked(n)
		n.changed.raise()
	}
}

func (c *Client) awaitTenureLocked(ctx context.Context, n *inode) {
	filling, cancel := context.WithTimeout(ctx, fillPatience)
	defer cancel()
	for n.lent.any && n.lent.usable.IsZero() && c.await(filling, n.changed.next()) == nil {
	}
	if left := time.Until(n.lent.usable.Add(tenure)); n.lent.any && left > 0 {
		using, cancel := context.WithTimeout(ctx, left)
		defer cancel()
		_ = c.await(using, nil) // Only the time ends it.
	}
}
