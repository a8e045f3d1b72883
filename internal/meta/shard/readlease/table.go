// Package readlease is a shard leader's record of read leases (R17): which sessions may answer
// from their caches, and until when. Nothing here survives the leadership.
//
// A session uses its leases only during its term, which each answer to a read starts anew.
// Every answer also carries the recalls that the session has not acknowledged. So a change has
// to wait only for the holders whose terms are running, and only until they acknowledge or
// those terms end. An idle holder costs nothing, and may keep its cache for any time.
// A session that cannot trust its clocks asks for no term, and so always counts as idle.
//
// The invariant: if a change to what a lease covers has been applied, then every session that
// was granted the lease before has heard of its recall, or cannot start a term without hearing.
package readlease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/process/machine"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// quietTime is how long nothing is granted after another session's change. Directories
	// that are being rendered into thus have no holders for a save to wait for.
	quietTime = time.Second
	// A burst of up to maxBurst changes looks more like a publish than like rendering. After it, a
	// session that has been refused maxRefusals times gets the lease without waiting for quietTime.
	// A save makes fewer reads than that between two changes.
	maxBurst    = 8
	maxRefusals = 4
	// A lease that gains so many holders within a second is a sign that a job is being launched.
	crowdSize = 32
	// A session may take promptTime to acknowledge a recall. If what it takes beyond that adds
	// up to more than a term within slowWindow, it gets no term for banTime.
	promptTime = wire.LeaseTerm / 5
	slowWindow = time.Minute
	banTime    = 30 * time.Second

	// maxPerHolder bounds the leases of one session. Those of all may take one part in memoryShare of the
	// machine's memory, at up to leaseBytes each, and number leastRoom in any case.
	maxPerHolder = 16 << 10
	memoryShare  = 16
	leaseBytes   = 320
	leastRoom    = 2 << 20
	// A credential's share is ownLeases for each session, and half of that room (see package share). A lease counts
	// until its holder has acknowledged its recall, and has reported its open files since.
	ownLeases = 16
)

// Table is safe for concurrent use.
type Table struct {
	term uint64 // Raft's.
	room int    // For leases.
	hold

	mu       sync.Mutex
	serial   uint64 // Of the newest holder.
	holders  map[realm.Session]*holder
	shares   share.Ledger
	granted  map[wire.ReadLease]*grantees // Not recalled. It mirrors holder.leases.
	held     int                          // The pairs in granted.
	changing map[wire.ReadLease]*activity
	// unreported are recalls of leases under which files may be open.
	unreported []*recall
	// newcomers counts each contents lease's new holders since countedFrom, which is about a second ago at most.
	newcomers   map[wire.ReadLease]int
	countedFrom time.Time
}

// grantees are the holders of one lease.
type grantees struct {
	holders map[realm.Session]*holder
	peak    share.Peak
}

// all accepts nil.
func (g *grantees) all() map[realm.Session]*holder {
	if g == nil {
		return nil
	}
	return g.holders
}

// holder is what the table knows of a session. A session that gets a new one must empty its cache.
type holder struct {
	session    realm.Session
	credential uint64
	serial     uint64
	termEnd    time.Time                 // Zero once it has left.
	leases     map[wire.ReadLease]uint64 // Each with the tick of the latest request that it was granted to.
	// recalls are those not yet acknowledged. Their numbers are consecutive and end at latest.
	recalls  []*recall
	latest   uint64
	reported uint64 // It has listed its open files since hearing of the recalls up to this.
	tick     uint64 // Of the latest request that started a term.

	// It has held up changes for slowFor in the window that began at slowSince. That is counted up to slowUntil.
	slowFor              time.Duration
	slowSince, slowUntil time.Time
	bannedUntil          time.Time
}

// hasLeft reports whether the session has said that it has nothing open, and has had no term since.
func (h *holder) hasLeft() bool { return h.termEnd.IsZero() }

// owed returns how many recalls are kept for the session, at most.
func (h *holder) owed() int { return max(len(h.recalls), int(h.latest-h.reported)) }

// recountLocked follows a grant, an acknowledgement or a report. A recall leaves the count as it is.
func (t *Table) recountLocked(h *holder) {
	if t.shares.Note(h.session, h.credential, len(h.leases)+h.owed()) {
		h.leases, h.recalls = share.Repacked(h.leases), append([]*recall(nil), h.recalls...)
	}
}

