package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// The timeline's crew is lost when the shard has heard of an expiry, and no store has. So a restore will take that backup.
func TestStoresKeepABackupsDataUntilTheyHaveNotedItsExpiry(t *testing.T) {
	t.Parallel()
	directed(t, Options{Metas: 6, Shards: 1, Stores: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
		writer, vault := c.Connect("writer"), simdisk.New(DiskCapacity)
		frame := string(make([]byte, 100<<10)) + "frame"
		must(writer.FS().WriteFile(ctx, "/frame", []byte(frame)))
		_, err := c.createBackup(ctx, vault, "/vault", 2)
		must(err)
		must(errors.Join(writer.FS().Unlink(ctx, "/frame"), writer.Close(ctx)))
		must(c.awaitStored(ctx, uint64(len(frame)), uint64(len(frame))))
		time.Sleep(5 * time.Second)

		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropReply: call.Request.Method == wire.Report.ID}
		})
		must(c.expireBackups(ctx))
		time.Sleep(300 * time.Millisecond)
		for _, meta := range c.Metas[:3] {
			meta.Kill()
		}
		c.Net.SetHook(nil)
		time.Sleep(time.Minute)

		c.destroyMetas()
		must(c.restoreBackup(ctx, vault, "/vault"))
		must(holds(ctx, c.Connect("reader").FS(), "/frame", frame))
	})
}
