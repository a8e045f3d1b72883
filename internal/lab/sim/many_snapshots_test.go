package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Nothing limits the snapshots of the top, so no reply may have to carry them all.
func TestAShotIsReviewedUnderMoreSnapshotsThanOneReplyHas(t *testing.T) {
	supervise(t, func(s supervised) {
		const count = 1200
		s.write("shot/frame", "good")
		approved, shot := s.snapshot("shot", "approved"), s.dir("shot")
		s.write("shot/frame", "bad", "shot/new/frame", "bad")
		s.each(count, func(ctx context.Context, i int) error { return s.a.Mkdir(ctx, fmt.Sprintf(".snap/%0234d", i), 0o755) })

		shard := realm.Ino(shot.Dir.Ino).Shard()
		page, err := wire.Snapshots.Ask(s.ctx, s.Router, shard, &pb.SnapshotsRequest{Header: &pb.Header{Shard: uint32(shard)}, Dir: shot.Dir.Ino})
		if err != nil || len(page.Snapshots) > count {
			t.Errorf("one reply has %d snapshots: %v", len(page.GetSnapshots()), err)
		}
		if entries, err := s.b.ReadDir(s.ctx, "shot/.snap"); err != nil || len(entries) != count+1 {
			t.Errorf(".snap has %d entries: %v", len(entries), err)
		}

		var lists atomic.Int32
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			var request pb.SnapshotsRequest
			if call.Request.Method == wire.Snapshots.ID && proto.Unmarshal(call.Request.Message, &request) == nil {
				if proto.Equal(&request, &pb.SnapshotsRequest{Header: request.Header, Dir: request.Dir}) {
					lists.Add(1)
				}
			}
			return simnet.Fate{}
		})
		_, err = s.boss.Diff(s.ctx, shot, approved.Sequence, 0, client.DiffOptions{})
		s.must(err, s.boss.Clone(s.ctx, shot, approved, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{}))
		s.rollBack("shot", approved)
		s.wantFile("shot/frame", "good")
		if lists.Load() > 0 {
			t.Errorf("a diff, a clone and a rollback asked for all snapshots %d times", lists.Load())
		}
	})
}