type recall struct {
	holder *holder
	lease  wire.ReadLease
	number uint64
	// deadline is the end of the holder's term when the recall was queued. Later terms
	// begin with an answer that carries the recall.
	deadline time.Time
	queued   time.Time
	heard    chan struct{} // Closed once the holder has stopped using the lease. Nil if the deadline had passed.
	settled  bool
	index    uint64 // The Raft index that had been applied.
}

// activity is kept for a lease while changes are under way, and for quietTime afterwards.
type activity struct {
	changes int       // Under way.
	pending []*recall // Their deadlines had not passed when they were queued.
	// The latest change was the changer's. Others must wait until quietAt, and the
	// changer only for the change before its own.
	changer                 realm.Session
	quietAt, quietToChanger time.Time

	reserved time.Time // A change has been postponed, and is expected back by then.

	burst    int                   // Changes since the last quiet time.
	refusals map[realm.Session]int // Since the latest change.
}

// New returns the table of a leader that has just been elected in a Raft term.
func New(term uint64) *Table {
	room := max(leastRoom, int(machine.Memory()/memoryShare/leaseBytes))
	t := &Table{
		term: term, room: room, holders: map[realm.Session]*holder{}, shares: share.Ledger{Own: ownLeases, Common: room / 2},
		granted: map[wire.ReadLease]*grantees{}, changing: map[wire.ReadLease]*activity{}, hold: hold{lifted: make(chan struct{})},
	}
	if term > 1 {
		t.openAt = time.Now().Add(wire.LeaseTerm)
	}
	return t
}

// Answer gathers the leases that go with the answer to one read. Nil grants nothing.
type Answer struct {
	table   *Table
	holder  *holder
	tick    uint64
	latest  uint64 // The holder's, before anything was read.
	noTerm  bool
	crowded bool
	insists bool
	granted []wire.ReadLease
	decided map[wire.ReadLease]bool // Whether each lease that has been asked for was granted.
}

// Begin starts a session's new term. No later leader may have made its table before
// the request came, and the caller must not have read any record yet. Begin returns nil if a banned session asks for a term.
func (t *Table) Begin(session realm.Session, credential uint64, claim *pb.LeaseClaim, index uint64) *Answer {
	t.mu.Lock()
	defer t.mu.Unlock()
	h, now := t.holders[session], time.Now()
	if h == nil {
		t.serial++
		h = &holder{session: session, credential: credential, serial: t.serial, leases: map[wire.ReadLease]uint64{}}
		t.holders[session] = h
	}
	t.acknowledgeLocked(h, claim)
	switch {
	case claim.Termless: // It makes no change wait longer, so even a late holder may have it.
		if now.After(h.termEnd) {
			h.termEnd = now
		}
	case now.Before(h.bannedUntil):
		return nil
	case slices.ContainsFunc(h.recalls, (*recall).isAwaited):
		// A holder that kept renewing without acknowledging could hold up one change after another.
		return &Answer{table: t, holder: h, noTerm: true}
	default:
		h.termEnd = now.Add(wire.LeaseTerm)
	}
	h.tick = max(h.tick, claim.Tick)
	if len(h.leases) >= maxPerHolder {
		t.shedLocked(h, index, now)
	}
	return &Answer{table: t, holder: h, tick: claim.Tick, latest: h.latest, decided: map[wire.ReadLease]bool{}}
}

// shedLocked recalls a quarter of a holder's leases, to make room for those that it uses now.
func (t *Table) shedLocked(h *holder, index uint64, now time.Time) {
	for lease := range h.leases {
		if len(h.leases) <= maxPerHolder*3/4 {
			return
		}
		t.recallLocked(h, lease, index, now)
	}
}

// Grant reports whether the answer carries a lease. It must be called for each record in the
// answer, with the lease that covers the record, and before any further command is applied.
//
// The first decision about a lease stands. The holder keeps all that a lease covers in the
// answer, and a record that was read after a refusal may have changed since without a recall.
func (a *Answer) Grant(lease wire.ReadLease, allowed func() bool) bool {
	if a == nil || a.noTerm {
		return false
	}
	granted, decided := a.decided[lease]
	if !decided {
		granted = allowed() && a.add(lease)
		a.decided[lease] = granted
	}
	return granted
}

// Insist is Grant for a holder without a term, who may have a lease straight after a change, since the next one will not wait for it.
// It overrules a refusal, so no command may have been applied since the answer's first record was read.
func (a *Answer) Insist(lease wire.ReadLease, allowed func() bool) {
	if a != nil && !a.decided[lease] {
		delete(a.decided, lease)
		a.insists = true
		a.Grant(lease, allowed)
	}
}

