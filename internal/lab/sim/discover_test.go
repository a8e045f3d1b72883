package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// replaceByOtherCluster kills a meta, and has the only meta of another cluster take its address.
func (d *depot) replaceByOtherCluster(meta *Server) (leave func()) {
	return d.replaceByClusterOf(meta, []string{meta.Name})
}

func (d *depot) replaceByClusterOf(meta *Server, metas []string) (leave func()) {
	meta.Kill()
	other, err := roster.Found(metas, 1, 0)
	d.setUp(err)
	other.Id = d.Router.Cluster().Id ^ 2
	node := wire.NewNode(d.Net.Node(meta.Name))
	node.SetCluster(other.Id)
	wire.Hello.Handle(node, func(context.Context, *pb.Empty) (*pb.Cluster, error) { return other, nil })
	replica.Status.Handle(node, func(context.Context, *pb.Empty) (*pb.MetaStatus, error) {
		return &pb.MetaStatus{Address: meta.Name, Cluster: other.Id, Roster: other}, nil
	})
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
		d.addAndRemoveSpare("removed")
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
		want(0, seeds[2], "unknown")
		want(0, seeds[0], seeds[2], "unknown", "mistyped") // Neither has most of the addresses.
	})
}

func TestAMountThatIsToldItsClusterJoinsNoOther(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		own := d.Router.Cluster().Id
		connect := func() error {
			ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
			defer cancel()
			c, err := client.Connect(ctx, client.Config{Metas: Names(d.Metas), Cluster: own, Network: d.Net.Node("newcomer")})
			if err == nil {
				err = c.Close(ctx)
			}
			return err
		}
		d.setUp(connect())
		servers := d.Servers()
		disks := restartOn(servers, nil)
		d.requestFounding()
		d.setUp(d.boot(d.ctx))
		if err := connect(); !wire.Is(err, pb.Failure_WRONG_CLUSTER) {
			t.Errorf("with another cluster at all the addresses, it ends with: %v", err)
		}
		restartOn(servers, disks)
		d.setUp(d.awaitHealth(time.Minute))
		defer d.replaceByLeftover(d.Metas[0])()
		d.delayHellos(d.Metas[0].Name)
		d.Metas[1].Kill()
		d.Metas[2].Kill()
		ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
		defer cancel()
		node := wire.NewNode(d.Net.Node("newcomer"))
		node.SetCluster(own)
		if _, err := wire.Discover(ctx, node, Names(d.Metas)); err == nil || ctx.Err() == nil {
			t.Errorf("it does not wait for its own metas: %v", err)
		}
	})
}

func TestStatusDescribesTheClusterThatHasMostOfTheMetas(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		own := fmt.Sprintf("%016x", d.Router.Cluster().Id)
		defer d.replaceByLeftover(d.Metas[0])()
		if report := d.status(); report.Cluster != own || report.Healthy || report.Metas[1].State != admin.Up {
			t.Errorf("the status is of cluster %s, and not of %s: %q", report.Cluster, own, report.Problems)
		}
	})
}

func TestANewMountJoinsNoOtherClusterWhileItsOwnMetasAreDown(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		defer d.replaceByOtherCluster(d.Metas[0])()
		d.Metas[1].Kill()
		d.Metas[2].Kill()
		if got := d.discover(Names(d.Metas)); got != 0 {
			t.Errorf("a new mount joins cluster %x", got)
		}
		if problems := fmt.Sprint(d.status().Problems); !strings.Contains(problems, "knows no meta node at meta1 or meta2") {
			t.Errorf("the status does not doubt the cluster: %s", problems)
		}
	})
}

func TestAMountStartsFromTheAddressesOfRemovedMetas(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Metas: 5, Joiners: 2, Stores: 3}, func(d *depot) {
		time.Sleep(5 * time.Second) // The spares join.
		for _, meta := range d.Metas[:2] {
			d.setUp(admin.DrainMeta(d.ctx, d.Net.Node("operator"), Names(d.Metas), meta.Name, true))
			meta.Kill()
		}
		time.Sleep(5 * time.Second) // All hear of the new roster.
		if got := d.discover(Names(d.Metas[:3])); got != d.Router.Cluster().Id {
			t.Errorf("the founders' addresses lead to cluster %x", got)
		}
	})
}

// addAndRemoveSpare makes an address that of a removed meta.
func (d *depot) addAndRemoveSpare(address string) {
	_, err := wire.ReportMeta.Ask(d.ctx, d.Router, realm.Timeline, &pb.MetaReport{Address: address, Join: true})
	d.setUp(err)
	d.setUp(admin.DrainMeta(d.ctx, d.Net.Node("operator"), Names(d.Metas), address, true))
	time.Sleep(5 * time.Second) // All hear of the new roster.
}

// replaceByLeftover has a meta of an earlier cluster, which had the same addresses, take a meta's place.
func (d *depot) replaceByLeftover(meta *Server) (leave func()) {
	return d.replaceByClusterOf(meta, Names(d.Metas))
}

func TestANewMountJoinsNoEarlierClusterThatHadTheSameAddresses(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		own, seeds := d.Router.Cluster().Id, Names(d.Metas)
		defer d.replaceByLeftover(d.Metas[0])()
		d.delayHellos(seeds[0])
		if got := d.discover(seeds); got != own {
			t.Errorf("one leftover meta outweighs two of the cluster: a new mount joins %x, and not %x", got, own)
		}
		d.Metas[1].Kill()
		if got := d.discover(seeds); got != 0 {
			t.Errorf("it is one against one, but a new mount joins %x", got)
		}
	})
}

func TestAStoreStartsBesideAMetaOfAnEarlierCluster(t *testing.T) {
	t.Parallel()
	for _, ownAreDown := range []bool{false, true} {
		inDepot(t, Options{Stores: 3}, func(d *depot) {
			d.Stores[0].Kill()
			defer d.replaceByLeftover(d.Metas[0])()
			d.delayHellos(d.Metas[0].Name)
			if ownAreDown {
				d.Metas[1].Kill()
				d.Metas[2].Kill()
			}
			ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
			defer cancel()
			if err := d.runStore(ctx, d.Stores[0].Name, d.Net.Node("newcomer"), d.Stores[0].Disk()); ctx.Err() == nil {
				t.Errorf("the store exits: %v", err)
			}
		})
	}
}

func TestANewMountJoinsNoLeftoverThatAloneAnswers(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		defer d.replaceByLeftover(d.Metas[0])()
		for _, meta := range d.Metas[1:] {
			d.Net.Cut("newcomer", meta.Name)
		}
		time.AfterFunc(time.Minute, d.Net.Heal)
		router, err := wire.DiscoverWorking(d.ctx, wire.NewNode(d.Net.Node("newcomer")), Names(d.Metas))
		if d.setUp(err); router.Cluster().Id != d.Router.Cluster().Id {
			t.Errorf("a new mount joins cluster %x", router.Cluster().Id)
		}
	})
}
