package save

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A change to a file's contents enters the log only when nothing can refuse it any more, since nothing may overtake
// it there (P2). So it must first meet some conditions, all at one moment. A wait gives up Committer.mu, and any condition
// may be lost meanwhile. So admission checks them in order, waits for the first that is lacking, and starts again.

// condition reports true if it is met. Otherwise it waits for a while, or refuses the change.
type condition func(*admission, context.Context) (met bool, err error)

var (
	toHoldLease = []condition{(*admission).lease}
	toResize    = []condition{(*admission).lease, (*admission).betweenWrites, (*admission).quota}
	toWrite     = []condition{
		(*admission).behindTruncations, (*admission).lease, (*admission).quota, (*admission).place, (*admission).base, (*admission).space,
	}
)

// admission is one change's way into the log. Its methods need Committer.mu.
type admission struct {
	file      *File
	by        Caller
	write     *Write // Empty unless the change is a write.
	sizeAfter func(now uint64) uint64

	// These are the results. The caller spends the footprint.
	session   *Session
	footprint int64

	// What it has learnt about a condition is forgotten when it waits for a later one.
	passedBacklog bool
	quotaWait     quotaWait
	placed        bool     // The caller has been told ErrNotAtEnd.
	checkedBases  []uint64 // By object index.
	spaceWait     roomWait

	awaitsGap        bool     // It counts in Inode.awaitingGap.
	holdsUpWriteBack bool     // See PendingWrite.SeekRoom.
	soughtSpace      *Session // The one in which it has last asked the stores for space.
	leaseBackoff     wire.Backoff
}

type quotaWait struct {
	bound     *roomBound // Nil until it has asked.
	announced bool
	backoff   wire.Backoff
}

// await returns once all the conditions are met.
func (a *admission) await(ctx context.Context, conditions []condition) error {
	for next := 0; next < len(conditions); {
		met, err := conditions[next](a, ctx)
		if a.write.WriteBack && (errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ETIMEDOUT)) {
			// Its bytes were accepted long ago, and it may be other machines that have taken the credential's share of leases.
			// ETIMEDOUT is the answer to another change, whose request for the lease it has shared.
			a.forgetPlace()
			a.giveSpaceBack()
			a.pause(ctx, &a.leaseBackoff)
			err = conn.Interrupted(ctx)
		} else if a.write.WriteBack && errors.Is(err, syscall.EBUSY) {
			err = errVoided // A rollback is under way, and the mapped writes may be older than it.
		}
		if err != nil {
			return err
		}
		if next++; !met {
			next = 0
		}
	}
	return nil
}

// countWaiting keeps the space that a write has been granted while it waits for other things.
func (a *admission) countWaiting(more int) {
	if a.write.WriteBack {
		a.file.inode.writeBacks += more
	}
	if a.soughtSpace != nil {
		a.soughtSpace.credit.returning += more
	}
}

// giveSpaceBack precedes a wait that may have no end.
func (a *admission) giveSpaceBack() {
	a.countWaiting(-1)
	a.soughtSpace = nil
	a.countWaiting(1)
}

func (a *admission) forgetPlace() { a.passedBacklog, a.quotaWait, a.placed = false, quotaWait{}, false }

func (a *admission) pause(ctx context.Context, backoff *wire.Backoff) {
	a.file.committer.mu.Unlock()
	defer a.file.committer.mu.Lock()
	_ = backoff.Wait(ctx) // The next step notices that ctx has ended.
}

// lease asks for a session, room in the backlog, and the file's write lease, in that order.
func (a *admission) lease(ctx context.Context) (met bool, err error) {
	f, c, n := a.file, a.file.committer, a.file.inode
	if !f.writable {
		return false, syscall.EBADF
	}
	n.onlyRead = false
	if err := f.checkLocked(); err != nil {
		return false, err
	}
	s, err := c.AdmitLocked(ctx, a.by)
	switch {
	case f.checkLocked() != nil:
		return false, nil
	case err != nil:
		return false, err
	case n.Record().Voided > f.opened:
		return false, errVoided
	case !a.passedBacklog && !s.overdrawsLocked(a.write, 0) && !s.log.HasRoom(n, f, a.write.More), s.log.StepIsFull(f):
		// Whoever has passed waits for no backlog again, with a lease that another client may want.
		// But any number have passed at once, and a shard refuses a step that is too heavy.
		return false, c.await(ctx, c.changed.Next())
	case n.lease.announcing > 0 && (n.lease.yield || n.Record().LeaseVoid):
		// Only announcements keep the lease. A change now could be void, or keep it longer by announcing too.
		return false, c.await(ctx, n.changed.Next())
	case n.lease.state != held:
		a.passedBacklog = true
		return false, f.awaitOwnLeaseLocked(ctx, s)
	case !f.fitsLeaseLocked():
		return false, f.displaceLeaseLocked(ctx, a.write.WriteBack)
	}
	a.session = s
	f.noteAuthorLocked(a.by, a.write.WriteBack)
	return true, nil
}