func (a *Answer) add(lease wire.ReadLease) bool {
	t, h := a.table, a.holder
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holders[h.session] != h {
		return false
	}
	recent := t.changing[lease]
	if recent.isReserved() {
		return false
	}
	if !recent.isQuietFor(h.session) && !recent.relents(h.session) && (!a.insists || recent.changes > 0) {
		return false
	}
	if _, has := h.leases[lease]; !has {
		if len(h.leases) >= maxPerHolder || h.owed() >= maxPerHolder || t.held >= t.room || !t.shares.HasRoom(h.session, h.credential) {
			return false
		}
		if t.granted[lease] == nil {
			t.granted[lease] = &grantees{holders: map[realm.Session]*holder{}}
		}
		g := t.granted[lease]
		g.holders[h.session] = h
		g.peak.Shrunk(len(g.holders))
		t.held++
		a.crowded = t.drawsCrowdLocked(lease) || a.crowded
	}
	h.leases[lease] = max(h.leases[lease], a.tick)
	t.recountLocked(h)
	a.granted = append(a.granted, lease)
	return true
}

func (a *activity) isQuietFor(session realm.Session) bool {
	switch {
	case a == nil:
		return true
	case a.changes > 0:
		return false
	case a.changer == session:
		return !time.Now().Before(a.quietToChanger)
	}
	return !time.Now().Before(a.quietAt)
}

// drawsCrowdLocked counts a new holder, and reports whether many others have just come too. Holders
// that come back after a change do not count, since the change says nothing about their reading.
func (t *Table) drawsCrowdLocked(lease wire.ReadLease) bool {
	if lease.IsPlace() || t.changing[lease] != nil {
		return false
	}
	if time.Since(t.countedFrom) > time.Second {
		t.countedFrom, t.newcomers = time.Now(), map[wire.ReadLease]int{}
	}
	t.newcomers[lease]++
	return t.newcomers[lease] >= crowdSize
}

// Crowded reports whether the answer grants a lease that many sessions have just begun to hold.
func (a *Answer) Crowded() bool { return a != nil && a.crowded }

// relents reports whether a session has been refused often enough, and otherwise counts one more refusal.
func (a *activity) relents(session realm.Session) bool {
	if a.changes > 0 || a.burst > maxBurst {
		return false
	}
	if a.refusals[session] == maxRefusals {
		return true
	}
	if a.refusals == nil {
		a.refusals = map[realm.Session]int{}
	}
	a.refusals[session]++
	return false
}

// Finish returns what the reply carries.
func (a *Answer) Finish() *pb.Leases {
	if a == nil {
		return nil
	}
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	news := a.table.newsLocked(a.holder)
	news.NoTerm = a.noTerm
	// The holder takes the recalls first, so none of them may be newer than a grant.
	if a.holder.latest == a.latest {
		news.Granted = wire.EncodeLeases(a.granted)
	}
	return news
}

func (t *Table) newsLocked(h *holder) *pb.Leases {
	news := &pb.Leases{Term: t.term, Serial: h.serial, Latest: h.latest}
	for _, r := range h.recalls {
		news.Recalled = append(news.Recalled, uint64(r.lease))
	}
	return news
}

// News returns the recalls for the answer to a poll, or nil. It starts no term, since a
// deposed leader may still answer polls.
func (t *Table) News(session realm.Session) *pb.Leases {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.holders[session]
	if h == nil || len(h.recalls) == 0 {
		return nil
	}
	return t.newsLocked(h)
}

// Supersede returns news that makes a session drop the leases of earlier leaders, or nil if its
// claim shows that it has. Until then it may open files under them, which its report would lack.
func (t *Table) Supersede(claim *pb.LeaseClaim) *pb.Leases {
	if claim == nil || claim.Term >= t.term {
		return nil
	}
	return &pb.Leases{Term: t.term}
}

// Acknowledge notes which recalls a session has heard of.
func (t *Table) Acknowledge(session realm.Session, claim *pb.LeaseClaim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.acknowledgeLocked(t.holders[session], claim)
}

func (t *Table) isAbout(h *holder, claim *pb.LeaseClaim) bool {
	return h != nil && claim.GetTerm() == t.term && claim.Serial == h.serial
}

