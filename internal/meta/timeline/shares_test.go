package timeline

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/schedule"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const top = uint64(realm.Root)

// supervisor asks a lone leader, whose restores never get anywhere.
type supervisor struct {
	*leader
	ctx            context.Context
	session, count uint64
	uid            uint32
}

func (l *leader) supervisor(t *testing.T, serial uint64, subtrees ...realm.Ino) *supervisor {
	s := &supervisor{leader: l, ctx: wire.WithCaller(t.Context(), credential.Holder{Role: credential.Supervisor, Serial: serial, Subtrees: subtrees})}
	opened, err := l.openForTest(s.ctx, serial)
	if err != nil {
		t.Fatal(err)
	}
	s.session = opened.Session
	return s
}

func (s *supervisor) schedule() error {
	s.count++
	add := &pb.Schedule{Dir: top, EveryNanoseconds: int64(time.Hour), Last: 1, Uid: s.uid, Asker: s.count} // The leader takes no word for the last.
	return second(s.keep(s.ctx, &pb.KeepRequest{Ticket: &pb.Ticket{Session: s.session, Number: s.count}, What: &pb.KeepRequest_Add{Add: add}}))
}

func TestALimitedSupervisorLeavesSchedulesForTheOthers(t *testing.T) {
	l := loneLeader(t)
	vendor, other, studio := l.supervisor(t, 1, realm.Root), l.supervisor(t, 2, realm.Root), l.supervisor(t, 3)
	for _, c := range []struct {
		*supervisor
		want int
	}{{vendor, schedule.Max / 2}, {other, schedule.Max / 4}, {studio, schedule.Max / 4}} {
		added := 0
		for c.schedule() == nil {
			added++
		}
		if added != c.want {
			t.Errorf("session %d has added %d schedules, not %d", c.session, added, c.want)
		}
	}
}

func TestAUserLeavesSchedulesForTheOthersOnHerMount(t *testing.T) {
	for places, subtrees := range map[int][]realm.Ino{schedule.Max: nil, schedule.Max / 2: {realm.Root}} {
		mount := loneLeader(t).supervisor(t, 1, subtrees...)
		for _, user := range []struct {
			uid  uint32
			want int
		}{{1000, places / 2}, {1001, places / 4}, {0, places / 4}} {
			added := 0
			for mount.uid = user.uid; mount.schedule() == nil; {
				added++
			}
			if added != user.want {
				t.Errorf("user %d has taken %d of %d places, not %d", user.uid, added, places, user.want)
			}
		}
	}
}

// cloner returns a function that begins a clone for a limited credential, or with 0 for another.
func cloner(t *testing.T) (update, func(asker uint64) syscall.Errno) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest, DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	u := update{Machine: &Machine{}, state: kv.NewState(db)}
	_ = u.Load(db)
	taken := u.createSnapshot(&pb.Snapshot{Dir: top, Name: []byte("s")}).Snapshot
	return u, func(asker uint64) syscall.Errno {
		job := &pb.Restore{Snapshot: taken, Source: &pb.Place{Dir: top}, Target: &pb.Place{Dir: top, Name: fmt.Append(nil, u.totals.Restores)}}
		return syscall.Errno(u.beginRestore(&pb.RestoreRequest{Ticket: &pb.Ticket{}, Restore: job, SnapshotName: taken.Name, Asker: asker}).Errno)
	}
}

func TestALimitedSupervisorLeavesRoomForOthersRollbacks(t *testing.T) {
	u, clone := cloner(t)
	for clone(1) == 0 {
		u.abortRestore(u.restores[u.totals.Restores], syscall.ECANCELED) // It keeps its place until its copies are gone.
	}
	if waits, other := clone(1), clone(2); waits != syscall.EAGAIN || other != 0 {
		t.Errorf("beside %d clones, their credential's next gets %d and another's %d", len(u.restores), waits, other)
	}
	for clone(0) == 0 {
		continue
	}
	if len(u.restores) != maxRunning {
		t.Errorf("a credential without limits stops at %d", len(u.restores))
	}
}

func TestALimitedSupervisorCannotUseUpTheNumbersOfRollbacks(t *testing.T) {
	u, clone := cloner(t)
	u.totals.Restores = realm.MaxRestores - 100 // As if it had been at it for long.
	for _, c := range []struct{ asker, want uint64 }{{1, 50}, {2, 25}, {1, 0}, {0, 25}} {
		before := u.totals.Restores
		for clone(c.asker) == 0 {
			u.forgetRestore(u.restores[u.totals.Restores])
		}
		if begun, errno := u.totals.Restores-before, clone(c.asker); begun != c.want || errno != syscall.ENOSPC {
			t.Errorf("credential %d has begun %d clones, not %d, and then gets %v", c.asker, begun, c.want, errno)
		}
	}
}

func TestASupervisorWithoutLimitsLeavesNumbersOfRollbacksToo(t *testing.T) {
	u, clone := cloner(t)
	u.totals.Restores, u.totals.Level = realm.MaxRestores-100, int32(level.Three)
	u.caller = &pb.Holder{Serial: 7, Role: uint32(credential.Supervisor)}
	from := kv.Get[pb.Snapshot](u.state, snapshotKeys.Uint(top).Bytes([]byte("s")))
	for errno := uint32(0); errno == 0; {
		job := &pb.Restore{Snapshot: from, Source: &pb.Place{Dir: top}, Target: &pb.Place{Dir: top, Name: []byte("clone")}}
		errno = u.beginRestore(&pb.RestoreRequest{Ticket: &pb.Ticket{}, Restore: job, SnapshotName: from.Name}).Errno
		u.forgetRestore(job)
	}
	if left := realm.MaxRestores - u.totals.Restores; left != 50 || clone(0) != 0 {
		t.Errorf("it has left %d of 100", left)
	}
}