// quota lets only the answer to the change's own question refuse it, since any other may be out of date.
func (a *admission) quota(ctx context.Context) (met bool, err error) {
	c, n, s, wait := a.file.committer, a.file.inode, a.session, &a.quotaWait
	size, asked := a.sizeAfter(n.Size()), wait.bound != nil
	tooLarge := wait.bound.rulesOut(n, size)
	fits := !tooLarge && (asked || !c.mustAsk(n, size)) && s.fits(n, size, asked)
	switch {
	case fits && !s.mustAnnounce(n, size):
		return true, nil
	case fits:
		wait.bound, err = s.announceLocked(ctx, n, size)
	case wait.announced:
		// A rival may have announced at the same moment. Each gives up its lease before it asks again, so one gets the room.
		c.reviewLocked(n)
		a.pause(ctx, &wait.backoff)
		wait.bound = nil
	case tooLarge:
		return false, syscall.EDQUOT
	default:
		wait.bound, err = s.askAfterQueueLocked(ctx, n)
	}
	wait.announced, a.passedBacklog = fits, fits
	return false, err
}

// place has the caller settle whether the write appends.
func (a *admission) place(context.Context) (met bool, err error) {
	w := a.write
	if a.placed || !w.MayAppend || uint64(w.Offset) == a.file.inode.Size() {
		return true, nil
	}
	a.forgetPlace()
	a.placed = true
	return false, ErrNotAtEnd
}

// base refuses a write that patches a version which has been given up, or has no copy. Once accepted, that
// could never be committed, and nor could anything after it. A write-back cannot be refused.
func (a *admission) base(ctx context.Context) (met bool, err error) {
	c, n := a.file.committer, a.file.inode
	if a.write.WriteBack || !n.lease.losses {
		return true, nil
	}
	unchecked := slices.DeleteFunc(a.write.newPatches(n), func(p patch) bool { return slices.Contains(a.checkedBases, p.index) })
	if len(unchecked) == 0 {
		return true, nil
	}
	a.forgetPlace()
	a.checkedBases = append(a.checkedBases, unchecked[0].index)
	n.lease.waiters++ // Or two appenders could take the lease from each other for ever.
	c.mu.Unlock()
	err = c.checkBase(ctx, n, unchecked[0])
	c.mu.Lock()
	n.lease.waiters--
	return false, err
}

// space asks that the stores are sure to have room for the write (space.go).
func (a *admission) space(context.Context) (met bool, err error) {
	n, s, w := a.file.inode, a.session, a.write
	need, begun := a.need()
	a.footprint = w.footprint(n)
	if begun && !s.coversLocked(pb.ReserveRequest_NEW, a.footprint) {
		s.log.FindEnd(n) // The calls that follow must not take the space that is kept for one that has begun.
	}
	if w.WriteBack && n.fenced > 0 || s.overdrawsLocked(w, a.footprint) || s.coversLocked(need, a.footprint) {
		return true, nil
	}
	return false, ErrNeedsRoom
}

func (a *admission) need() (_ pb.ReserveRequest_Need, begun bool) {
	switch begun = !a.write.WriteBack && a.session.log.InSplitWrite(a.file); {
	case a.write.WriteBack || a.holdsUpWriteBack:
		return pb.ReserveRequest_ACCEPTED, begun // The program made its mapped writes long ago.
	case begun:
		return pb.ReserveRequest_BEGUN, true
	}
	return pb.ReserveRequest_NEW, false
}

// seekSpace follows ErrNeedsRoom.
func (a *admission) seekSpace(ctx context.Context) error {
	c, s, wait := a.file.committer, a.session, &a.spaceWait
	need, begun := a.need()
	if s.ended || s.overdrawsLocked(a.write, a.footprint) || s.coversLocked(need, a.footprint) {
		return nil
	}
	if wait.patience = roomPatience; need == pb.ReserveRequest_BEGUN {
		wait.patience = begunPatience
	}
	a.countWaiting(-1)
	defer a.countWaiting(1)
	a.forgetPlace()
	a.checkedBases, a.soughtSpace = nil, s
	c.reviewLocked(a.file.inode) // Another client may want the lease meanwhile.
	began, queued := time.Now(), s.credit.asking
	// A write that has begun can keep leases from others, and must not cost the session a fence (R14).
	starved := func() bool {
		waited := min(time.Since(began), 2*wire.LongPoll)
		began = time.Now()
		return begun && (wait.committed || c.stores.Full()) && s.log.Starve(a.file, waited)
	}
	err := s.seekRoomLocked(ctx, need, a.footprint, wait)
	// It takes its turn at once, since a new write would have that while the caller takes its locks again.
	for err == nil && queued && need == pb.ReserveRequest_BEGUN && !s.ended && !starved() && !s.coversLocked(need, a.footprint) {
		queued = s.credit.asking
		err = s.seekRoomLocked(ctx, need, a.footprint, wait)
	}
	if err == nil && starved() {
		return syscall.ENOSPC
	}
	return err
}
