package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// addSixStores runs them on machines whose names begin with "new".
func (d *depot) addSixStores() (stop func()) {
	ctx, cancel := context.WithCancel(d.ctx)
	var running sync.WaitGroup
	for k := range 6 {
		name := fmt.Sprint("new", k)
		running.Go(func() {
			_ = store.Run(ctx, store.Config{
				Network: d.Net.Node(name), FS: simdisk.New(DiskCapacity), Dir: "/data", Listen: name + ":7200",
				Domain: name, Metas: Names(d.Metas), Log: slog.New(slog.DiscardHandler),
			})
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}

// Three working stores hold some frames. Six more are added on machines that can call out, but that
// nobody can call: a firewall, or a --advertise name that others cannot resolve. Nothing else happens.
func TestStoresThatNobodyCanCallGetNoGroups(t *testing.T) {
	t.Parallel()
	for name, blocked := range map[string]bool{"control: they can be called": false, "they cannot": true} {
		t.Run(name, func(t *testing.T) {
			inDepot(t, Options{Stores: 3}, func(d *depot) {
				fs := d.Connect("render").FS()
				for i := range 48 {
					d.setUp(fs.WriteFile(d.ctx, fmt.Sprint("/", i), randomBytes(byte(i), 1000)))
				}
				d.setUp(d.awaitHealth(time.Minute))
				d.Net.SetHook(func(call simnet.Call) simnet.Fate {
					return simnet.Fate{DropRequest: blocked && strings.HasPrefix(call.Address, "new")}
				})
				defer d.addSixStores()()
				time.Sleep(10 * time.Minute)

				var readers sync.WaitGroup
				var unread atomic.Int32
				reader := d.Connect("reader").FS()
				for i := range 48 {
					readers.Go(func() {
						ctx, cancel := context.WithTimeout(d.ctx, 2*time.Minute)
						defer cancel()
						if _, err := reader.ReadFile(ctx, fmt.Sprint("/", i)); err != nil {
							unread.Add(1)
						}
					})
				}
				if readers.Wait(); unread.Load() > 0 {
					t.Errorf("%d of 48 frames cannot be read, though the three stores that had them never failed; status: %q", unread.Load(), d.status().Problems)
				}
			})
		})
	}
}

// The new machines' firewalls let the servers in, but not the farm. Which groups move is a matter of chance.
func TestAddingStoresThatOnlyServersCanCallLeavesFilesReadable(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		fs := d.Connect("render").FS()
		for i := range 48 {
			d.setUp(fs.WriteFile(d.ctx, fmt.Sprint("/", i), randomBytes(byte(i), 1000)))
		}
		d.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: strings.HasPrefix(call.From, "reader") && strings.HasPrefix(call.Address, "new")}
		})
		defer d.addSixStores()()
		time.Sleep(5 * time.Minute)
		for i := range 48 {
			if err := d.read(fmt.Sprint("/", i), randomBytes(byte(i), 1000), time.Minute); err != nil {
				d.t.Fatalf("%v; status: %q", err, d.status().Problems)
			}
		}
	})
}

// A detour needs a store that the reader can call. Here it has none, and the servers see no fault.
func TestStatusTellsOfStoresThatAReaderCannotCall(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		d.setUp(d.Connect("render").FS().WriteFile(d.ctx, "/frame", randomBytes(1, 1000)))
		d.setUp(d.awaitHealth(time.Minute))
		d.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: strings.HasPrefix(call.From, "reader") && slices.Contains(Names(d.Stores), call.To)}
		})
		if err := d.read("/frame", randomBytes(1, 1000), time.Minute); err != nil && len(d.status().Problems) == 0 {
			d.t.Errorf("%v, and status names no problem", err)
		}
		d.Net.SetHook(nil)
		d.setUp(d.awaitHealth(time.Minute))
	})
}

