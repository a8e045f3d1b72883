package shard

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestTheFilesOfAnEarlierReleaseAreCountedOnceBesideChangesAndRestarts(t *testing.T) {
	const files = countBudget
	w := newWorldAt(t, level.One)
	w.mkdir("/a")
	for i := range files {
		w.do(w.making(fmt.Sprint("/a/", i), syscall.S_IFREG))
	}
	w.onTimeline(raiseTo(level.Lowest))
	w.advance()
	w.open()
	id, commands := w.ino("/a").Shard(), int64(0)
	for ; w.shards[id].needsCount(); commands++ {
		w.write(fmt.Sprint("/a/", commands))         // This one has been counted,
		w.write(fmt.Sprint("/a/", files-1-commands)) // and this one has not.
		w.apply(w.shards[id], &pb.ShardCommand{What: &pb.ShardCommand_Count{Count: 200}})
		w.restart()
		w.audit()
	}
	if sum := w.shards[id].sums.Below(w.db, realm.Root); commands < 2 || sum.Files != files+1 || sum.Bytes != 2*commands {
		t.Errorf("after %d commands the sum is %+v", commands, sum)
	}
}

// A shard that is lost again during a recovery skips the moves that mend its tree, but applies the later ones.
func TestALostShardMakesNoLoopInItsTree(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "a/b")
	w.write("a/b/frame")
	a, b := w.ino("a"), w.ino("a/b")
	m := w.shards[a.Shard()]
	hear := func(event *pb.Event) {
		event.Position = m.totals.Position + 1
		w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Advance{Advance: &pb.Events{Events: []*pb.Event{event}}}})
	}
	move := func(dir, to realm.Ino) []*pb.Decision_Move {
		return []*pb.Decision_Move{{Dir: uint64(dir), Parent: uint64(to), Name: []byte("moved")}}
	}
	w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Forced{Forced: 1}})
	hear(&pb.Event{What: &pb.Event_Mend{Mend: &pb.ShardMend{Shard: uint32(m.id), Moves: move(b, realm.Root)}}})
	hear(&pb.Event{What: &pb.Event_Restoring{Restoring: &pb.Restoring{Moves: move(a, b)}}})
	if r := w.read(a); r.Parent(a, realm.Live) == b && r.Parent(b, realm.Live) == a {
		clear(w.shards) // The audit would never end.
		t.Fatal("two directories are each other's parents, so the next climb would hang the shard")
	}
}
