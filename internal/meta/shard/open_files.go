package shard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// idleLimit is how long a silent session that is known to have nothing open is remembered.
	idleLimit = wire.FenceAfter + wire.LongPoll + time.Second

	// A snapshot's context reaches all of its writers within 0.7 s.
	minPushes     = 8
	pushEvery     = 5 * time.Millisecond
	maxPushRounds = 140
)

// guests is what a leader knows of the sessions that use its shard: which files
// they have open, and what they have yet to be told. Keeping it out of the Raft
// log makes an open cost no write. Its lock may be taken inside a View.
type guests struct {
	mu       sync.Mutex
	sessions map[realm.Session]*guest
	pinned   map[realm.Ino]int
	pinShare share.Ledger
	spills   map[uint64]*spill  // By credential.
	doomed   map[realm.Ino]bool // Orphans whose removal has been proposed.
	recalls  map[realm.Ino]*recall
	progress map[realm.Session]*holderProgress // Of the holders of old recalls.
	unheard  int                               // Guests whose open files are not known.
	flushes  uint64
	voided   uint64        // See pb.AttendReply.
	untold   []*guest      // Those whose contexts wait for tellPushed.
	pushed   chan struct{} // Holds a token if there may be any.
}

type guest struct {
	id     realm.Session
	caller credential.Holder // Who pays for its pins. It is known once there are any.
	ended  bool              // As of the last tick.

	pins    map[realm.Ino]uint64 // Each with its Header.pin.
	floor   uint64               // Its highest UnpinBelow. Whatever is below that comes late.
	unheard bool                 // It may have opened files under an earlier leader.
	silent  int                  // Ticks since it last attended, or pinned before its end.
	sending bool                 // See pb.AttendRequest.
	hungUp  time.Time            // When its latest Attend broke off, or zero if that has not.

	contexts map[realm.Ino]*pb.Context
	pushes   share.Peak // Of contexts.
	flush    uint64     // Asked of it,
	flushed  uint64     // and done.
	news     bool       // Something has not been sent yet.
	call     uint64     // Only its latest Attend is answered with news.
	changed  chan struct{}
}

// newGuests starts from nothing, so no orphan goes until every session has said
// what it has open, or has ended.
func newGuests(m *Machine) *guests {
	g := &guests{
		sessions: map[realm.Session]*guest{}, pinned: map[realm.Ino]int{},
		pinShare: share.Ledger{Own: ownPins, Common: commonPins}, spills: map[uint64]*spill{},
		doomed: map[realm.Ino]bool{}, recalls: map[realm.Ino]*recall{},
		unheard: len(m.sessions), voided: m.totals.Voided, pushed: make(chan struct{}, 1),
		flushes: m.totals.Index << 20, // Above what any earlier leader asked for.
	}
	for id := range m.sessions {
		g.guest(id).unheard = true
	}
	return g
}

func (g *guests) guest(id realm.Session) *guest {
	if g.sessions[id] == nil {
		g.sessions[id] = &guest{id: id, pins: map[realm.Ino]uint64{}, contexts: map[realm.Ino]*pb.Context{}, changed: make(chan struct{})}
	}
	return g.sessions[id]
}

func (s *guest) wake() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *guest) tell() {
	s.news = true
	s.wake()
}

// complete reports whether all open files are known.
func (g *guests) complete() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.unheard == 0
}

// unheardOf returns the sessions whose open files are not known.
func (g *guests) unheardOf() (ids []realm.Session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, s := range g.sessions {
		if s.unheard {
			ids = append(ids, id)
		}
	}
	return ids
}

// pin keeps an inode for a session, if the header asks for that.
func (g *guests) pin(ctx context.Context, header *pb.Header, ino realm.Ino, at realm.Position) error {
	if header.Pin == 0 || header.Session == 0 || at != realm.Live {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.doomed[ino] {
		return wire.Refused(syscall.ESTALE)
	}
	if s := g.guest(realm.Session(header.Session)); header.Pin >= s.floor {
		// A pass stays valid, and nothing bounds the sessions that have ended. So those must not be able to stay.
		if !s.ended {
			s.silent = 0
		}
		s.caller = wire.Caller(ctx)
		g.addPin(s, ino, header.Pin)
	}
	return nil
}

// isLate reports whether a session has since said that it no longer waits for a request that has a pin.
func (g *guests) isLate(header *pb.Header) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.sessions[realm.Session(header.Session)]
	return s != nil && header.Pin < s.floor
}

