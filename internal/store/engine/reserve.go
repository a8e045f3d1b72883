package engine

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// maxReservations is far more sessions than a cluster has.
	maxReservations = 1 << 16
	// pressedFor is how long a refusal makes compaction work as it does on a full store.
	pressedFor = 5 * time.Second
	// A session gets one part in extraOneIn of the free room, at most, beyond what it needs.
	extraOneIn = 8
	// leastShare has room for the longest write, which is reserved in one piece.
	leastShare = 2 << 30
)

// Need says what a reservation is for, and so how much of the margin it may take.
type Need int

// The needs, from the one that is refused first.
const (
	NewWrite      Need = iota // None of it has been accepted.
	BegunWrite                // Its first pieces have.
	AcceptedWrite             // It cannot be refused any more.
)

// Payer is the credential whose share a reservation counts against.
type Payer uint64

// Unbounded is the Payer of those who are trusted with all the room.
const Unbounded Payer = 0

// holding is the sum of one payer's reservations.
type holding struct {
	count int
	bytes int64
}

// Reservation is room that is kept for a session's writes. It survives a restart (recorded.go).
type Reservation struct {
	Number uint64 // Orders the session's requests.
	Bytes  int64  // What its writes have yet to use.
	Payer  Payer

	renewed time.Time
}

// roomBeside returns what is free above the margin, if so many bytes are reserved. It may be negative.
func (s *space) roomBeside(reserved int64) int64 {
	return s.free() - s.promised - reserved - s.reserve() - s.margin()
}

// fits reports whether a need can be met, if others have reserved so many bytes. A new write may reach
// into the margin, so that only a store which says that it is full refuses an ordinary one.
func (s *space) fits(need Need, bytes, reserved int64) bool {
	room := s.roomBeside(reserved)
	switch {
	case time.Since(s.ranOutAt) < ranOutFor:
		return false
	case need == NewWrite:
		return !s.judgeFull() && room > 0 && bytes <= room+s.margin()/2
	case need == BegunWrite:
		return bytes <= room+s.margin()*3/4
	}
	return bytes <= room+s.margin()-segmentSizeFor(s.capacity) // Segments grow ahead of their writes.
}

// withheld returns the room that a payer must leave unreserved, if other payers have reserved so many bytes.
// Reserving costs nothing, so one credential could otherwise keep all others out. It is half of what
// lies beyond one more margin, so that a farm on one credential can still fill a store to the brim,
// and it always leaves the payer leastShare, so that no write is refused for its length alone.
func (s *space) withheld(payer Payer, others int64) int64 {
	if payer == Unbounded {
		return 0
	}
	room := s.roomBeside(others)
	return max(min((room-s.margin())/2, room-leastShare), 0)
}

// closedTo returns the bytes that a session cannot have: the other sessions', and what its payer must leave.
func (s *space) closedTo(session uint64, payer Payer) int64 {
	return s.reserved - s.reservations[session].Bytes + s.withheld(payer, s.reserved-s.holdings[payer].bytes)
}

// mayAdd reports whether the table has a place for a payer, who gets no more of them than it leaves.
func (s *space) mayAdd(payer Payer) bool {
	free := maxReservations - len(s.reservations)
	return free > 0 && (payer == Unbounded || s.holdings[payer].count < free)
}

func (s *space) setReservation(session uint64, r Reservation) {
	if s.reservations == nil {
		s.reservations, s.holdings = map[uint64]Reservation{}, map[Payer]holding{}
	}
	s.endReservation(session)
	s.reservations[session] = r
	s.count(r.Payer, 1, r.Bytes)
}

func (s *space) endReservation(session uint64) {
	if r, found := s.reservations[session]; found {
		delete(s.reservations, session)
		s.count(r.Payer, -1, -r.Bytes)
	}
}

