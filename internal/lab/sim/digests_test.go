package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// The simulation cannot put memory back. So these tests play a witness who has a point of the
// present reign, at an index that the group has reached, but with another digest.

// follow plays the first shard's leader, and returns once the timeline has taken its point.
func (c *Cluster) follow(ctx context.Context, applied uint64, point *pb.LogPoint) (news *pb.Events, err error) {
	request := &pb.FollowRequest{Shard: 1, Applied: applied, Point: point}
	for {
		if news, err = wire.Follow.Ask(ctx, c.Router, realm.Timeline, request); news.GetSeen() == nil {
			return news, err
		}
		request.Vouched = news.Seen
	}
}

func statRoot(ctx context.Context, c *Cluster, seen *pb.LogPoint) (*pb.StatReply, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	return wire.Stat.Ask(ctx, c.Router, 1, &pb.StatRequest{Header: &pb.Header{Shard: 1, Seen: seen}, Ino: uint64(realm.Root)})
}

func TestAClientsPointOfAnotherHistoryBeginsARecovery(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		reply, err := statRoot(ctx, c, nil)
		must(err)
		news, err := c.follow(ctx, 0, nil)
		must(err)
		must(frames(ctx, c.Connect("render").FS(), "/frame", 3))

		point := reply.Point
		point.Digest ^= 2
		if _, err := statRoot(ctx, c, point); !wire.Is(err, pb.Failure_MALFORMED) {
			t.Errorf("to a digest that it has not sealed, the shard answers %v", err)
		}
		point.Seal = warrant.NewKey(news.Secret).Seal(1, point)
		_, _ = statRoot(ctx, c, point)
		_, err = c.awaitRecovery(ctx)
		must(err)
	})
}

func TestTheTimelinesPointOfAnotherHistoryBeginsARecovery(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		time.Sleep(5 * time.Second)
		reply, err := statRoot(ctx, c, nil)
		must(err)
		must(frames(ctx, fs, "/frame", 3))
		point := reply.Point
		point.Digest, point.Seal = point.Digest^2, nil
		_, err = c.follow(ctx, reply.Position, point)
		must(err)
		_, err = c.awaitRecovery(ctx)
		must(err)
	})
}

func TestAStoresPointOfAnotherHistoryBeginsARecovery(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		point, err := wire.Witness.Call(ctx, c.Router.Node, c.Stores[0].Name+":7200", &pb.Empty{})
		must(err)
		point.Digest ^= 2
		c.testify(ctx, point, must)
		if status, err := c.status(ctx); err != nil || status.Recovery == nil {
			t.Errorf("no recovery has begun (%v)", err)
		}
	})
}