// splitPinned tells the inodes that a session has pinned already from the others.
func (g *guests) splitPinned(id realm.Session, inos []uint64) (pinned, others []uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	pins := g.guest(id).pins
	for _, ino := range inos {
		if _, has := pins[realm.Ino(ino)]; has {
			pinned = append(pinned, ino)
		} else {
			others = append(others, ino)
		}
	}
	return pinned, others
}

func (g *guests) addPin(s *guest, ino realm.Ino, pin uint64) {
	earlier, had := s.pins[ino]
	switch {
	case had:
		s.pins[ino] = max(earlier, pin)
	case g.pinShare.HasRoom(s.id, s.caller.Serial):
		s.pins[ino] = pin
		g.pinned[ino]++
		g.recount(s)
	default:
		if g.spills[s.caller.FirstSerial()] == nil {
			g.spills[s.caller.FirstSerial()] = &spill{subtrees: s.caller.Subtrees}
		}
		g.spills[s.caller.FirstSerial()].add(s.id, ino, pin)
	}
}

// recount follows each change to the number of a session's pins.
func (g *guests) recount(s *guest) {
	if g.pinShare.Note(s.id, s.caller.Serial, len(s.pins)) {
		s.pins = share.Repacked(s.pins)
	}
}

func (g *guests) isPinnedLocked(r records.Reader, ino realm.Ino) bool {
	for _, spilled := range g.spills {
		if spilled.keeps(r, ino) {
			return true
		}
	}
	return g.pinned[ino] > 0
}

func (g *guests) unpin(s *guest, ino realm.Ino) {
	delete(s.pins, ino)
	if g.pinned[ino]--; g.pinned[ino] == 0 {
		delete(g.pinned, ino)
	}
}

func (g *guests) heard(s *guest) {
	if s.unheard {
		s.unheard = false
		g.unheard--
	}
}

// condemn reports whether an orphan may go, and if so refuses further pins of it
// until forget. A lease on one that nobody has open is recalled.
func (g *guests) condemn(r records.Reader, ino realm.Ino, writer realm.Session) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isPinnedLocked(r, ino) {
		return false
	}
	if writer != 0 {
		g.recallLocked(ino, writer)
		return false
	}
	g.doomed[ino] = true
	return true
}

func (g *guests) forget(ino realm.Ino) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.doomed, ino)
}

// attends takes nil for a guest that has been forgotten.
func (s *guest) attends() bool { return s != nil && s.silent <= ticksIn(wire.LongPoll+time.Second) }

func (g *guests) push(id realm.Session, ino realm.Ino, context *pb.Context) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.guest(id)
	if len(s.contexts) == 0 {
		g.untold = append(g.untold, s)
	}
	s.contexts[ino] = context
	s.pushes.Shrunk(len(s.contexts))
	select {
	case g.pushed <- struct{}{}:
	default:
	}
}

// wakeAll answers some sessions' polls now, or their next ones at once.
func (g *guests) wakeAll(ids []realm.Session) {
	if len(ids) == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, id := range ids {
		g.guest(id).tell()
	}
}

// tellPushed wakes the sessions that have new contexts, a few at a time. Each
// then flushes, and thousands of flushes in one instant would hold up every save.
func (g *guests) tellPushed(ctx context.Context) {
	for {
		select {
		case <-g.pushed:
		case <-ctx.Done():
			return
		}
		g.mu.Lock()
		untold := g.untold
		g.untold = nil
		g.mu.Unlock()
		due := time.Now()
		for some := range slices.Chunk(untold, max(minPushes, len(untold)/maxPushRounds+1)) {
			if wait := time.Until(due); wait > 0 && wire.Sleep(ctx, wait) != nil {
				return
			}
			due = due.Add(pushEvery)
			g.mu.Lock()
			for _, s := range some {
				if len(s.contexts) > 0 {
					s.tell()
				}
			}
			g.mu.Unlock()
		}
	}
}

// leased returns the files whose leases a session has, and has been told of, unless they are void.
// It leaves out those whose pins have spilled, so the session takes their leases again.
func (g *guests) leased(m *Machine, id realm.Session) (files []uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for ino := range g.guest(id).pins {
		if m.leases[ino].session == id && !m.leases[ino].void {
			files = append(files, uint64(ino))
		}
	}
	slices.Sort(files)
	return files
}

// announce tells everyone if a rollback has voided leases.
func (g *guests) announce(voided uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if voided > g.voided {
		g.voided = voided
		for _, s := range g.sessions {
			s.tell()
		}
	}
}

