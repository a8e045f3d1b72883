package shard

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each test here is a way to get the design wrong, and shows that we have not.

func TestPitfallWriteFallsWhereItsContextSays(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a")
	old := w.write("a/f")
	late, _ := w.writing("a/f")
	s := w.snapshot("a")
	w.do(late)
	w.holds(s, "f", old)
	if totals := w.shards[w.ino("a").Shard()].totals; totals.LateClones != 1 || totals.ContextClones != 0 {
		t.Errorf("the clone is not counted as late: %v", totals)
	}
}

func TestPitfallSnapshotWaitsOnlyForTheShardsOfDirectories(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	old := w.write("a/f")
	w.do(w.renaming("a/f", "b/f"))
	s := w.snapshot("b")
	w.write("b/f")
	w.holds(s, "f", old)
}

func TestSnapshotDoesNotWaitForShardsThatHoldNothingOfIt(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	if s := w.snapshot("a"); w.shards[w.ino("b").Shard()].totals.Position >= s.Sequence {
		t.Error("the snapshot of a waited for the shard of b")
	}
}

// Also: membership is worked out when locking, not at the entry; and a shard
// applies a snapshot only when it holds no locks.
func TestPitfallPartIsAppliedBeforeItsEntry(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	version := w.write("a/f")
	rename := w.begin(w.renaming("a/f", "b/f"))
	rename.prepare()
	before := w.snapshot("")
	rename.decide(true)
	after := w.snapshot("")
	w.holds(before, "a/f", version)
	w.holds(before, "b/f", nil)
	w.holds(after, "a/f", nil)
	w.holds(after, "b/f", version)
}

func TestPitfallPrepareArrivesAfterItsAbort(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	w.write("a/f")
	rename := w.begin(w.renaming("a/f", "b/f"))
	rename.decide(false)
	w.advance()
	if rename.prepare() {
		t.Error("the late prepare succeeded")
	}
	rename.decide(true)
	if w.unlocked(); w.ino("a/f") == 0 || w.ino("b/f") != 0 {
		t.Error("the second decision took effect")
	}
}

func TestPitfallRmdirDoesNotLockEmptiness(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	w.write("b/f")
	create, moveIn := w.making("a/f", syscall.S_IFREG), w.begin(w.renaming("b/f", "a/f"))
	w.open()
	rmdir := w.begin(w.removing("a"))
	rmdir.prepare()
	w.open()
	if err, _ := w.offer(w.next(), create).(error); !errors.Is(err, errLocked) {
		t.Fatalf("creating in a directory that is being removed: %v", err)
	}
	rmdir.decide(true)
	w.advance()
	if errno := w.try(create); errno != syscall.ENOENT {
		t.Errorf("creating in a removed directory: %v", errno)
	}
	if moveIn.prepare() {
		t.Error("a rename into a removed directory was prepared")
	}
}

func TestPitfallRenameLeavesOutTheShardOfTheInode(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b", "c")
	old := w.write("a/f")
	w.do(w.renaming("a/f", "b/f"))
	w.do(w.renaming("b/f", "c/f"))
	w.snapshot("b")
	s := w.snapshot("c")
	w.write("c/f")
	w.holds(s, "f", old)
	w.drop(s)
	w.judges(old, pb.JudgeReply_RELEASED)
}

func TestPitfallMembershipIgnoresOtherHardLinks(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	old := w.write("a/f")
	w.do(&pb.Step{Op: &pb.Step_Link{Link: &pb.Link{Ino: uint64(w.ino("a/f")), Place: w.place("b/g")}}})
	s := w.snapshot("b")
	w.write("a/f")
	w.holds(s, "g", old)
}

func TestPitfallMembershipIsJudgedByTodaysTree(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b", "a/shot", "a/shot/frames")
	old := w.write("a/shot/frames/f")
	left, entered := w.snapshot("a"), w.snapshot("b")
	w.do(w.renaming("a/shot", "b/shot"))
	w.write("b/shot/frames/f")
	w.holds(left, "shot/frames/f", old)
	w.holds(entered, "shot/frames/f", nil)
	w.drop(left)
	w.judges(old, pb.JudgeReply_RELEASED)
}

func TestPitfallAnySnapshotAnywhereKeepsAVersion(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	old := w.write("a/f")
	w.snapshot("b")
	w.advance()
	w.write("a/f")
	w.judges(old, pb.JudgeReply_RELEASED)
}

func TestPitfallDeletingASnapshotReleasesAllThatIsFiledUnderIt(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	old := map[string]*pb.Version{}
	for i := range 2 * trimBudget {
		old[fmt.Sprint(i)] = w.write(fmt.Sprint("a/", i))
	}
	older := w.snapshot("a")
	for name := range old {
		w.do(w.renaming("a/"+name, "b/"+name))
	}
	newer := w.snapshot("b")
	for name := range old {
		w.write("b/" + name)
	}
	w.drop(newer)
	for name, version := range old {
		w.holds(older, name, version)
	}
	w.drop(older)
	for _, version := range old {
		w.judges(version, pb.JudgeReply_RELEASED)
	}
}

func TestPitfallCanStillCommitIsJudgedByTheTimeline(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a")
	step, version := w.writing("a/f")
	late, abandoned := w.writing("a/g")
	w.fence()
	w.judges(version, pb.JudgeReply_STAGED)
	w.do(step)
	w.advance()
	w.judges(version, pb.JudgeReply_NAMED)
	w.judges(abandoned, pb.JudgeReply_RELEASED)
	if err, _ := w.offer(w.next(), late).(error); !wire.Is(err, pb.Failure_FENCED) {
		t.Errorf("P5: a commit after the fence: %v", err)
	}
}

