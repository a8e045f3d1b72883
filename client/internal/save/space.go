package save

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A write enters the log only against room at the stores that is certain (R18). Nothing may
// overtake it there, not even the deletion that would make room, so all waiting for room is done before.
//
// Room comes in two ways. Each heartbeat brings an allowance, which is the session's share of a part of
// the stores' margins, and costs no call. Whoever needs more reserves it at the stores of one group.

const (
	// commitPatience is how long a write that was refused waits for the log, whose commits may free room.
	commitPatience = 2 * time.Second
	// roomPatience is how long a write waits while room keeps coming back, and is never enough for it.
	roomPatience = 90 * time.Second
	// begunPatience takes its place for the rest of a write, which may itself be what keeps the room from coming.
	begunPatience = 15 * time.Second
)

// credit is what a session may still accept. Committer.mu guards it.
type credit struct {
	spent             int64 // The sum of the footprints of all the session's writes.
	allowed, reserved limit // Each by itself covers all that is unstaged.

	reservation stores.Reservation // While asking is set, only that caller uses it.
	asking      bool
	begun       int // How many writes that have begun wait for their turn to ask. They go first.
	returning   int // How many writes have sought room, and are on their way back to it.
	granted     time.Time
	scarce      bool // The stores' latest answer was a refusal, and not only because their room is reserved.
}

// limit is how far credit.spent may rise. New writes stop short of the end, so that one
// which has begun need not ask, and be cut short, if the disks fill up meanwhile.
type limit struct{ new, end int64 }

// limitAt returns a limit that has so many bytes to spare beyond what is needed.
func limitAt(needed, spare int64) limit { return limit{new: needed + spare/2, end: needed + spare} }

// settled returns how much of what the session has spent is on the stores' disks.
func (s *Session) settled() int64 { return s.credit.spent - s.log.Footprint() }

// coversLocked reports whether the session has certain room for a write.
func (s *Session) coversLocked(need pb.ReserveRequest_Need, footprint int64) bool {
	cr := &s.credit
	switch spent := cr.spent + footprint; {
	case footprint == 0:
		return true
	case need == pb.ReserveRequest_NEW:
		return spent <= cr.reserved.new || spent <= cr.allowed.new && !s.committer.stores.Full()
	default:
		return spent <= max(cr.reserved.end, cr.allowed.end)
	}
}

// allow takes the allowance in the answer to a heartbeat, with what was settled when that was sent.
func (s *Session) allow(settled int64, bytes uint64) {
	// A write() that has begun keeps the room that it was begun with.
	if allowed := limitAt(settled, int64(bytes)); allowed.end > s.credit.allowed.end || s.log.SplitWrites() == 0 {
		s.credit.allowed = allowed
	} else {
		s.credit.allowed.new = allowed.new
	}
}

// tendReservationLocked renews what the log still needs of a reservation, and gives the rest back.
func (s *Session) tendReservationLocked() {
	cr := &s.credit
	if s.ended || cr.asking || !cr.reservation.Held() || time.Since(cr.granted) < wire.HeartbeatEvery {
		return
	}
	if cr.returning == 0 { // A lease, or a question about a quota or a base, can take longer than a heartbeat, each time that a write comes back.
		if cr.reserved.new = 0; s.log.SplitWrites() == 0 { // As in allow.
			cr.reserved.end = 0
		}
	}
	s.committer.stores.Shrink(&cr.reservation, s.log.Footprint()+max(cr.reserved.end-cr.spent, 0))
}

// giveBackRoomLocked is for a session that ends without a fence, since the stores do not hear of that.
func (s *Session) giveBackRoomLocked() {
	if cr := &s.credit; !cr.asking && cr.reservation.Held() {
		s.committer.stores.Shrink(&cr.reservation, 0)
	}
}

// roomWait is one write's wait for room.
type roomWait struct {
	backoff   wire.Backoff
	committed bool          // The log has had its chance to free some.
	hoped     time.Duration // For how long room has been said to be coming,
	patience  time.Duration // and for how long it may be.
	left      time.Time     // When it last went back for its lease, after the stores had found room scarce.
}

// count adds the time since a step of the wait began. A pause of this process does not count.
func (w *roomWait) count(began time.Time) { w.hoped += min(time.Since(began), wire.LongPoll) }

// footprint returns the most that the write would take of each of its stores.
func (w *Write) footprint(n *Inode) int64 {
	offset, length := uint64(w.Offset), uint64(len(w.Data))
	if w.Append {
		offset = n.Size()
	}
	if w.Within {
		length = min(length, max(offset, n.Size())-offset)
	}
	if offset+length > realm.MaxFileSize {
		return 0
	}
	return writelog.FootprintOf(n, offset, int(length))
}

