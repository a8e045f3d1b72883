package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Such a store does not know yet that it must keep everything, and the list would end its wariness.
func TestAStoreThatHasNotHeardOfARecoveryGetsNoList(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		old := c.backUp(0)
		must(frames(ctx, fs, "/new", 1))
		time.Sleep(5 * time.Second)
		request := &pb.NamedRequest{Header: &pb.Header{Shard: 1}, Group: 1}
		before, err := wire.Named.Ask(ctx, c.Router, 1, request)
		must(err)
		c.Net.Isolate("render")
		old.startAll()
		time.Sleep(time.Minute)
		request.Header.Position = before.Position
		if _, err := wire.Named.Ask(ctx, c.Router, 1, request); !wire.IsNewEra(err) {
			t.Error("want to hear of the recovery, but got", err)
		}
	})
}