func (t *Table) acknowledgeLocked(h *holder, claim *pb.LeaseClaim) {
	if !t.isAbout(h, claim) {
		return
	}
	for len(h.recalls) > 0 && h.recalls[0].number <= claim.Heard {
		h.recalls[0].settle()
		h.recalls[0], h.recalls = nil, h.recalls[1:]
	}
	t.recountLocked(h)
}

// Reported notes that the files that a session had open when it made a claim are pinned now.
// A session that is leaving has ended its term, and has nothing open and no read under way.
func (t *Table) Reported(session realm.Session, claim *pb.LeaseClaim, leaving bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.holders[session]
	if !t.isAbout(h, claim) {
		return
	}
	h.reported = max(h.reported, min(claim.Heard, h.latest))
	if leaving && claim.Tick > h.tick {
		h.reported, h.termEnd = h.latest, time.Time{}
		for _, r := range h.recalls {
			r.settle()
		}
	}
	t.recountLocked(h)
}

// Change is a command on its way to the log. Until it ends, its leases are granted to nobody.
type Change struct {
	table   *Table
	session realm.Session
	leases  []wire.ReadLease
	waits   []*recall
	// Wake lists the sessions whose polls should be answered now.
	Wake []realm.Session
}

// Changer is the session for which a command is proposed. The zero Changer is a server.
type Changer struct {
	Session realm.Session
	// The session stopped using these leases at that tick, and takes none of them again until its
	// change has been answered. So nobody waits to hear that from it.
	Surrendered []uint64
	Tick        uint64
	// Kept are leases that the session keeps true by itself, so that they are not recalled from it.
	Kept []uint64
	// MayPostpone says that the session would rather offer the change again than have it wait for a late holder.
	MayPostpone bool
}

// ChangerOf returns the Changer that a request's header describes.
func ChangerOf(session uint64, header *pb.Header) Changer {
	return Changer{Session: realm.Session(session), Surrendered: header.Surrendered, Tick: header.Leases.GetTick(), Kept: header.Kept}
}

func (c Changer) surrenders(lease wire.ReadLease) bool {
	return slices.Contains(c.Surrendered, uint64(lease))
}

// Recall begins a change to what some leases cover.
func (t *Table) Recall(who Changer, leases []wire.ReadLease, index uint64) *Change {
	t.mu.Lock()
	defer t.mu.Unlock()
	change, now := &Change{table: t, session: who.Session, leases: leases}, time.Now()
	for _, lease := range leases {
		for _, h := range t.granted[lease].all() {
			if h.session == who.Session && slices.Contains(who.Kept, uint64(lease)) {
				continue
			}
			grantedAt := h.leases[lease]
			r := t.recallLocked(h, lease, index, now)
			// A late repeat of the request must not pass off a newer grant as surrendered.
			if h.session == who.Session && who.surrenders(lease) && grantedAt < who.Tick {
				r.settle()
			}
		}
		a := t.activityLocked(lease)
		a.changes++
		a.pending = slices.DeleteFunc(a.pending, func(r *recall) bool { return r.isOver(now) })
		for _, r := range a.pending {
			if r.holder.session != who.Session || !who.surrenders(lease) {
				change.waits, change.Wake = append(change.waits, r), append(change.Wake, r.holder.session)
			}
		}
	}
	return change
}

func (t *Table) activityLocked(lease wire.ReadLease) *activity {
	if t.changing[lease] == nil {
		t.changing[lease] = &activity{}
	}
	return t.changing[lease]
}

func (t *Table) recallLocked(h *holder, lease wire.ReadLease, index uint64, now time.Time) *recall {
	t.revokeLocked(h, lease)
	h.latest++
	r := &recall{holder: h, lease: lease, number: h.latest, deadline: h.termEnd, queued: now, index: index}
	h.recalls = append(h.recalls, r)
	if now.Before(r.deadline) {
		r.heard = make(chan struct{})
		a := t.activityLocked(lease)
		a.pending = append(a.pending, r)
	}
	if !lease.IsPlace() && !h.hasLeft() {
		t.unreported = append(t.unreported, r)
	}
	return r
}

func (t *Table) revokeLocked(h *holder, lease wire.ReadLease) {
	delete(h.leases, lease)
	g := t.granted[lease]
	if delete(g.holders, h.session); len(g.holders) == 0 {
		delete(t.granted, lease)
	} else if g.peak.Shrunk(len(g.holders)) {
		g.holders = share.Repacked(g.holders)
	}
	t.held--
}