// seekRoomLocked makes one attempt to get room, or waits for a while. It gives up Committer.mu meanwhile.
func (s *Session) seekRoomLocked(ctx context.Context, need pb.ReserveRequest_Need, footprint int64, wait *roomWait) error {
	c := s.committer
	began := time.Now()
	if !wait.left.IsZero() { // Or a write's patience would grow with the number of the file's writers.
		wait.hoped += min(began.Sub(wait.left), wire.FenceAfter)
	}
	defer func() {
		if wait.left = (time.Time{}); s.credit.scarce {
			wait.left = time.Now()
		}
	}()
	if cr := &s.credit; cr.asking || cr.begun > 0 && need != pb.ReserveRequest_BEGUN {
		err := c.awaitTurnLocked(ctx, cr, need)
		if cr.scarce { // Or a write's patience would grow with the queue.
			wait.count(began)
		}
		return err
	}
	last := wait.committed || s.log.DirtyBytes() == 0
	outlook, err := s.reserveLocked(ctx, need, footprint, last && need != pb.ReserveRequest_ACCEPTED)
	refused := errors.Is(err, stores.ErrRefused)
	switch {
	case err == nil || s.ended:
		return nil
	case refused && !last:
		wait.committed = true
		return s.commitBrieflyLocked(ctx)
	case refused && need != pb.ReserveRequest_ACCEPTED && (outlook == stores.NoRoom || outlook == stores.RoomIsComing && wait.hoped >= wait.patience) && ctx.Err() == nil:
		return syscall.ENOSPC
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	_ = wait.backoff.Wait(ctx)
	if refused && outlook != stores.RoomIsReserved {
		wait.count(began)
	}
	return conn.Interrupted(ctx)
}

// awaitTurnLocked waits while another write asks for room, or is about to.
func (c *Committer) awaitTurnLocked(ctx context.Context, cr *credit, need pb.ReserveRequest_Need) error {
	if need != pb.ReserveRequest_BEGUN {
		return c.await(ctx, c.changed.Next())
	}
	cr.begun++
	err := c.await(ctx, c.changed.Next())
	if cr.begun--; !cr.asking {
		c.changed.Raise() // For those who have let it go first, in case it does not ask after all.
	}
	return err
}

// reserveLocked asks the stores for room. If they refuse, it can also find out whether some is coming.
func (s *Session) reserveLocked(
	ctx context.Context, need pb.ReserveRequest_Need, footprint int64, foresee bool,
) (outlook stores.Outlook, err error) {
	c := s.committer
	cr, accepted := &s.credit, s.log.Footprint()
	needed, kept := cr.spent+footprint, limit{}
	if need == pb.ReserveRequest_NEW && s.log.SplitWrites() > 0 { // As in allow.
		kept.end = cr.reserved.end
		accepted += max(kept.end-cr.spent, 0)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	// What the log needs is only a bound, so a new write waits to see what is left once that is committed.
	hoped := footprint
	if need == pb.ReserveRequest_BEGUN {
		hoped += accepted
	}
	var extra int64
	done := make(chan struct{})
	if !c.conn.Go(func() {
		defer close(done)
		extra, err = c.stores.Reserve(ctx, &cr.reservation, need, accepted, footprint)
		if foresee && errors.Is(err, stores.ErrRefused) {
			outlook = c.stores.Foresee(ctx, &cr.reservation, need, hoped)
		}
	}) {
		return stores.NoRoom, conn.ErrClosed
	}
	cr.asking, cr.reserved = true, kept
	c.mu.Unlock()
	<-done
	c.mu.Lock()
	if cr.asking, cr.scarce = false, errors.Is(err, stores.ErrRefused) && outlook != stores.RoomIsReserved; err == nil {
		cr.reserved, cr.granted = limitAt(needed, extra), time.Now()
		cr.reserved.end = max(cr.reserved.end, kept.end)
	}
	c.changed.Raise()
	return outlook, err
}

// commitBrieflyLocked starts to commit the log, and waits a little for that. The log then needs less
// room, and the stores can tell what its overwrites and truncations will free.
func (s *Session) commitBrieflyLocked(ctx context.Context) error {
	brief, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	for s.log.Cut(); s.log.DirtyBytes() > 0; {
		if s.committer.await(brief, s.committer.changed.Next()) != nil {
			break
		}
	}
	return conn.Interrupted(ctx)
}
