package readlease

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// hold keeps a new leader's changes back while the leases of earlier leaders may be in use.
type hold struct {
	openAt  time.Time              // When every term that an earlier leader started has ended.
	awaited map[realm.Session]bool // Nil unless it is known who may have such a term. Table.mu guards it.
	lifted  chan struct{}          // Closed once it is known that nobody has.
}

// HoldOnlyFor says that no other session has a term from an earlier leader. It comes before any other use, and keeps the map.
func (t *Table) HoldOnlyFor(sessions map[realm.Session]bool) {
	if t.awaited = sessions; len(sessions) == 0 {
		close(t.lifted)
	}
}

// NoteClaim ends the hold for a session that has heard of this leader, and has thereby dropped its old leases.
func (t *Table) NoteClaim(session realm.Session, claim *pb.LeaseClaim) {
	if claim.Term != t.term || time.Now().After(t.openAt) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.awaited[session] {
		if delete(t.awaited, session); len(t.awaited) == 0 {
			close(t.lifted)
		}
	}
}

func (h *hold) wait(ctx context.Context) error {
	if left := time.Until(h.openAt); left > 0 {
		select {
		case <-h.lifted:
		case <-time.After(left):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
