package readlease

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// BeginInTerm is Begin for a leader that may have been deposed, so the answer starts no term and grants nothing. It returns nil unless
// the session's term is from this table, and no change to what the lease covers is under way. It also does so if the lease could be granted.
func (t *Table) BeginInTerm(session realm.Session, claim *pb.LeaseClaim, lease wire.ReadLease) *Answer {
	t.mu.Lock()
	defer t.mu.Unlock()
	h, recent := t.holders[session], t.changing[lease]
	if !t.isAbout(h, claim) || recent.isQuietFor(session) || recent.changes > 0 || recent.relents(session) {
		return nil
	}
	t.acknowledgeLocked(h, claim)
	return &Answer{table: t, holder: h, noTerm: true}
}
