package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// replaceByOtherCluster kills a meta, and has the only meta of another cluster take its address.
func (d *depot) replaceByOtherCluster(meta *Server) (leave func()) {
	meta.Kill()
	other, err := roster.Found([]string{meta.Name}, 1, 0)
	d.setUp(err)
	other.Id = d.Router.Cluster().Id ^ 2
	node := wire.NewNode(d.Net.Node(meta.Name))
	node.SetCluster(other.Id)
	wire.Hello.Handle(node, func(context.Context, *pb.Empty) (*pb.Cluster, error) { return other, nil })
	leave, err = node.Listen(meta.Name)
	d.setUp(err)
	return leave
}

// discover returns the cluster that a new mount would join within a minute, or 0.
func (d *depot) discover(seeds []string) uint64 {
	ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
	defer cancel()
	router, err := wire.Discover(ctx, wire.NewNode(d.Net.Node("newcomer")), seeds)
	if err != nil {
		return 0
	}
	return router.Cluster().Id
}

// delayHellos lets one address answer the newcomer well before the others.
func (d *depot) delayHellos(except string) {
	d.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		if call.From == "newcomer" && call.To != except {
			gate := make(chan struct{})
			time.AfterFunc(time.Second, func() { close(gate) })
			fate.HoldReply = gate
		}
		return fate
	})
}

func TestANewMountJoinsNoOtherClusterThatAnswersFirst(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		own, seeds := d.Router.Cluster().Id, Names(d.Metas)
		defer d.replaceByOtherCluster(d.Metas[0])()
		d.delayHellos(seeds[0])
		want := func(cluster uint64, seeds ...string) {
			t.Helper()
			if got := d.discover(seeds); got != cluster {
				t.Errorf("the seeds %v lead to cluster %x, and not to %x", seeds, got, cluster)
			}
		}
		want(own, seeds...)
		want(own, seeds[0], seeds[1], seeds[2], "removed")
		d.Metas[1].Kill()
		want(own, seeds...)
		want(own, seeds[2], "removed")
		want(0, seeds[0], seeds[2], "removed", "drained") // Neither has most of the addresses.
	})
}

// Nothing tells this from a cluster whose other first metas have been removed.
func TestANewMountJoinsNoOtherClusterWhileItsOwnMetasAreDown(t *testing.T) {
	known.Bug(t, "new-mount-joins-another-cluster", func(t *testing.T) {
		inDepot(t, Options{Stores: 3}, func(d *depot) {
			defer d.replaceByOtherCluster(d.Metas[0])()
			d.Metas[1].Kill()
			d.Metas[2].Kill()
			if got := d.discover(Names(d.Metas)); got != 0 {
				t.Errorf("a new mount joins cluster %x", got)
			}
		})
	})
}
