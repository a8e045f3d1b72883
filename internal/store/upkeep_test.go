package store

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// watchSegments restarts a store on a disk that takes so long for each read and each
// sync of a segment. It returns the count of those reads.
func (r *rig) watchSegments(id uint32, read, sync time.Duration) *atomic.Int64 {
	var reads atomic.Int64
	r.restartOn(id, errorfs.Wrap(r.disks[id], errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !strings.HasSuffix(op.Path, ".seg"):
		case op.Kind == errorfs.OpFileReadAt:
			reads.Add(1)
			time.Sleep(read)
		case op.Kind == errorfs.OpFileSyncData:
			time.Sleep(sync)
		}
		return nil
	})))
	return &reads
}

func TestALongScrubGoesOnAfterARestartAndThenRests(t *testing.T) {
	inRig(t, func(r *rig) {
		const versions = 100
		r.commit(versions, 1, 2, 3)
		reads := r.watchSegments(1, 2*time.Second, 0)
		time.Sleep(150 * time.Second)
		r.restartOn(1, r.disks[1])
		time.Sleep(100 * time.Second)
		// Only what was read since the place was last saved is read again.
		pass := reads.Load()
		r.restartOn(1, r.disks[1])
		time.Sleep(2 * time.Minute)
		if pass < versions || pass > versions+20 || reads.Load() != pass {
			t.Errorf("the pass took %d reads for %d versions, and %d more came after it", pass, versions, reads.Load()-pass)
		}
		time.Sleep(12 * time.Minute)
		if reads.Load() == pass {
			t.Error("no other pass has begun")
		}
	})
}

func TestUpkeepGivesWayToClientsOnASlowDisk(t *testing.T) {
	uses := map[string]struct {
		use  func(*rig, *pb.Version)
		most int64 // Reads a second, by the scrub and by compaction.
	}{
		"reads":  {func(r *rig, version *pb.Version) { r.wantHeld(1, true, version) }, 12},
		"writes": {func(r *rig, _ *pb.Version) { r.write(r.prepare(nil, 100), 1) }, 4},
	}
	for name, c := range uses {
		inRig(t, func(r *rig) {
			versions := r.commit(100, 1, 2, 3)
			reads := r.watchSegments(1, 10*time.Millisecond, 20*time.Millisecond)
			const seconds = 5
			for end := time.Now().Add(firstScrubAfter + seconds*time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				c.use(r, versions[0])
			}
			if upkeep := reads.Load() - int64(r.status(1).Reads); upkeep == 0 || upkeep > c.most*seconds+1 {
				t.Errorf("beside %s the upkeep read %d times in %d s", name, upkeep, seconds)
			}
		})
	}
}

func TestOnlyARoutineReviewIsPaced(t *testing.T) {
	l := newLedger()
	l.join(&pb.JoinReply{Id: 1, Map: &pb.MapChange{Position: 1, Groups: []*pb.Group{{Id: 1, Members: []uint32{1, 2, 3}}}}})
	const names = 1 << 20
	first, _, _ := l.nextReview(time.Hour)
	l.advance(first, names, false)
	if next, _, _ := l.nextReview(time.Hour); next != first {
		t.Fatal("the review at a start rests between its pages")
	}
	l.advance(first, names, true)
	l.review(nil)
	if next, _, wait := l.nextReview(time.Hour); next != nil || wait < names*pacePerName/2 || wait > names*pacePerName {
		t.Fatalf("a routine review goes on after %v", wait)
	}
}

func TestAMissingDirectoryForTheIndexIsRefused(t *testing.T) {
	err := Run(context.Background(), Config{FS: vfs.NewMem(), Dir: "/data", IndexDir: "/ssd"})
	if err == nil || !strings.Contains(err.Error(), "must exist") {
		t.Fatal(err)
	}
}
