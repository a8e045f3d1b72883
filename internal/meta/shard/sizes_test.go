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
	w.onTimeline(raiseTo(level.Two))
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
