package readlease

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// This file limits the harm that a holder can do by acknowledging late, whether it is paused or hostile.
// The change that it holds up is postponed, so that the changer's other commits go on. The holder then
// gets only short terms for a while, so that it cannot hold up the next change.

const (
	// patience is how old a recall may get before a change that waits for it is postponed.
	patience = 25 * time.Millisecond
	// reserveTime is how long the leases of a postponed change are granted to nobody.
	reserveTime = 10 * wire.PostponeTime
	// A holder is late if a change has had to wait for a recall that is older than promptTime.
	// It then gets short terms for probation.
	promptTime = wire.LeaseTerm / 5
	probation  = time.Minute
)

// suspicion keeps a late holder from starting afresh in a new session. It spares the sessions
// that were open already, because a whole farm may share one credential.
type suspicion struct {
	after realm.Position // It covers the sessions that were opened after this,
	until time.Time      // for this long.
}

// Reader says who asks for leases, and when.
type Reader struct {
	Credential uint64         // Its serial number, or 0 without TLS.
	Position   realm.Position // The shard's.
}

// For must come before Grant. A renewal grants nothing, and does not need it.
func (a *Answer) For(reader Reader) {
	if a != nil {
		a.reader = reader
	}
}

func (t *Table) isOnProbationLocked(h *holder, now time.Time) bool {
	s := t.suspects[h.credential]
	return now.Before(h.lateUntil) || now.Before(s.until) && realm.Position(h.session) > s.after
}

// startTermLocked reports whether the new term is a short one. It shortens none that is running.
func (t *Table) startTermLocked(h *holder, now time.Time) (short bool) {
	short = t.isOnProbationLocked(h, now)
	end := now.Add(wire.LeaseTerm)
	if short {
		end = now.Add(wire.LeaseTerm / wire.ShortTermDivisor)
	}
	if end.After(h.termEnd) {
		h.termEnd = end
	}
	return short
}

// admitsLocked refuses a holder on probation while a full term of its own is still running.
func (t *Table) admitsLocked(h *holder, reader Reader) bool {
	h.credential, t.position = reader.Credential, max(t.position, reader.Position)
	now := time.Now()
	return !t.isOnProbationLocked(h, now) || h.termEnd.Sub(now) <= wire.LeaseTerm/wire.ShortTermDivisor
}

// blame notes that a change has been waiting for a recall until now.
func (t *Table) blame(r *recall) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h, now := r.holder, time.Now()
	if now.Sub(r.queued) <= promptTime {
		return
	}
	h.lateUntil = now.Add(probation)
	if h.credential != 0 {
		t.suspects[h.credential] = suspicion{t.position, h.lateUntil}
	}
}

// IsHeldUp waits briefly, and reports whether Wait would then still have to wait for a holder.
func (c *Change) IsHeldUp(ctx context.Context) bool {
	for _, r := range c.waits {
		if r.isOver(time.Now()) {
			continue
		}
		timer := time.NewTimer(min(time.Until(r.deadline), time.Until(r.queued.Add(patience))))
		select {
		case <-r.heard:
		case <-timer.C:
		case <-ctx.Done():
		}
		timer.Stop()
		if !r.isOver(time.Now()) {
			c.table.blame(r)
			return true
		}
	}
	return false
}

// Postpone takes the place of End for a change that is not proposed now, and is offered again soon.
// Its recalls stay under way, and no new holder can get in its way meanwhile.
func (c *Change) Postpone() {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	for _, lease := range c.leases {
		a := c.table.changing[lease]
		a.changes, a.reserved = a.changes-1, time.Now().Add(reserveTime)
	}
}

// isReserved accepts nil.
func (a *activity) isReserved() bool { return a != nil && time.Now().Before(a.reserved) }
