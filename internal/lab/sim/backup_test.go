package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
)

// Every disk goes back to one cold backup, so no era begins, and sessions get the same ids again.
func TestACacheOnDiskTellsApartTheHistoriesOfARestoredCluster(t *testing.T) {
	dir := t.TempDir()
	options := Options{Configure: func(config *client.Config) {
		if config.Name == "reader" {
			config.CacheDir = dir
		}
	}}
	directed(t, options, func(ctx context.Context, c *Cluster, must func(error)) {
		servers := slices.Concat(c.Metas, c.Stores)
		var backups []*simdisk.Disk
		for _, server := range servers {
			backups = append(backups, server.Disk().Copy())
		}
		for _, day := range []string{"/mon", "/tue"} {
			for i, server := range servers {
				server.SwapDisk(backups[i].Copy())
			}
			for _, server := range servers {
				server.Start()
			}
			must(Await(ctx, c.Tidy))
			const writers = 6 // So that some ids agree, even if the two days begin a little apart.
			var clients []*client.Client
			for i := range writers {
				clients = append(clients, c.Connect(fmt.Sprint("writer", i)))
				must(clients[i].FS().WriteFile(ctx, fmt.Sprint(day, i), fmt.Append(nil, day, i)))
			}
			reader := c.Connect("reader")
			for i := range writers {
				must(holds(ctx, reader.FS(), fmt.Sprint(day, i), fmt.Sprint(day, i)))
			}
			must(Await(ctx, func(context.Context) error {
				if cache := reader.Counters().DiskCache; cache.WrittenBytes+cache.ReadBytes == 0 {
					return fmt.Errorf("the cache has nothing yet: %+v", cache)
				}
				return nil
			}))
			for _, done := range append(clients, reader) {
				must(done.Close(ctx))
			}
		}
	})
}
