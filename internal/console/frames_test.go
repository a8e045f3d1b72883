package console

import (
	"bytes"
	"image"
	"image/png"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The stores have the frame all along, so that only the shard's word can change the verdict.
func TestAGivenUpFrameCountsAsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		cluster := sim.Start(t, sim.Options{Shards: 1})
		ctx, c := t.Context(), cluster.Connect("console")
		var frame bytes.Buffer
		check(png.Encode(&frame, image.NewGray(image.Rect(0, 0, 8, 8))))
		check(c.FS().WriteFile(ctx, "beauty.1001.png", frame.Bytes()))
		snapshot, err := c.CreateSnapshot(ctx, client.Root, "review", client.SnapshotOptions{})
		check(err)
		damaged := func() frames.Ranges {
			report, err := survey(ctx, subject{link: &link{Client: c}, Snapshot: snapshot, dir: client.Root})
			check(err)
			return report.(*frames.Report).Sequences[0].Damaged
		}
		if found := damaged(); len(found) > 0 {
			t.Fatalf("%v count as damaged from the start", found)
		}

		node, err := c.FS().Resolve(ctx, "beauty.1001.png")
		check(err)
		shard, header := realm.Shard(1), &pb.Header{Shard: 1}
		file, err := wire.Stat.Ask(ctx, cluster.Router, shard, &pb.StatRequest{Header: header, Ino: node.Ino, Objects: 1})
		check(err)
		cluster.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Found.ID}
		})
		_, err = wire.GiveUp.Ask(ctx, cluster.Router, shard, &pb.LossRequest{Header: header, Versions: []*pb.Version{file.Objects[0].Version}})
		check(err)
		if len(damaged()) == 0 {
			t.Error("the frame counts as whole")
		}
	})
}
