package sim_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Three working stores hold some frames. Six more are added on machines that can call out, but that
// nobody can call: a firewall, or a --advertise name that others cannot resolve. Nothing else happens.
func TestStoresThatNobodyCanCallGetNoGroups(t *testing.T) {
	t.Parallel()
	for name, blocked := range map[string]bool{"control: they can be called": false, "they cannot": true} {
		t.Run(name, func(t *testing.T) {
			inFarm(t, sim.Options{Stores: 3}, func(f *farm) {
				fs := f.Connect("render").FS()
				for i := range 48 {
					f.setUp(fs.WriteFile(f.ctx, fmt.Sprint("/", i), noise(byte(i), 1000)))
				}
				f.setUp(f.awaitHealth(time.Minute))
				f.Net.SetHook(func(call simnet.Call) simnet.Fate {
					return simnet.Fate{DropRequest: blocked && strings.HasPrefix(call.Address, "new")}
				})
				ctx, cancel := context.WithCancel(f.ctx)
				var running sync.WaitGroup
				defer running.Wait()
				defer cancel()
				for k := range 6 {
					name := fmt.Sprint("new", k)
					running.Go(func() {
						_ = store.Run(ctx, store.Config{
							Network: f.Net.Node(name), FS: simdisk.New(sim.DiskCapacity), Dir: "/data", Listen: name + ":7200",
							Domain: name, Metas: sim.Names(f.Metas), Log: slog.New(slog.DiscardHandler),
						})
					})
				}
				time.Sleep(10 * time.Minute)

				var readers sync.WaitGroup
				var unread atomic.Int32
				reader := f.Connect("reader").FS()
				for i := range 48 {
					readers.Go(func() {
						ctx, cancel := context.WithTimeout(f.ctx, 2*time.Minute)
						defer cancel()
						if _, err := reader.ReadFile(ctx, fmt.Sprint("/", i)); err != nil {
							unread.Add(1)
						}
					})
				}
				if readers.Wait(); unread.Load() > 0 {
					t.Errorf("%d of 48 frames cannot be read, though the three stores that had them never failed; status: %q", unread.Load(), f.status().Problems)
				}
			})
		})
	}
}

func TestAStoreWhosePortClosesIsReplacedUntilItOpens(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Stores: 4}, func(f *farm) {
		f.setUp(f.Connect("render").FS().WriteFile(f.ctx, "/frame", noise(1, 1000)))
		f.setUp(f.awaitHealth(time.Minute))
		stores := f.clusterMap().Stores
		id := stores[slices.IndexFunc(stores, func(s *pb.Store) bool { return s.Address == "store0:7200" })].Id
		closeTo := func(callers ...*sim.Server) {
			f.Net.SetHook(func(call simnet.Call) simnet.Fate {
				return simnet.Fate{DropRequest: call.To == "store0" && slices.Contains(sim.Names(callers), call.From)}
			})
			time.Sleep(2 * time.Minute)
		}
		if closeTo(f.Metas[0]); f.clusterMap().Store(id).Down {
			f.t.Error("the word of one meta has taken the store down")
		}
		closeTo(f.Servers()[1:]...)
		for _, group := range f.clusterMap().Groups {
			if slices.Contains(group.Members, id) {
				f.t.Fatalf("a store that only one meta can call is still a member of %v", group)
			}
		}
		f.Net.SetHook(nil)
		f.setUp(f.awaitHealth(10 * time.Minute))
	})
}