func (s *space) count(payer Payer, reservations int, bytes int64) {
	s.reserved += bytes
	if had := s.holdings[payer]; had.count+reservations == 0 {
		delete(s.holdings, payer)
	} else {
		s.holdings[payer] = holding{count: had.count + reservations, bytes: had.bytes + bytes}
	}
}

// Reserve replaces a session's reservation, unless there is no room. It adds as much of the
// extra bytes as can be spared, and returns how many those were.
func (e *Engine) Reserve(session uint64, wanted Reservation, need Need, extra int64) (added int64, granted bool) {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	had, known := s.reservations[session]
	if known && wanted.Number <= had.Number || !known && !s.mayAdd(wanted.Payer) {
		return 0, false
	}
	closed := s.closedTo(session, wanted.Payer)
	if granted = need == AcceptedWrite && wanted.Bytes <= had.Bytes || s.fits(need, wanted.Bytes, closed); granted {
		added = min(extra, max(s.roomBeside(closed)-wanted.Bytes, 0)/extraOneIn)
		wanted.Bytes += added
	} else {
		wanted.Bytes, s.refusedAt = had.Bytes, time.Now()
	}
	wanted.renewed = time.Now()
	s.setReservation(session, wanted)
	return added, granted
}

// EndReservations frees what sessions had reserved.
func (e *Engine) EndReservations(sessions []uint64) {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, session := range sessions {
		s.endReservation(session)
	}
}

func (s *space) endOldReservations() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for session, r := range s.reservations {
		if time.Since(r.renewed) >= wire.ReservationTerm {
			s.endReservation(session)
		}
	}
}

// pressed reports whether somebody is waiting for room.
func (s *space) pressed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.judgeFull() || time.Since(s.refusedAt) < pressedFor
}

// CouldReserve reports whether a session may get some room without any garbage being freed. A new write can
// wait to see how much the others use of theirs. One that has begun cannot: its last piece keeps room
// reserved until it is over, so two such would wait for each other.
func (e *Engine) CouldReserve(session uint64, payer Payer, need Need, bytes int64) bool {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	if need == NewWrite {
		return s.fits(need, bytes, s.withheld(payer, -s.promised)-s.promised)
	}
	return s.fits(need, bytes, s.closedTo(session, payer))
}

// HasAmpleRoom reports whether so many bytes would leave the store far from full, if nothing were reserved.
func (e *Engine) HasAmpleRoom(bytes int64) bool {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fits(NewWrite, bytes, 0) && bytes+s.margin() <= s.roomBeside(0)
}

// WouldTake reports whether a session's write of some size would be admitted now.
func (e *Engine) WouldTake(session uint64, size int64) bool {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.admits(session, size) {
		return time.Since(s.ranOutAt) >= ranOutFor
	}
	s.refusedAt = time.Now()
	return !s.beyondCapacity(size) && size <= s.slack+s.spendable && s.available+s.slack-s.promised-size >= s.forIndex()
}

// Reclaiming reports whether garbage, other than the trash, is on its way back to the disk, as long as somebody waits for room.
func (e *Engine) Reclaiming() bool {
	e.mu.RLock()
	defer e.mu.RUnlock()
	k := &e.keeper
	k.mu.Lock()
	spares, failing := len(k.spares), time.Since(k.failedAt) < pressedFor
	k.mu.Unlock()
	// While turns fail, only dead segments count: compaction needs room too.
	for _, s := range e.catalog.unsealed {
		wasteful := s.end-s.footprint() >= minGarbage && float64(s.footprint()) < worthWhenFull*float64(s.end)
		if s.footprint() == 0 || wasteful && !failing {
			return true
		}
	}
	for _, ranking := range e.rankings() {
		if _, s := ranking.after(rank{}); s != nil && (s.footprint() == 0 || s.failures == 0 && !failing) {
			return true
		}
	}
	return spares > 0 || k.removing.Load()
}

// LastWrite returns when a client last wrote.
func (e *Engine) LastWrite() time.Time { return time.Unix(0, e.lastWrite.Load()) }
