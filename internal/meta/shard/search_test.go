package shard

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each of them has its own copy of the table of snapshots.
func TestACredentialRunsFewSearchesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := loneLeader(t)
		l.searchers.width = maxSearchers
		var running [3]atomic.Int32
		var searches sync.WaitGroup
		done := make(chan struct{})
		for i := range 100 {
			serial, snapshot := 1+i%2, uint64(0)
			if i < 10 {
				snapshot = 1 << 40 // Waiting for one that never comes must take no turn.
			}
			searches.Go(func() {
				_, _ = l.search(asRender(t.Context(), uint64(serial)), snapshot, func(records.Reader) error { return nil }, func(records.Reader) {
					running[serial].Add(1)
					<-done
				})
			})
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if running[1].Load() != maxSearchers || running[2].Load() != maxSearchers {
			t.Errorf("two credentials run %d and %d searches", running[1].Load(), running[2].Load())
		}
		close(done)
		searches.Wait()
	})
}

func TestOneViewJudgesFewSnapshotsForALimitedCaller(t *testing.T) {
	w := newWorld(t)
	w.mkdir("/shot")
	for range 3 * snapshotsAtATime {
		w.snapshot("/shot")
	}
	dir := w.ino("/shot")
	page := &snapshotsPage{request: &pb.SnapshotsRequest{Dir: uint64(dir)}, reply: &pb.SnapshotsReply{}}
	for views := 1; views <= 3; views++ {
		err := page.fill(scope{w.read(dir), credential.Holder{Role: credential.Render, Subtrees: []realm.Ino{dir}}})
		if err != nil || len(page.reply.Snapshots) != views*snapshotsAtATime || page.paused != (views < 3) {
			t.Fatalf("%d Views have listed %d snapshots (%v)", views, len(page.reply.Snapshots), err)
		}
	}
}
