package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// Each of 40 readers works in one shot of a show, and hears of recalls only with its own next read.
func TestARollbackWaitsForAllItsReadersAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shots, frames = 40, 128
		ctx, cluster := t.Context(), sim.Start(t, sim.Options{Shards: 1})
		desk, other := cluster.Connect("desk"), cluster.Connect("other")
		ok := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		var readers []*client.Client
		for shot := range shots {
			ok(desk.FS().MkdirAll(ctx, fmt.Sprint("show/", shot), 0o755))
			readers = append(readers, cluster.Connect(fmt.Sprint("reader", shot)))
		}
		show, err := desk.FS().Resolve(ctx, "show")
		ok(err)
		firstShot, err := desk.FS().Resolve(ctx, "show/0")
		ok(err)
		empty, err := desk.CreateSnapshot(ctx, show, "empty", client.SnapshotOptions{})
		ok(err)

		// It returns how long the rollback took, and how long a snapshot of one shot took beside it.
		rollBack := func(name string, losePolls bool) (rollback, snapshot time.Duration) {
			for i := range shots * frames {
				ok(desk.FS().Symlink(ctx, "frame", fmt.Sprint("show/", i/frames, "/", i)))
			}
			time.Sleep(3 * time.Second)
			cluster.Net.SetHook(func(call simnet.Call) simnet.Fate {
				return simnet.Fate{DropReply: losePolls && strings.HasPrefix(call.From, "reader") && call.Request.Method == wire.Attend.ID}
			})
			reading, stop := context.WithCancel(ctx)
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			for shot, reader := range readers {
				running.Go(func() {
					for time.Sleep(time.Duration(shot*170) * time.Millisecond % wire.ClientTerm); wire.Sleep(reading, 20*time.Millisecond) == nil; {
						_, _ = reader.FS().Stat(reading, fmt.Sprint("show/", shot, "/missing"))
					}
				})
			}
			time.Sleep(3 * time.Second)
			took := make(chan time.Duration, 1)
			running.Go(func() {
				time.Sleep(20 * time.Millisecond)
				began := time.Now()
				_, _ = other.CreateSnapshot(ctx, firstShot, name, client.SnapshotOptions{})
				took <- time.Since(began)
			})
			began := time.Now()
			_, err := desk.Rollback(ctx, client.Place{Dir: show}, empty, client.RestoreOptions{})
			ok(err)
			return time.Since(began), <-took
		}
		usual, usualSnapshot := rollBack("control", false)
		slow, slowSnapshot := rollBack("beside", true)
		t.Logf("with healthy readers the rollback took %v, and the snapshot %v", usual, usualSnapshot)
		t.Logf("with their polls lost the rollback took %v, and the snapshot %v", slow, slowSnapshot)
		if slow > usual+time.Second {
			t.Error("the rollback waited far more than half a second for one shard's read leases")
		}
	})
}
