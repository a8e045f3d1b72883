package shard

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (w *world) beginIn(lane uint32, step *pb.Step) *attempt {
	a := w.begin(step)
	a.decision.Attempt.Lane = lane
	return a
}

func TestADecisionInOneLaneLeavesTheAttemptsInOthersAlone(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	w.write("a/f")
	w.write("a/g")
	earlier, later := w.beginIn(1, w.renaming("a/f", "b/f")), w.beginIn(2, w.renaming("a/g", "b/g"))
	if !earlier.prepare() || !later.prepare() {
		t.Fatal("two lanes could not both prepare")
	}
	w.write("a/h")
	later.decide(true)
	w.advance()
	w.restart()
	earlier.decide(true)
	if w.unlocked(); w.ino("b/f") == 0 || w.ino("b/g") == 0 {
		t.Error("a rename is missing")
	}
	if earlier.prepare() || later.prepare() {
		t.Error("a late prepare took locks that no decision will give up")
	}
}

func TestAFenceEndsTheAttemptsInAllLanes(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	w.write("a/f")
	w.write("a/g")
	renames := []*attempt{w.beginIn(1, w.renaming("a/f", "b/f")), w.beginIn(4, w.renaming("a/g", "b/g"))}
	for _, rename := range renames {
		rename.prepare()
	}
	w.fence()
	for _, rename := range renames {
		rename.decide(true)
	}
	if w.unlocked(); w.ino("b/f") != 0 || w.ino("b/g") != 0 {
		t.Error("P5: a fenced session's rename took effect")
	}
}

// Or the file could be reaped, or its version released, before the decision names them.
func TestAnotherLaneCannotGiveUpWhatPreparedWritesRelyOn(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "b")
	step, version := w.writing("a/f")
	other, _ := w.writing("b/f")
	step.GetChanges().Files = append(step.GetChanges().Files, other.GetChanges().Files...)
	writes := w.beginIn(1, step)
	if !writes.prepare() {
		t.Fatal("the writes could not be prepared")
	}
	for _, changes := range []*pb.Changes{
		{Releases: []uint64{uint64(w.ino("a/f"))}},
		{SettleOn: []uint32{version.Shard}, Settled: version.Number + 1},
	} {
		step := &pb.Step{Op: &pb.Step_Changes{Changes: changes}}
		if err, _ := w.offer(w.next(), step).(error); !errors.Is(err, errLocked) || w.beginIn(2, step).prepare() {
			t.Errorf("%v did not wait for the decision", changes)
		}
	}
	w.do(w.making("a/g", syscall.S_IFREG))
	writes.decide(true)
	w.unlocked()
}

func TestOlderClaimsBringBackNoRequestForALease(t *testing.T) {
	older, newer := &pb.Claims{Next: 5, Pending: []uint64{3, 4}}, &pb.Claims{Next: 8, Pending: []uint64{4, 6}}
	sameNext := &pb.Claims{Next: 8, Pending: []uint64{3, 4, 6}}
	for _, pair := range [][2]*pb.Claims{{older, newer}, {newer, older}, {newer, sameNext}, {sameNext, newer}, {nil, newer}} {
		if got := bothClaims(pair[0], pair[1]); got.Next != newer.Next || !slices.Equal(got.Pending, newer.Pending) {
			t.Errorf("%v and then %v leave %v", pair[0], pair[1], got)
		}
	}
}
