package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
)

// emptyMetasServeNothing starts all metas and some stores on empty directories, as when their volumes are not attached.
func emptyMetasServeNothing(t *testing.T, emptyStores int) {
	directed(t, Options{Stores: 6}, func(ctx context.Context, c *Cluster, must func(error)) {
		must(frames(ctx, c.Connect("render").FS(), "/frame", 1))
		servers := append(c.Stores[:emptyStores:emptyStores], c.Metas...)
		restartOn := func(disks []*simdisk.Disk) (former []*simdisk.Disk) {
			for i, server := range servers {
				server.Kill()
				former = append(former, server.Disk().Copy())
				server.SwapDisk(disks[i])
			}
			for _, server := range servers {
				server.Start()
			}
			return former
		}
		var empty []*simdisk.Disk
		for range servers {
			empty = append(empty, simdisk.New(DiskCapacity))
		}
		own := restartOn(empty)

		limited, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if booted, err := client.Connect(limited, client.Config{Metas: Names(c.Metas), Network: c.Net.Node("booted")}); err == nil {
			t.Errorf("a new client is served, and a confirmed file gives: %v", holdsFrames(limited, booted.FS(), "/frame", 1))
			must(booted.Close(ctx))
		}
		restartOn(own)
		must(holdsFrames(ctx, c.Connect("viewer").FS(), "/frame", 1))
	})
}

func TestEmptyMetasServeNothingBesideStoresThatHaveData(t *testing.T) {
	emptyMetasServeNothing(t, 0)
	emptyMetasServeNothing(t, 2)
}

func TestEmptyMetasAndThreeEmptyStoresServeNothingBesideStoresThatHaveData(t *testing.T) {
	known.Bug(t, "raft-empty-metas-serve-an-empty-tree", func(t *testing.T) { emptyMetasServeNothing(t, 3) })
}
