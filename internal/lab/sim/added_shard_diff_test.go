package sim_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A supervisor who is limited to /shows compares a show with a snapshot of /shows, and rolls it back.
// That must work whether or not a shard has been added since the snapshot.
func TestAnAddedShardHidesNoOlderSnapshot(t *testing.T) {
	t.Parallel()
	t.Run("control, no shard added", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { diffAndRollBackInSubtree(t, false) }) })
	t.Run("shard added", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { diffAndRollBackInSubtree(t, true) }) })
}

func diffAndRollBackInSubtree(t *testing.T, grow bool) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	setup := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal("setup: ", err)
		}
	}
	c := sim.Start(t, sim.Options{Stores: 3})
	admin := c.Connect("admin").FS()
	setup(admin.MkdirAll(ctx, "shows/heron", 0o755))
	setup(admin.WriteFile(ctx, "shows/heron/scene", []byte("good")))
	shows, err := admin.Resolve(ctx, "shows")
	setup(err)
	setup(admin.Mkdir(ctx, "shows/.snap/approved", 0o755))

	if grow {
		roster, err := c.Router.Refresh(ctx)
		setup(err)
		_, err = wire.Arrange.Ask(ctx, c.Router, realm.Timeline, &pb.ArrangeRequest{Version: roster.Version, What: &pb.ArrangeRequest_Shard{Shard: roster.Shards + 1}})
		setup(err)
		setup(sim.Await(ctx, c.Healthy))
	}
	for i := range 4 { // One of them goes to each shard.
		setup(admin.Mkdir(ctx, fmt.Sprint("shows/heron/sq", i), 0o755))
	}
	setup(admin.WriteFile(ctx, "shows/heron/scene", []byte("bad")))

	c.Net.SetHolder("boss", credential.Holder{Name: "boss", Serial: 1, Role: credential.Supervisor, Subtrees: []realm.Ino{realm.Ino(shows.Ino)}})
	boss := c.Connect("boss")
	heron, err := boss.FS().Resolve(ctx, "shows/heron")
	setup(err)
	approved, err := boss.FindSnapshot(ctx, heron, "approved")
	setup(err)
	if changes, err := boss.Diff(ctx, client.Place{Dir: heron}, approved.Sequence, 0, client.DiffOptions{}); err != nil || len(changes) != 5 {
		t.Errorf("the diff has %d changes, not 5: %v", len(changes), err)
	}
	if _, err := boss.Rollback(ctx, client.Place{Dir: heron}, approved, client.RestoreOptions{}); err != nil {
		t.Errorf("the rollback fails: %v", err)
	}
}
