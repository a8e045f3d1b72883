package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// restartOn gives servers other disks, or empty ones as when their volumes are not attached. It returns the former ones.
func restartOn(servers []*Server, disks []*simdisk.Disk) (former []*simdisk.Disk) {
	for i, server := range servers {
		server.Kill()
		former = append(former, server.Disk().Copy())
		if disks == nil {
			server.SwapDisk(simdisk.New(DiskCapacity))
		} else {
			server.SwapDisk(disks[i])
		}
	}
	for _, server := range servers {
		server.Start()
	}
	return former
}

// boot connects a new client, and returns why it is not served.
func (c *Cluster) boot(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	booted, err := client.Connect(limited, client.Config{Metas: Names(c.Metas), Network: c.Net.Node("booted")})
	if err == nil {
		_ = booted.Close(ctx) // It has written nothing.
	}
	return err
}

func (c *Cluster) expectObjection(ctx context.Context) {
	c.t.Helper()
	if c.boot(ctx) == nil {
		c.t.Fatal("a new client is served")
	}
	router, err := wire.Discover(ctx, wire.NewNode(c.Net.Node("operator")), Names(c.Metas))
	if err != nil {
		c.t.Fatal(err)
	}
	if status, err := wire.TimelineStatus.Ask(ctx, router, realm.Timeline, nil); status.GetObjection() == "" {
		c.t.Errorf("the status gives no reason: %v", err)
	}
}

func TestEmptyMetasServeNothingBesideStoresThatHaveData(t *testing.T) {
	for _, emptyStores := range []int{0, 2, 3, 5} {
		directed(t, Options{Stores: 6}, func(ctx context.Context, c *Cluster, must func(error)) {
			must(frames(ctx, c.Connect("render").FS(), "/frame", 1))
			servers := slices.Concat(c.Stores[:emptyStores], c.Metas)
			own := restartOn(servers, nil)
			c.expectObjection(ctx)
			restartOn(servers, own)
			must(holdsFrames(ctx, c.Connect("viewer").FS(), "/frame", 1))
		})
	}
}

// startOnce runs a store that has another cluster's disk, and so exits.
func (c *Cluster) startOnce(ctx context.Context, name string, disk *simdisk.Disk) {
	c.t.Helper()
	if err := c.runStore(ctx, name, c.Net.Node(name), disk); err == nil || !strings.Contains(err.Error(), "another cluster") {
		c.t.Errorf("%s ended with: %v", name, err)
	}
}

// foundBeside founds a new cluster with three stores, and returns the others, which are down.
func (c *Cluster) foundBeside() (others []*Server) {
	for _, store := range c.Stores[3:] {
		store.Kill()
	}
	restartOn(slices.Concat(c.Stores[:3], c.Metas), nil)
	time.Sleep(5 * time.Second)
	return c.Stores[3:]
}

func TestAnOperatorOverrulesAStoreThatObjectsToANewCluster(t *testing.T) {
	for _, overrule := range []func(c *Cluster, stray []*Server){
		func(_ *Cluster, stray []*Server) { restartOn(stray, nil) },
		func(c *Cluster, _ []*Server) {
			for _, meta := range c.Metas {
				meta.Kill()
				meta.Start()
			}
		},
	} {
		directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
			stray := c.foundBeside()
			c.startOnce(ctx, stray[0].Name, stray[0].Disk())
			c.expectObjection(ctx)
			overrule(c, stray)
			must(c.boot(ctx))
		})
	}
}

func TestStrayStoresStopAClusterInUseOnlyIfTheyOutnumberItsOwn(t *testing.T) {
	directed(t, Options{Stores: 7}, func(ctx context.Context, c *Cluster, must func(error)) {
		for _, store := range c.foundBeside() {
			must(c.boot(ctx))
			c.startOnce(ctx, store.Name, store.Disk())
		}
		c.expectObjection(ctx)
	})
}

// A container that exits is started again, and may get another address each time.
func TestOneStrayStoreCountsOnceAtAnyNumberOfAddresses(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		stray := c.foundBeside()[0]
		must(c.boot(ctx))
		for i := range 2 * len(c.Stores) {
			c.startOnce(ctx, fmt.Sprint("container", i), stray.Disk())
		}
		must(c.boot(ctx))
	})
}

func TestMetasThatFoundOnRequestServeNothingWhileAllStoresThatHaveDataAreDown(t *testing.T) {
	for _, metas := range []int{1, 3, 7} {
		directed(t, Options{Metas: metas, Stores: 6, FoundOnRequest: true}, func(ctx context.Context, c *Cluster, must func(error)) {
			must(frames(ctx, c.Connect("render").FS(), "/frame", 1))
			for _, store := range c.Stores[3:] {
				store.Kill()
			}
			servers := slices.Concat(c.Stores[:3], c.Metas)
			own := restartOn(servers, nil)
			time.Sleep(time.Minute)
			if c.boot(ctx) == nil {
				t.Fatal("a new client is served")
			}
			report, err := admin.Status(ctx, c.Net.Node("operator"), admin.Target{Metas: Names(c.Metas)})
			must(err)
			if !strings.Contains(fmt.Sprint(report.Problems), "create the file /data/FOUND at meta0") {
				t.Errorf("the status does not say what to do: %q", report.Problems)
			}
			restartOn(servers, own)
			for _, store := range c.Stores[3:] {
				store.Start()
			}
			must(holdsFrames(ctx, c.Connect("viewer").FS(), "/frame", 1))
		})
	}
}

// Without FoundOnRequest, nothing that runs can tell this from a first start.
func TestEmptyMetasServeNothingWhileAllStoresThatHaveDataAreDown(t *testing.T) {
	known.Bug(t, "raft-empty-metas-serve-an-empty-tree", func(t *testing.T) {
		directed(t, Options{Stores: 6}, func(ctx context.Context, c *Cluster, must func(error)) {
			must(frames(ctx, c.Connect("render").FS(), "/frame", 1))
			c.foundBeside()
			c.expectObjection(ctx)
		})
	})
}
