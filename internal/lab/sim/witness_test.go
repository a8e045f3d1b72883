package sim

import (
	"context"
	"errors"
	"fmt"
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

// testify plays a store that shows a point to the timeline.
func (c *Cluster) testify(ctx context.Context, point *pb.LogPoint, must func(error)) {
	node := wire.NewNode(c.Net.Node("witness"))
	node.SetCluster(c.Router.Cluster().Id)
	wire.Witness.Handle(node, func(context.Context, *pb.Empty) (*pb.LogPoint, error) { return point, nil })
	stop, err := node.Listen("witness:7200")
	must(err)
	defer stop()
	limited, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, _ = wire.Join.Ask(limited, c.Router, realm.Timeline, &pb.JoinRequest{Address: "witness:7200", Nonce: 1, Seen: point})
}

// A leader that is put back with its memory keeps its reign, and uses its indexes again. So it
// is as if a store knew of a command that the leader has applied, but has never told it of.
func TestAPointThatTheTimelineNeverToldBeginsARecovery(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		store := c.Stores[0]
		point, err := wire.Witness.Call(ctx, c.Router.Node, store.Name+":7200", &pb.Empty{})
		must(err)
		store.Kill()
		fs := c.Connect("render").FS()
		for i := range 50 {
			must(fs.Mkdir(ctx, fmt.Sprint("/shot", i), 0o755))
		}
		point.Index, point.Digest = point.Index+25, 0 // Or the digest would give it away.
		c.testify(ctx, point, must)
		if status, err := c.status(ctx); err != nil || status.Recovery == nil {
			t.Errorf("no recovery has begun (%v)", err)
		}
	})
}

// Leaders that are cut off go on answering for a while, and learn of their successors' commands.
func TestChangesOfLeaderBeginNoRecovery(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		for round := range 12 {
			meta, store := c.Metas[round%len(c.Metas)], c.Stores[round%len(c.Stores)]
			c.Net.Pause(meta.Name)
			store.Kill()
			time.Sleep(4 * time.Second)
			store.Start()
			dir := fmt.Sprint("/shot", round)
			must(errors.Join(fs.Mkdir(ctx, dir, 0o755), frames(ctx, fs, dir+"/", 2)))
			c.Net.Resume(meta.Name)
			must(errors.Join(fs.Mkdir(ctx, dir+"/.snap/done", 0o755), Await(ctx, c.Healthy)))
		}
		if status, err := c.status(ctx); err != nil || status.Recovery != nil {
			t.Errorf("a recovery has begun (%v)", err)
		}
	})
}
