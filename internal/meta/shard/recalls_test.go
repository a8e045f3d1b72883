package shard

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// recalled is a shard's leader that has recalled one lease.
type recalled struct {
	*guests
	t       *testing.T
	machine *Machine
	holder  uint64
	ino     realm.Ino
	written uint64
}

// conduct is what goes on for a while.
type conduct struct {
	silent  bool // The holder does not attend.
	stores  int  // How many members of a group store a new write every few seconds.
	delayed bool // A store is slow with a write.
	serverTrouble
}

func newRecalled(t *testing.T) *recalled {
	w := newWorld(t)
	w.writing("f")
	r := &recalled{guests: newGuests(w.shards[1]), t: t, machine: w.shards[1], holder: w.session, ino: w.ino("f")}
	r.recall(r.ino, realm.Session(r.holder))
	return r
}

func (r *recalled) fencedWithin(limit time.Duration, c conduct) bool {
	cluster := new(placement.Map).With(&pb.MapChange{
		Position: 1, Stores: []*pb.Store{{Id: 1}, {Id: 2}, {Id: 3}}, Groups: []*pb.Group{{Id: 1, Members: []uint32{1, 2, 3}}},
	})
	for i := range ticksIn(limit) {
		if !c.silent {
			r.attend(r.t.Context(), &pb.AttendRequest{Header: &pb.Header{Session: r.holder}, Leaving: true}, func() {})
		}
		if i%ticksIn(askStoresEvery) == 0 {
			replies := map[uint32]*pb.ProgressReply{1: {}, 2: {}, 3: {}}
			r.written++
			for store := range uint32(c.stores) {
				replies[store+1].Latest = []*pb.Version{{Group: 1, Session: r.holder, Number: r.written}}
			}
			if c.delayed {
				replies[3].Delayed = []uint64{r.holder}
			}
			r.noteProgress(cluster, r.lateHolders(), replies)
		}
		if fences(r.guests, r.machine, c.serverTrouble) {
			return true
		}
	}
	return false
}

func TestOnlyAHolderThatGetsNothingInIsFenced(t *testing.T) {
	for _, c := range []struct {
		conduct
		fenced bool
	}{
		{conduct{stores: 2}, false},
		{conduct{delayed: true}, false},
		{conduct{serverTrouble: serverTrouble{slowCommit: true}}, false},
		{conduct{}, true},
		{conduct{stores: 1}, true},
		{conduct{silent: true, stores: 3, delayed: true, serverTrouble: serverTrouble{slowCommit: true}}, true},
	} {
		r, limit := newRecalled(t), 2*wire.RecallPatience
		if c.fenced {
			limit = recallLimit + 2*wire.LongPoll
		}
		if fenced := r.fencedWithin(limit, c.conduct); fenced != c.fenced || r.isHopeless(r.ino, realm.Session(r.holder)) == c.fenced {
			t.Errorf("%+v: fenced is %v, and the recall is %+v", c, fenced, r.recalls[r.ino])
		}
	}
}

func TestSlowServersStopTheClockOfARecallAndDoNotResetIt(t *testing.T) {
	r := newRecalled(t)
	if r.fencedWithin(20*time.Second, conduct{}) || r.fencedWithin(time.Minute, conduct{serverTrouble: serverTrouble{slowCommit: true}}) {
		t.Error("it was fenced early")
	}
	if !r.fencedWithin(12*time.Second, conduct{}) {
		t.Error("a wedged holder got its time anew")
	}
}

// A mount ends a ring of copies by the time that it has been blamed for, whatever its other programs write.
func TestOtherWritesDoNotHideARecallsAgeFromItsHolder(t *testing.T) {
	r := newRecalled(t)
	r.fencedWithin(time.Minute, conduct{stores: 3})
	if counted := r.describeRecall(r.ino, false).CountedMilliseconds; counted != 60_000 {
		t.Errorf("%d ms have counted", counted)
	}
}

func TestAnOutageMakesNobodyGiveUpALease(t *testing.T) {
	r := newRecalled(t)
	if r.fencedWithin(2*wire.RecallPatience, conduct{serverTrouble: serverTrouble{outage: true}}) || r.isHopeless(r.ino, realm.Session(r.holder)) {
		t.Errorf("the outage has counted: %+v", r.recalls[r.ino])
	}
}
