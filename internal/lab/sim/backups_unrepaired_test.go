package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	backups "github.com/realmfs/realmfs/internal/meta/backup"
)

func TestABackupThatLostItsStoresWithoutRepairIsRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		recovers bool
		disks    int
		want     error
	}{
		"every disk after a recovery": {true, 3, backups.ErrUnrepaired},
		"all but one":                 {true, 2, nil},
		"every disk with no recovery": {false, 3, nil},
	} {
		t.Run(name, func(t *testing.T) {
			directed(t, Options{Shards: 1, Stores: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
				old := c.backUp(0)
				s, backedUp := newBackupScene(ctx, c, must)
				if time.Sleep(5 * time.Second); test.recovers {
					must(old.restore(ctx))
					_, err := c.awaitRecovery(ctx)
					must(err)
					_, err = admin.AcceptRecoveryKeepingBackups(ctx, c.Net.Node("operator"), Names(c.Metas))
					must(err)
				}
				for _, store := range c.Stores[:test.disks] {
					store.SwapDisk(simdisk.New(DiskCapacity))
					store.Start()
					time.Sleep(10 * time.Second)
					must(Await(ctx, c.Healthy))
				}
				c.destroyMetas()
				if err := c.restoreBackup(ctx, s.vault, "/vault"); !errors.Is(err, test.want) {
					t.Fatalf("the restore ends with %v, not with %v", err, test.want)
				} else if err == nil {
					must(errors.Join(c.awaitRestored(ctx), s.shows(ctx, backedUp)))
					return
				}
				restore, err := c.prepareRestore(ctx, s.vault, "/vault", c.Metas[0])
				restore.AcceptMissingData = true
				must(errors.Join(err, restore.Check()))
			})
		})
	}
}

func TestARecoveryKnowsOfABackupThatHasJustBeenMade(t *testing.T) {
	t.Parallel()
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		old := c.backUp(0)
		_, err := c.createBackup(ctx, simdisk.New(DiskCapacity), "/vault", 1)
		must(errors.Join(err, old.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		must(err)
		some, err := backups.AnyRestorable(ctx, c.Net.Node("operator"), Names(c.Metas))
		if must(err); !some {
			t.Fatal("accepting the recovery would expire the only backup")
		}
	})
}

func TestARecoveryKnowsOfAFirstBackupThatNoStoreHasNoted(t *testing.T) {
	t.Parallel()
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		for _, store := range c.Stores {
			store.Kill()
		}
		vault := simdisk.New(DiskCapacity)
		_, err := c.createBackup(ctx, vault, "/vault", 1)
		must(errors.Join(err, c.backUp(0).restore(ctx)))
		for _, store := range c.Stores {
			store.Start()
		}
		_, err = c.awaitRecovery(ctx)
		must(err)
		time.Sleep(10 * time.Second)
		some, err := backups.AnyRestorable(ctx, c.Net.Node("operator"), Names(c.Metas))
		if must(err); !some {
			t.Fatal("accepting the recovery would expire the only backup")
		}
		c.destroyMetas()
		must(c.restoreBackup(ctx, vault, "/vault"))
	})
}
