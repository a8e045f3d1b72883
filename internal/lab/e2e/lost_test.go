package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestAnOperatorGivesUpWhatThreeLostDisksHeld(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3})
	ctx, dir := t.Context(), cluster.Dir
	c, err := client.Connect(ctx, client.Config{Metas: cluster.MetaAddresses()})
	check(t, err)
	check(t, c.FS().Mkdir(ctx, "/shot", 0o755))
	check(t, c.FS().WriteFile(ctx, "/shot/frame", []byte("pixels")))
	check(t, c.FS().Mkdir(ctx, "/shot/.snap/review", 0o755))
	check(t, c.Close(ctx))
	stores := cluster.Nodes(local.Store)
	for _, store := range stores {
		check(t, cluster.Kill(store))
		check(t, os.RemoveAll(cluster.DataDir(store)))
	}
	for _, store := range stores {
		check(t, cluster.Start(store))
	}
	labtest.Eventually(t, patience, func() error {
		if status := succeeds(t, "status", "--dir", dir); !strings.Contains(status, "--give-up") {
			return fmt.Errorf("status says: %s", status)
		}
		return nil
	})

	giveUp := []string{"fsck", "--dir", dir, "--patience", "1s", "--give-up"}
	fails(t, "not confirmed", giveUp...)
	succeeds(t, append(giveUp, "--yes")...)
	awaitHealth(t, "--dir", dir)
	report := succeeds(t, "fsck", "--dir", dir)
	for _, path := range []string{"/shot/frame", "/shot/.snap/review/frame"} {
		if !strings.Contains(report, "given up: "+path+", bytes 0-5") {
			t.Errorf("fsck does not name %s: %s", path, report)
		}
	}
}
