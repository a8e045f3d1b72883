package readlease

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A change that a late holder holds up is postponed, so that the changer's other commits go on.

const (
	// patience is how old a recall may get before a change that waits for it is postponed.
	patience = 25 * time.Millisecond
	// reserveTime is how long the leases of a postponed change are granted to nobody.
	reserveTime = 10 * wire.PostponeTime
)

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
			c.table.blame(r.holder, r.queued.Add(promptTime))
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
