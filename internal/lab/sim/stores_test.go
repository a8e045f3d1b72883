package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// TestStoreChanges is TestFaults on stores of unequal size that share failure domains,
// and are drained, removed and added again in the middle of the faults.
func TestStoreChanges(t *testing.T) {
	forSeeds(t, 2, func(t *trial) error {
		f := newFarm(t, func(f *farm, options *Options) {
			f.gentle, f.reshelving = false, true
			options.Stores = pick(f.random, 4, 5, 6, 7)
			domains, sizes := pick(f.random, 1, 3, 4, 7, 7), pick(f.random, 1, 3)
			options.Place = func(k int) (string, int64) { return fmt.Sprint("rack", k%domains), DiskCapacity >> (k % sizes) }
		})
		return f.runPhases(f.build, f.work, f.judge, f.fsck, f.demolish)
	})
}

func (f *farm) fsck(ctx context.Context) error {
	report, err := admin.Fsck(ctx, f.Net.Node("operator"), Names(f.Metas), admin.FsckOptions{})
	if err == nil && !report.Clean {
		err = fmt.Errorf("fsck: %q", report.Problems)
	}
	return err
}

// storeChanges are drawn as often as all other faults together.
func storeChanges(random *rand.Rand, n int) (kinds []faultKind) {
	for range n {
		kinds = append(kinds, pick(random,
			faultKind{"drain a store for a while", (*fault).drainStore},
			faultKind{"remove a store", (*fault).removeStore},
			faultKind{"remove a store whose disk is lost", (*fault).removeLostStore},
		))
	}
	return kinds
}

func (c *Cluster) selectStore(ctx context.Context, server *Server) (*admin.Stores, error) {
	return admin.SelectStores(ctx, c.Net.Node("operator"), Names(c.Metas), admin.Selection{Stores: []string{server.Name + ":7200"}})
}

// retire drains a store and removes it, or else calls the drain off. Refusals are
// fair, since other faults take stores away.
func (f *fault) retire(ctx context.Context, server *Server, patience time.Duration, remove bool) {
	stores, err := f.selectStore(ctx, server)
	if err != nil {
		return
	}
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err = stores.Drain(limited, func(int) { f.stir() }); err == nil {
		f.count("stores drained", 1)
	}
	if remove && err == nil {
		if err = stores.Remove(ctx); err == nil {
			f.count("stores removed", 1)
		}
	}
	f.note("retiring %s: %v", server.Name, err)
	if wire.Is(err, pb.Failure_REFUSED) {
		f.count("drains refused", 1)
	} else if err != nil || !remove {
		err = stores.Undrain(ctx)
	}
	if wire.Is(err, pb.Failure_MALFORMED) || ctx.Err() != nil {
		f.t.Errorf("retiring %s: %v", server.Name, err)
	}
	f.stir()
}

func (f *fault) drainStore(ctx context.Context) {
	server := pick(f.random, f.Stores...)
	f.last(ctx, 0, server.Name)
	f.retire(ctx, server, upTo(f.random, 10*time.Second), false)
}

// removeStore is no destruction, though the store throws its data away: so it may
// meet the loss of another's disk.
func (f *fault) removeStore(ctx context.Context) {
	server := pick(f.random, f.Stores...)
	f.last(ctx, 0, server.Name)
	f.retire(ctx, server, 30*time.Second, true)
}

func (f *fault) removeLostStore(ctx context.Context) {
	server := pick(f.random, f.Stores...)
	f.destroyFor(ctx, server, 0, func() {
		server.SwapDisk(simdisk.New(DiskCapacity))
		_ = wire.Sleep(ctx, placement.DownAfter+time.Second)
		f.retire(ctx, server, 30*time.Second, true)
	})
}

func TestADrainedStoreKeepsItsCopiesUntilTheNewOnesAreComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := Start(t, Options{Stores: 4}), t.Context()
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		await := func(check func(context.Context) error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(ctx, drainLimit)
			defer cancel()
			must(Await(ctx, check))
		}
		held := func() uint64 {
			status, err := wire.StoreStatus.Call(ctx, c.Router.Node, "store0:7200", &pb.Empty{})
			must(err)
			return status.Versions
		}
		fs := c.Connect("render").FS()
		for i := range 40 {
			must(fs.WriteFile(ctx, fmt.Sprint("/", i), bytes.Repeat([]byte{byte(i)}, 5000)))
		}
		await(c.Tidy)
		before := held()

		for _, store := range c.Stores { // Nothing can be copied.
			for _, peer := range c.Stores {
				c.Net.Cut(store.Name, peer.Name)
			}
		}
		stores, err := c.selectStore(ctx, c.Stores[0])
		must(err)
		limited, cancel := context.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		if err := stores.Drain(limited, func(int) {}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the drain ended with %v", err)
		}
		if err := stores.Remove(ctx); !wire.Is(err, pb.Failure_REFUSED) {
			t.Fatalf("removing it gave %v", err)
		}
		if now := held(); now != before || before == 0 {
			t.Fatalf("it held %d versions, and now %d", before, now)
		}

		c.Net.Heal()
		must(stores.Drain(ctx, func(int) {}))
		await(c.Tidy)
		if now := held(); now != 0 {
			t.Errorf("the drained store still has %d versions", now)
		}
	})
}
