package wire_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

func TestANodeRefusesAClusterThatIsLedBelowItsLevels(t *testing.T) {
	const lowest = int32(level.Lowest)
	for name, c := range map[string]struct {
		leaders        *pb.Levels
		server, client error
	}{
		"a lower level":       {&pb.Levels{Servers: lowest - 1}, wire.ErrUnfinishedUpgrade, wire.ErrUnfinishedUpgrade},
		"a lower mount floor": {&pb.Levels{Servers: lowest}, wire.ErrUnfinishedUpgrade, nil},
		"only an old roster":  {&pb.Levels{Servers: lowest, Mounts: lowest}, nil, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New(1)
			defer network.Close()
			known, _ := roster.Found([]string{"meta"}, 1, 0)
			latest, meta := proto.CloneOf(known), wire.NewNode(network.Node("meta"))
			latest.Levels = c.leaders
			wire.Roster.Handle(meta, func(context.Context, *pb.Empty) (*pb.Cluster, error) { return latest, nil })
			stop, err := meta.Listen("meta")
			if err != nil {
				t.Fatal(err)
			}
			defer stop()
			router := wire.NewRouter(wire.NewNode(network.Node("node")), known.Metas, known)
			if server, client := router.CheckServerLevels(t.Context()), router.CheckClientLevel(t.Context()); !errors.Is(server, c.server) || !errors.Is(client, c.client) {
				t.Errorf("with %s, a server gets %v, and a client %v", name, server, client)
			}
		})
	}
}