func TestAStoreWhosePortClosesIsReplacedUntilItOpens(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 4}, func(d *depot) {
		d.setUp(d.Connect("render").FS().WriteFile(d.ctx, "/frame", randomBytes(1, 1000)))
		d.setUp(d.awaitHealth(time.Minute))
		stores := d.clusterMap().Stores
		id := stores[slices.IndexFunc(stores, func(s *pb.Store) bool { return s.Address == "store0:7200" })].Id
		closeTo := func(callers ...*Server) {
			d.Net.SetHook(func(call simnet.Call) simnet.Fate {
				return simnet.Fate{DropRequest: call.To == "store0" && slices.Contains(Names(callers), call.From)}
			})
			time.Sleep(2 * time.Minute)
		}
		if closeTo(d.Metas[0]); d.clusterMap().Store(id).Down {
			d.t.Error("the word of one meta has taken the store down")
		}
		closeTo(d.Servers()[1:]...)
		for _, group := range d.clusterMap().Groups {
			if slices.Contains(group.Members, id) {
				d.t.Fatalf("a store that only one meta can call is still a member of %v", group)
			}
		}
		if problems := fmt.Sprint(d.status().Problems); !strings.Contains(problems, "does not hear from it") {
			d.t.Errorf("status should point to the network, but says %s", problems)
		}
		d.Net.SetHook(nil)
		d.setUp(d.awaitHealth(10 * time.Minute))
	})
}

// Clients can call all stores. Were those that the metas cannot call to fall silent, too few would be left to take a write.
func TestWritesGoOnWhileTheMetasCanCallTooFewStores(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		fs := d.Connect("render").FS()
		d.setUp(d.awaitHealth(time.Minute))
		d.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: slices.Contains(Names(d.Metas), call.From) && slices.Contains(Names(d.Stores[1:]), call.To)}
		})
		defer d.Net.SetHook(nil)
		time.Sleep(2 * time.Minute)
		ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
		defer cancel()
		if err := fs.WriteFile(ctx, "/frame", randomBytes(1, 1000)); err != nil {
			t.Errorf("a write gives %v, with these stores: %v", err, d.clusterMap().Stores)
		}
	})
}

func TestASilentStoreSpeaksAgainOnceItIsNeeded(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"while it runs": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			inDepot(t, Options{Stores: 3}, func(d *depot) {
				fs := d.Connect("render").FS()
				d.setUp(d.awaitHealth(time.Minute))
				d.Net.SetHook(func(call simnet.Call) simnet.Fate {
					return simnet.Fate{DropRequest: slices.Contains(Names(d.Metas), call.From) && call.To == "store0"}
				})
				defer d.Net.SetHook(nil)
				isSilent := func() bool {
					return slices.ContainsFunc(d.clusterMap().Stores, func(s *pb.Store) bool { return s.Address == "store0:7200" && s.Down })
				}
				if time.Sleep(2 * time.Minute); restart {
					d.Stores[0].Kill()
					d.Stores[0].Start()
					time.Sleep(time.Minute)
				}
				if !isSilent() {
					t.Error("it speaks though it is not needed yet")
				}
				d.Stores[1].Kill()
				ctx, cancel := context.WithTimeout(d.ctx, 2*time.Minute)
				defer cancel()
				if err := fs.WriteFile(ctx, "/frame", randomBytes(1, 1000)); err != nil {
					t.Errorf("a write gives %v, with these stores: %v", err, d.clusterMap().Stores)
				}
				d.Stores[1].Start()
				if time.Sleep(2 * time.Minute); !isSilent() {
					t.Error("it speaks though it is no longer needed")
				}
				d.setUp(holds(d.ctx, d.Connect("viewer").FS(), "/frame", string(randomBytes(1, 1000))))
			})
		})
	}
}

