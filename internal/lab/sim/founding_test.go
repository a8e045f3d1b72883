package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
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

func (c *Cluster) expectNoCluster(ctx context.Context) {
	c.t.Helper()
	if c.boot(ctx) == nil {
		c.t.Fatal("a new client is served")
	}
	report, err := admin.Status(ctx, c.Net.Node("operator"), admin.Target{Metas: Names(c.Metas)})
	if err != nil {
		c.t.Fatal(err)
	}
	if len(report.Troubles) != 1 || !strings.Contains(report.Troubles[0].Advice, "create the file /data/FOUND at meta0") {
		c.t.Errorf("the status should only say how to found a cluster: %q", report.Problems)
	}
}

func TestEmptyMetasServeNothingBesideStoresThatHaveData(t *testing.T) {
	for _, emptyStores := range []int{0, 2, 3, 5} {
		directed(t, Options{Stores: 6}, func(ctx context.Context, c *Cluster, must func(error)) {
			must(frames(ctx, c.Connect("render").FS(), "/frame", 1))
			servers := slices.Concat(c.Stores[:emptyStores], c.Metas)
			own := restartOn(servers, nil)
			c.expectNoCluster(ctx)
			restartOn(servers, own)
			must(holdsFrames(ctx, c.Connect("viewer").FS(), "/frame", 1))
		})
	}
}

func TestEmptyMetasServeNothingWhileAllStoresThatHaveDataAreDown(t *testing.T) {
	for _, metas := range []int{1, 3, 7} {
		directed(t, Options{Metas: metas, Stores: 6}, func(ctx context.Context, c *Cluster, must func(error)) {
			must(frames(ctx, c.Connect("render").FS(), "/frame", 1))
			for _, store := range c.Stores[3:] {
				store.Kill()
			}
			servers := slices.Concat(c.Stores[:3], c.Metas)
			own := restartOn(servers, nil)
			time.Sleep(time.Minute)
			c.expectNoCluster(ctx)
			restartOn(servers, own)
			for _, store := range c.Stores[3:] {
				store.Start()
			}
			must(holdsFrames(ctx, c.Connect("viewer").FS(), "/frame", 1))
		})
	}
}

func TestStoresOfAnotherClusterExitAndStopNothing(t *testing.T) {
	directed(t, Options{Stores: 7}, func(ctx context.Context, c *Cluster, must func(error)) {
		strays := c.Stores[3:]
		for _, store := range strays {
			store.Kill()
		}
		restartOn(slices.Concat(c.Stores[:3], c.Metas), nil)
		c.requestFounding()
		for _, store := range strays {
			err := c.runStore(ctx, store.Name, c.Net.Node(store.Name), store.Disk())
			if err == nil || !strings.Contains(err.Error(), "another cluster") {
				t.Errorf("%s ended with: %v", store.Name, err)
			}
		}
		must(c.boot(ctx))
	})
}