// attend takes a session's report, calls pinned, and returns the session's news once there is any.
func (g *guests) attend(ctx context.Context, request *pb.AttendRequest, pinned func()) *pb.AttendReply {
	id := realm.Session(request.Header.Session)
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.guest(id)
	if request.UnpinBelow < s.floor {
		return &pb.AttendReply{}
	}
	s.caller = wire.Caller(ctx)
	g.report(s, request)
	pinned()
	s.call++
	s.wake()
	for call := s.call; !s.news && !request.Leaving && !request.Flushing; {
		ended := g.wait(ctx, s)
		if s.call != call {
			return &pb.AttendReply{}
		}
		if ended {
			if errors.Is(ctx.Err(), context.Canceled) {
				s.hungUp = time.Now()
			}
			break
		}
	}
	reply := &pb.AttendReply{Voided: g.voided}
	for ino, recall := range g.recalls {
		if recall.holder == id {
			reply.Recalls = append(reply.Recalls, uint64(ino))
		}
	}
	slices.Sort(reply.Recalls)
	for _, ino := range slices.Sorted(maps.Keys(s.contexts)) {
		reply.Contexts = append(reply.Contexts, &pb.AttendReply_NewContext{Ino: uint64(ino), Context: s.contexts[ino]})
	}
	if s.flush > s.flushed {
		reply.Flush = s.flush
	}
	clear(s.contexts) // If the reply is lost, the shard corrects the stores.
	s.news = false
	return reply
}

func (g *guests) report(s *guest, request *pb.AttendRequest) {
	g.heard(s)
	s.silent, s.hungUp, s.floor, s.sending = 0, time.Time{}, request.UnpinBelow, request.Sending
	if request.Flushed <= s.flush {
		s.flushed = max(s.flushed, request.Flushed)
	}
	for _, ino := range request.Open {
		g.addPin(s, realm.Ino(ino), request.UnpinBelow)
	}
	for ino, pin := range s.pins {
		if pin < request.UnpinBelow {
			g.unpin(s, ino)
		}
	}
	g.recount(s)
	g.spills[s.caller.FirstSerial()].unpinBelow(s.id, request.UnpinBelow)
}

// wait gives up the lock until a guest has changed, or the context has ended.
func (g *guests) wait(ctx context.Context, s *guest) (ended bool) {
	changed := s.changed
	g.mu.Unlock()
	defer g.mu.Lock()
	select {
	case <-changed:
		return false
	case <-ctx.Done():
		return true
	}
}

// flush has sessions commit their logs, and waits for those that attend.
func (g *guests) flush(ctx context.Context, ids []realm.Session) error {
	slices.Sort(ids)
	ids = slices.Compact(ids)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.flushes++
	number := g.flushes
	for _, id := range ids {
		s := g.guest(id)
		s.flush = number
		s.tell()
	}
	for _, id := range ids {
		for s := g.guest(id); s.flushed < number && g.sessions[id] == s; {
			if g.wait(ctx, s) {
				return ctx.Err()
			}
		}
	}
	return nil
}

func (g *guests) tendGuest(m *Machine, s *guest) {
	s.ended = m.sessions[s.id] == nil
	// Silence here proves nothing, since it is the timeline that fences. Only the end of a session ends its pins.
	if s.silent++; s.ended {
		g.heard(s) // Whatever it still sends, nobody waits for its report.
	}
	// A session that never attends would otherwise gather the contexts of all that it has ever written.
	maps.DeleteFunc(s.contexts, func(ino realm.Ino, _ *pb.Context) bool { return m.leases[ino].session != s.id })
	if s.pushes.Shrunk(len(s.contexts)) {
		s.contexts = share.Repacked(s.contexts)
	}
	idle := s.silent > ticksIn(idleLimit) && !s.unheard && len(s.pins) == 0 && !g.spills[s.caller.FirstSerial()].hasPinsOf(s.id)
	if idle || s.ended && s.silent > ticksIn(wire.LongPoll+time.Second) {
		for ino := range s.pins {
			g.unpin(s, ino)
		}
		g.recount(s)
		g.spills[s.caller.FirstSerial()].unpinAll(s.id)
		s.wake()
		delete(g.sessions, s.id)
	}
}

// tend counts a tick against every session.
func (g *guests) tend(m *Machine) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range g.sessions {
		g.tendGuest(m, s)
	}
	maps.DeleteFunc(g.spills, func(_ uint64, spilled *spill) bool { return spilled.age() })
}
