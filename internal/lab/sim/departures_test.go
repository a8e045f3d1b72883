package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// keepsTraces checks how many traces each shard has, once it has heard of all that has happened.
func keepsTraces(ctx context.Context, c *Cluster, want int) error {
	status, err := wire.TimelineStatus.Ask(ctx, c.Router, realm.Timeline, &pb.Empty{})
	for shard := realm.Shard(1); shard <= 3 && err == nil; shard++ {
		var standing *pb.ShardStanding
		request := &pb.StandingRequest{Header: &pb.Header{Shard: uint32(shard), Position: status.Position}, TracesFrom: 1}
		if standing, err = wire.Standing.Ask(ctx, c.Router, shard, request); err == nil && len(standing.Traces) != want {
			err = fmt.Errorf("shard %d keeps %d traces, not %d", shard, len(standing.Traces), want)
		}
	}
	return err
}

// Directories are made in a show that was once rolled back, moved out in each way, and removed in each way.
func TestDirectoriesThatPassThroughARestoredTreeLeaveNothingBehind(t *testing.T) {
	directed(t, Options{Shards: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		fs := render.FS()
		must(fs.Mkdir(ctx, "/out", 0o755))
		show, good, _ := showWithShot(ctx, render, must)
		_, err := render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
		must(errors.Join(err, fs.Mkdir(ctx, "/out/swapped", 0o755)))
		for _, name := range []string{"removed", "replaced", "swapped", "undone", "undone/too"} {
			must(fs.Mkdir(ctx, "/show/"+name, 0o755))
		}
		must(fs.Rename(ctx, "/show/swapped", "/out/swapped", client.Exchange))
		for _, name := range []string{"removed", "replaced", "undone"} {
			must(fs.Rename(ctx, "/show/"+name, "/out/"+name, 0))
		}
		for range 3 { // Going in and out again adds none.
			must(errors.Join(fs.Rename(ctx, "/out/undone", "/show/undone", 0), fs.Rename(ctx, "/show/undone", "/out/undone", 0)))
		}
		must(keepsTraces(ctx, c, 5))

		must(errors.Join(fs.Rmdir(ctx, "/out/removed"), fs.Rename(ctx, "/out/swapped", "/out/replaced", 0), keepsTraces(ctx, c, 3)))
		out, err := fs.Resolve(ctx, "/out")
		must(err)
		_, err = render.Rollback(ctx, client.Place{Dir: out}, good, client.RestoreOptions{})
		must(errors.Join(err, keepsTraces(ctx, c, 2))) // Those of the two rollbacks.
	})
}