// It would be given the full store's groups, and serve them to nobody.
func TestAStoreThatNobodyCanCallDoesNotSpeakForLackOfRoom(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 4}, func(d *depot) {
		fs := d.Connect("render").FS()
		d.setUp(d.awaitHealth(time.Minute))
		d.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.To == "store0" && call.From != "operator"}
		})
		time.Sleep(3 * time.Minute)
		d.Stores[1].Disk().SetCapacity(1)
		time.Sleep(time.Minute)
		if err := fs.WriteFile(d.ctx, "/frame", randomBytes(1, 1000)); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("want ENOSPC, but got %v", err)
		}
		if problems := fmt.Sprint(d.status().Problems); !strings.Contains(problems, "does not hear from it") || !strings.Contains(problems, "is full") {
			t.Errorf("status should name both faults, but says %s", problems)
		}
		d.Net.SetHook(nil)
		time.Sleep(time.Minute)
		d.setUp(fs.WriteFile(d.ctx, "/frame", randomBytes(1, 1000)))
	})
}

// A copy of a store's machine is started, with the same --advertise. The calls still go to the original.
func TestAStoreIsNotNeededWhileAnotherAnswersAtItsAddress(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		d.setUp(d.awaitHealth(time.Minute))
		d.Stores[1].Kill()
		incarnation := func() uint64 {
			stores := d.clusterMap().Stores
			return stores[slices.IndexFunc(stores, func(s *pb.Store) bool { return s.Address == "store0:7200" })].Incarnation
		}
		before, disk := incarnation(), d.Stores[0].Disk().Copy()
		ctx, cancel := context.WithCancel(d.ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() {
			_ = store.Run(ctx, store.Config{
				Network: d.Net.Node("copy"), FS: disk, Dir: "/data", Listen: "copy:7200", Advertise: "store0:7200",
				Domain: "store0", Metas: Names(d.Metas), Log: slog.New(slog.DiscardHandler),
			})
		})
		if time.Sleep(time.Minute); incarnation() != before {
			t.Errorf("the copy has taken the original's place: incarnation %d has become %d", before, incarnation())
		}
		d.setUp(d.Connect("render").FS().WriteFile(d.ctx, "/frame", randomBytes(1, 1000)))
	})
}

// cutFromMetas keeps the metas from calling a machine.
func (d *depot) cutFromMetas(name string) {
	d.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropRequest: slices.Contains(Names(d.Metas), call.From) && call.To == name}
	})
}

func TestAWriteFindsRoomBesideASilentAndAFullStore(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 4}, func(d *depot) {
		fs := d.Connect("render").FS()
		d.setUp(d.awaitHealth(time.Minute))
		d.cutFromMetas("store0")
		time.Sleep(3 * time.Minute)
		d.Stores[1].Disk().SetCapacity(1)
		time.Sleep(time.Minute)
		for range 30 { // It must not fall silent again, and be replaced.
			if err := fs.WriteFile(d.ctx, "/frame", randomBytes(1, 1000)); err != nil {
				t.Fatalf("three stores have room, and a write gives %v", err)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestADiskAndItsCopyDoNotFightWhileTheMetasCanCallNeither(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		d.setUp(d.awaitHealth(time.Minute))
		d.Stores[1].Kill()
		d.cutFromMetas("store0")
		ctx, cancel := context.WithCancel(d.ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		disk := d.Stores[0].Disk().Copy()
		running.Go(func() {
			_ = store.Run(ctx, store.Config{
				Network: d.Net.Node("copy"), FS: disk, Dir: "/data", Listen: "copy:7200", Advertise: "store0:7200", Domain: "store0",
				Metas: Names(d.Metas), Log: d.logger("copy"),
			})
		})
		incarnations := map[uint64]bool{}
		for range 300 {
			time.Sleep(time.Second)
			for _, record := range d.clusterMap().Stores {
				incarnations[record.Incarnation] = true
			}
		}
		if len(incarnations) > 10 {
			t.Errorf("in five minutes the two restarted each other %d times", len(incarnations)-3)
		}
		writing, stop := context.WithTimeout(d.ctx, time.Minute)
		defer stop()
		d.setUp(d.Connect("render").FS().WriteFile(writing, "/frame", randomBytes(1, 1000)))
	})
}