func TestPitfallOperationPreparedBeforeAFenceIsDecidedAfterIt(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	w.write("a/f")
	rename := w.begin(w.renaming("a/f", "b/f"))
	rename.prepare()
	w.fence()
	rename.decide(true)
	if w.unlocked(); w.ino("b/f") != 0 {
		t.Error("P5: a fenced session's rename took effect")
	}
}

func TestPitfallAbandonedVersionWaitsForItsSessionToEnd(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a")
	step, abandoned := w.writing("a/f")
	w.write("a/g")
	w.judges(abandoned, pb.JudgeReply_RELEASED)
	if errno := w.try(step); errno != syscall.EINVAL {
		t.Errorf("committing a released version: %v", errno)
	}
}

func TestPitfallOnlySuccessesAreRemembered(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a")
	w.write("a/f")
	first, number, create := w.session, w.next(), w.making("a/f", syscall.S_IFREG)
	w.offer(number, create)
	w.open()
	w.do(w.removing("a/f"))
	w.session = first
	w.restart()
	if errno := w.offer(number, create).(*answer).outcomes[0].Errno; syscall.Errno(errno) != syscall.EEXIST || w.ino("a/f") != 0 {
		t.Errorf("the duplicate of a refused commit gave errno %d", errno)
	}
}

func TestHoldersThatRestartBetweenPrepareAndDecisionDoNotCount(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a")
	step, version := w.writing("a/f")
	commit := w.begin(step)
	commit.prepare()
	commit.decision.HoldersChecked = w.shards[wire.Home(step)].totals.Position
	w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Join{Join: &pb.JoinRequest{Id: 1, Nonce: w.next()}}})
	commit.decide(true)
	w.unlocked()
	w.judges(version, pb.JudgeReply_STAGED)
	if errno := w.try(step); errno != syscall.EAGAIN {
		t.Errorf("P4: committing with one holder that counts: %v", errno)
	}
}

func TestTimelineRefusesLoopsAndRemovingASnapshottedDirectory(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "a/b", "a/b/c")
	if errno := w.try(w.renaming("a", "a/b/c/a")); errno != syscall.EINVAL {
		t.Errorf("moving a directory below itself: %v", errno)
	}
	s := w.snapshot("a/b/c")
	if errno := w.try(w.removing("a/b/c")); errno != syscall.ENOTEMPTY {
		t.Errorf("removing a directory that has a snapshot: %v", errno)
	}
	w.drop(s)
	w.do(w.removing("a/b/c"))
}

func TestMovingAndSnapshottingADirectoryTouchNothingBelowIt(t *testing.T) {
	old := func(files int) (total uint64) {
		w := newWorld(t)
		w.mkdir("a", "b", "a/shot")
		for i := range files {
			w.write(fmt.Sprint("a/shot/", i))
		}
		w.snapshot("a")
		w.do(w.renaming("a/shot", "b/shot"))
		w.snapshot("b/shot")
		for _, m := range w.shards {
			count, _ := m.records.Old()
			total += count
		}
		return total
	}
	if few, many := old(1), old(200); few != many {
		t.Errorf("%d old records with one file, and %d with many", few, many)
	}
}

func TestLocksSplitJoinAndEndWithTheirSession(t *testing.T) {
	w := newWorld(t)
	lock := func(kind pb.Lock_Kind, start, end uint64) syscall.Errno {
		return w.try(&pb.Step{Op: &pb.Step_SetLock{SetLock: &pb.SetLock{Ino: uint64(realm.Root), Lock: &pb.Lock{Kind: kind, Start: start, End: end}}}})
	}
	first := w.session
	errnos := []syscall.Errno{lock(pb.Lock_EXCLUSIVE, 0, 9), lock(pb.Lock_EXCLUSIVE, 10, 29), lock(pb.Lock_SHARED, 5, 14), lock(pb.Lock_UNLOCKED, 20, 24)}
	w.open()
	second := w.session
	errnos = append(errnos, lock(pb.Lock_SHARED, 5, 14), lock(pb.Lock_EXCLUSIVE, 20, 24), lock(pb.Lock_SHARED, 4, 4), lock(pb.Lock_SHARED, 25, 25))
	w.session = first
	w.fence()
	w.advance()
	w.session = second
	errnos = append(errnos, lock(pb.Lock_EXCLUSIVE, 0, 99))
	if got, want := fmt.Sprintf("%d", errnos), fmt.Sprintf("[0 0 0 0 0 0 %d %[1]d 0]", syscall.EAGAIN); got != want {
		t.Errorf("errnos %s, want %s", got, want)
	}
}

// A recovery puts back a directory whose removal the other shards have lost.
func TestPitfallADirectoryThatIsPutBackForgetsItsSnapshots(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "a/d")
	dir, s := w.ino("a/d"), w.snapshot("a")
	removal := w.removing("a/d")
	removal.GetRemove().Dir = true
	w.do(removal)
	w.advance()
	m, state := w.shards[dir.Shard()], kv.NewState(w.db)
	writer := m.records.Write(state, realm.Position(m.totals.Position+1))
	writer.Move(&pb.Decision_Move{Dir: uint64(dir), Parent: uint64(realm.Root), Name: []byte("found")})
	if holder := writer.DirHolder(dir, realm.Span{Died: realm.Forever}); holder != realm.Position(s.Sequence) {
		t.Errorf("its newest snapshot is %d, not %d", holder, s.Sequence)
	}
	w.restart() // The move was never written.
}
