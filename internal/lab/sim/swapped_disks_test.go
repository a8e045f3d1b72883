package sim

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/store"
)

// The disk of one of three stores dies. The disk of another ends up in its place, as when bays or
// mount points are mixed up. Two disks are left, so nothing has three copies.
func TestFsckIsNotCleanWithTwoDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := Start(t, Options{Stores: 3})
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if err := cmp.Or(frames(ctx, c.Connect("render").FS(), "/frame", 1), Await(ctx, c.Tidy)); err != nil {
			t.Fatal(err)
		}
		c.Stores[0].Stop()
		c.Stores[1].Kill()
		running.Go(func() {
			_ = store.Run(ctx, store.Config{
				Network: c.Net.Node("store1"), FS: c.Stores[0].Disk(), Dir: "/data", Listen: "store1:7200", Domain: "store1",
				Metas: Names(c.Metas), Log: slog.New(slog.DiscardHandler),
			})
		})
		time.Sleep(3 * time.Minute)
		operator := c.Net.Node("operator")
		report, err := admin.Fsck(ctx, operator, Names(c.Metas), admin.FsckOptions{Patience: 2 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		if report.Clean || report.Copies != 2 {
			t.Errorf("with two disks, fsck counts %d copies of %d version, and says %q", report.Copies, report.Versions, report.Problems)
		}
		_, err = admin.SelectStores(ctx, operator, Names(c.Metas), admin.Selection{Stores: []string{"store1:7200"}})
		if err == nil || !strings.Contains(err.Error(), "by its id") {
			t.Errorf("naming two stores by one address gives %v", err)
		}
	})
}