// settle ends the waits for a recall. It needs the table's lock.
func (r *recall) settle() {
	if r.isAwaited() {
		r.settled = true
		close(r.heard)
	}
}

// isAwaited reports whether a recall came during a term and is unsettled. It needs the table's lock.
func (r *recall) isAwaited() bool { return r.heard != nil && !r.settled }

func (r *recall) isOver(now time.Time) bool {
	select {
	case <-r.heard:
		return true
	default:
		return !now.Before(r.deadline)
	}
}

// Wait returns once no session can use the change's leases, which takes one term at most.
func (c *Change) Wait(ctx context.Context) error {
	began := time.Now()
	if len(c.leases) > 0 {
		if err := c.table.wait(ctx); err != nil {
			return err
		}
	}
	var slowest *holder
	for _, r := range c.waits {
		if r.isOver(time.Now()) {
			continue
		}
		slowest = r.holder
		timer := time.NewTimer(time.Until(r.deadline))
		select {
		case <-r.heard:
		case <-timer.C:
		case <-ctx.Done():
		}
		timer.Stop()
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	// Only one is blamed, because an overloaded leader finds all of its holders slow.
	if slowest != nil {
		c.table.blame(slowest, began.Add(promptTime))
	}
	return nil
}

// blame notes that a holder has held up a change since the given time. One pause gets it no ban.
func (t *Table) blame(h *holder, since time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if !now.After(since) {
		return
	}
	if now.Sub(h.slowSince) > slowWindow {
		h.slowSince, h.slowFor = now, 0
	}
	h.slowFor += min(now.Sub(since), now.Sub(h.slowUntil)) // Several changes may have waited together.
	h.slowUntil = now
	if h.slowFor > wire.LeaseTerm {
		h.bannedUntil = now.Add(banTime)
	}
}

// End must follow Recall, unless Postpone does, once the command has been applied or can no longer be.
func (c *Change) End() {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	for _, lease := range c.leases {
		a := c.table.changing[lease]
		a.changes--
		if a.changer != c.session {
			a.changer, a.quietToChanger = c.session, a.quietAt
		}
		now := time.Now()
		if now.After(a.quietAt) {
			a.burst = 0
		}
		a.reserved = time.Time{}
		a.quietAt, a.burst, a.refusals = now.Add(quietTime), a.burst+1, nil
	}
}

// OrphansFrom returns a Raft index after which no orphan may be removed yet, if there is one.
// An open under a lease sends nothing, so a file that lost its last name after a recall may be
// open at a holder that has not reported since.
func (t *Table) OrphansFrom() (index uint64, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropReportedLocked()
	for _, r := range t.unreported {
		if !found || r.index < index {
			index, found = r.index, true
		}
	}
	return index, found
}

// Unreported returns the sessions that OrphansFrom waits for, each with the index of its oldest recall.
func (t *Table) Unreported() map[realm.Session]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropReportedLocked()
	oldest := map[realm.Session]uint64{}
	for _, r := range slices.Backward(t.unreported) {
		oldest[r.holder.session] = r.index
	}
	return oldest
}

func (t *Table) dropReportedLocked() {
	t.unreported = slices.DeleteFunc(t.unreported, func(r *recall) bool { return r.number <= r.holder.reported })
}

// Sweep forgets the changes that are long over, and the sessions that have ended. If the table
// or their credential's share is nearly full, it also forgets those that have left, which will then empty their caches.
func (t *Table) Sweep(ended func(realm.Session) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	for lease, a := range t.changing {
		a.pending = slices.DeleteFunc(a.pending, func(r *recall) bool { return r.isOver(now) })
		if a.changes == 0 && len(a.pending) == 0 && now.After(a.quietAt) && !a.isReserved() {
			delete(t.changing, lease)
		}
	}
	for session, h := range t.holders {
		// A session that has ended may not know it, and so may still use its term.
		gone := ended(session) && now.After(h.termEnd)
		crowded := t.held >= t.room*7/8 || t.shares.Drawn(h.credential) >= t.shares.Common*7/8
		if !gone && (!crowded || !h.hasLeft()) {
			continue
		}
		for lease := range h.leases {
			t.revokeLocked(h, lease)
		}
		delete(t.holders, session)
		t.shares.Note(session, 0, 0)
		if gone {
			h.reported = h.latest // Its open files have lost their pins with it.
		}
	}
	t.dropReportedLocked()
}

// Held returns how many leases are granted.
func (t *Table) Held() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held
}
