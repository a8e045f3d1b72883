package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAForgedPointBeginsNoRecovery(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		request := &pb.StatRequest{Header: &pb.Header{Shard: 1}, Ino: uint64(realm.Root)}
		reply, err := wire.Stat.Ask(ctx, c.Router, 1, request)
		must(err)
		request.Header.Seen = reply.Point
		request.Header.Seen.Index += 1000
		if _, err := wire.Stat.Ask(ctx, c.Router, 1, request); !wire.Is(err, pb.Failure_MALFORMED) {
			t.Errorf("the shard answers %v", err)
		}
		time.Sleep(5 * time.Second)
		if status, err := c.status(ctx); err != nil || status.Recovery != nil {
			t.Errorf("a recovery has begun (%v)", err)
		}
	})
}
