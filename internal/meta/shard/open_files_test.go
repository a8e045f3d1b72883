package shard

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestLateRequestsPinNothing(t *testing.T) {
	w := newWorld(t)
	g, ino := newGuests(w.shards[1]), realm.FileIno(1, 1)
	header := &pb.Header{Session: w.session, Pin: 3}
	g.attend(t.Context(), &pb.AttendRequest{Header: header, UnpinBelow: 5, Leaving: true}, func() {})
	g.attend(t.Context(), &pb.AttendRequest{Header: header, UnpinBelow: 4, Open: []uint64{uint64(ino)}, Leaving: true}, func() {})
	if err := g.pin(t.Context(), header, ino, realm.Live); err != nil || !g.condemn(w.read(ino), ino, 0) {
		t.Errorf("a file that its client has closed is pinned: %v", err)
	}
}

func TestAMissingStoreExcusesOnlyAHolderThatAttends(t *testing.T) {
	for _, c := range []struct{ degraded, attends, fenced bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		w := newWorld(t)
		w.writing("f")
		m := w.shards[1]
		g := newGuests(m)
		g.recall(w.ino("f"), realm.Session(w.session))
		fenced := false
		for range 2 * ticksIn(recallLimit) {
			if c.attends {
				g.attend(t.Context(), &pb.AttendRequest{Header: &pb.Header{Session: w.session}, Leaving: true}, func() {})
			}
			fenced = fenced || fences(g, m, serverTrouble{storeAway: c.degraded})
		}
		if fenced != c.fenced {
			t.Errorf("%+v: fenced is %v", c, fenced)
		}
	}
}

func TestASlowLinkSparesOnlyAHolderThatAttendsAndNotForEver(t *testing.T) {
	for _, c := range []struct{ attendsFor, fencedBy time.Duration }{
		{0, recallLimit + 2*wire.LongPoll}, {2 * sendingLimit, sendingLimit + recallLimit + time.Second},
	} {
		w := newWorld(t)
		w.writing("f")
		m := w.shards[1]
		g := newGuests(m)
		g.recall(w.ino("f"), realm.Session(w.session))
		ticks := 0
		for overdue := false; !overdue && ticks <= ticksIn(c.fencedBy); ticks++ {
			if ticks <= ticksIn(c.attendsFor) {
				g.attend(t.Context(), &pb.AttendRequest{Header: &pb.Header{Session: w.session}, Leaving: true, Sending: true}, func() {})
			}
			overdue = fences(g, m, serverTrouble{})
		}
		if ticks > ticksIn(c.fencedBy) || ticks < ticksIn(c.fencedBy-2*time.Second) {
			t.Errorf("%+v: it took %d ticks, want nearly %d", c, ticks, ticksIn(c.fencedBy))
		}
	}
}

func TestAHolderThatIsHeldUpIsSparedWhileAStoreIsDown(t *testing.T) {
	w := newWorld(t)
	w.writing("f")
	m := w.shards[1]
	g, whole := newGuests(m), m.cluster
	g.recall(w.ino("f"), realm.Session(w.session))
	fencedWithin := func(wait time.Duration) bool {
		for range ticksIn(wait) {
			g.attend(t.Context(), &pb.AttendRequest{Header: &pb.Header{Session: w.session}, Leaving: true, Sending: true}, func() {})
			if fences(g, m, serverTrouble{storeDown: troubleOf(MetaTrouble{}, m.cluster).storeDown}) {
				return true
			}
		}
		return false
	}
	m.cluster = whole.With(&pb.MapChange{Position: uint64(whole.Position) + 1, Stores: []*pb.Store{{Id: 1, Down: true}}})
	if fencedWithin(2 * sendingLimit) {
		t.Error("it was fenced while a store was down")
	}
	if m.cluster = whole; fencedWithin(wire.FenceAfter) || !fencedWithin(wire.FenceAfter) {
		t.Errorf("it did not get about %v from the store's return", wire.FenceAfter)
	}
}

// fences counts one tick, and reports whether a holder is overdue.
func fences(g *guests, m *Machine, trouble serverTrouble) bool {
	g.tend(m)
	return len(g.tendRecalls(m, func() serverTrouble { return trouble })) > 0
}
