//go:build heavy

package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// The disk of one meta of three stops answering, for reads as well as for syncs. It is that of the shard's leader, of the
// timeline's, or in the control a follower's. Saves go on, and a spare takes the seat.
// This runs in real time, since waits for a mutex stop a bubble's clock.
func TestClusterOutlivesOneMetasHungDisk(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]int{"follower": 2, "leader": 1, "timeline": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			c := Start(t, Options{Metas: 4, Joiners: 1, Shards: 1, ReplaceAfter: 15 * time.Second, HandOverLimit: meta.DefaultHandOverLimit})
			c.Net.SetConditions(simnet.Conditions{})
			fs := c.Connect("render").FS()
			for shot := range 20 {
				must(fs.Mkdir(ctx, fmt.Sprint("/shot", shot), 0o755))
				must(frames(ctx, fs, fmt.Sprint("/shot", shot, "/"), 100))
			}

			// After a restart the state is on the disk and not in memory, as most of a farm's always is.
			var hung atomic.Bool
			mended := make(chan struct{})
			defer close(mended)
			wait := func() {
				if hung.Load() {
					<-mended
				}
			}
			server := c.Metas[victim]
			server.cluster.mu.Lock()
			run := server.run
			server.run = func(ctx context.Context, name string, network wire.Network, disk *simdisk.Disk) error {
				disk.Reading, disk.Syncing = wait, wait
				return run(ctx, name, network, disk)
			}
			server.cluster.mu.Unlock()
			server.Stop()
			server.Start()
			time.Sleep(8 * time.Second) // The shard goes back to meta1.
			must(fs.WriteFile(ctx, "/before", []byte("saved")))

			hung.Store(true)
			began := time.Now()
			limited, cancel := context.WithTimeout(ctx, 75*time.Second)
			defer cancel()
			other := c.Connect("other").FS()
			go func() {
				for shot := range 20 {
					_ = holdsFrames(limited, other, fmt.Sprint("/shot", shot, "/"), 1)
				}
			}()
			time.Sleep(2 * time.Second)
			if err := fs.WriteFile(limited, "/during", []byte("saved")); err != nil {
				status, _ := c.status(ctx)
				t.Fatalf("with %s's disk hung for %v, nothing can be saved: %v\nstatus says: %q",
					server.Name, time.Since(began).Round(time.Second), err, status.Problems)
			}
			t.Log("saved after", time.Since(began))
			labtest.Eventually(t, 3*time.Minute, func() error {
				current, err := c.Router.Refresh(ctx)
				if err == nil && (roster.Tenure(current, server.Name) != 0 || roster.IsSource(current, server.Name)) {
					err = fmt.Errorf("no spare has taken over from %s", server.Name)
				}
				return err
			})
			must(fs.Mkdir(ctx, "/shot0/.snap/after", 0o755))
			must(holds(ctx, other, "/shot0/.snap/after/99", "/shot0/99"))
		})
	}
}
