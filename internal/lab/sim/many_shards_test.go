package sim

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestShardsThatAnEventDoesNotConcernTakeManyAtOnce(t *testing.T) {
	const shards, rounds = 32, 100
	directed(t, Options{Shards: shards}, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		fs := node.FS()
		must(fs.Mkdir(ctx, "/shot", 0o755))
		shot, err := fs.Resolve(ctx, "/shot")
		must(err)
		var deliveries atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Follow.ID {
				deliveries.Add(1)
			}
			return simnet.Fate{}
		})
		for i := range rounds {
			_, err := node.CreateSnapshot(ctx, shot, "s", client.SnapshotOptions{})
			must(errors.Join(err, node.DeleteSnapshot(ctx, shot, "s"), fs.Mkdir(ctx, fmt.Sprint("/d", i), 0o755)))
		}
		if each := float64(deliveries.Load()) / (3 * rounds); each > shards/4 {
			t.Errorf("an event has taken %.1f deliveries to %d shards", each, shards)
		}
		must(Await(ctx, c.Tidy))
	})
}

// The clock is simulated. Each call comes to shards that have been idle, right after an event that does not concern them.
func TestNoCallWaitsForEventsThatAreHeldBack(t *testing.T) {
	directed(t, Options{Shards: 16}, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		fs := node.FS()
		for _, dir := range []string{"/a", "/a/full", "/a/full/d", "/b", "/b/d", "/other"} {
			must(fs.Mkdir(ctx, dir, 0o755))
		}
		must(errors.Join(fs.WriteFile(ctx, "/a/f", nil), fs.WriteFile(ctx, "/b/f", nil)))
		must(fs.Mkdir(ctx, "/.snap/s", 0o755))
		other, err := fs.Resolve(ctx, "/other")
		must(err)
		refused := func(err error) error {
			if !errors.Is(err, syscall.ENOTEMPTY) {
				return fmt.Errorf("it was not refused: %w", err)
			}
			return nil
		}
		for i, call := range []func() error{
			func() error { _, err := fs.Stat(ctx, "/b/f"); return err },
			func() error { return fs.WriteFile(ctx, "/b/g", nil) },
			func() error { return fs.Mkdir(ctx, "/a/new", 0o755) },
			func() error { return fs.Rename(ctx, "/a/f", "/b/d/f", 0) },
			func() error {
				return errors.Join(refused(fs.Rename(ctx, "/b/d", "/a/full", 0)), fs.Rename(ctx, "/b/d", "/a/d", 0))
			},
			func() error { return fs.Mkdir(ctx, "/a/.snap/s", 0o755) },
			func() error { _, err := node.Hold(ctx, client.Root, "s", 0); return err },
			func() error { return fs.Rmdir(ctx, "/a/.snap/s") },
		} {
			for range 3 {
				_, err := node.CreateSnapshot(ctx, other, fmt.Sprint(time.Now().UnixNano()), client.SnapshotOptions{})
				must(err)
				time.Sleep(time.Second)
			}
			_, err := node.CreateSnapshot(ctx, other, fmt.Sprint(i), client.SnapshotOptions{})
			began := time.Now()
			if must(errors.Join(err, call())); time.Since(began) > 40*time.Millisecond {
				t.Errorf("call %d has taken %v", i, time.Since(began))
			}
		}
	})
}
