package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// fourMachines has two stores on each.
var fourMachines = Options{Shards: 1, Stores: 8, Place: func(k int) (string, int64) { return fmt.Sprint("machine", k/2), 0 }}

func (w *warehouse) selectStores(selection admin.Selection) *admin.Stores {
	stores, err := admin.SelectStores(w.ctx, w.Net.Node("operator"), Names(w.Metas), selection)
	w.must(err)
	return stores
}

func (w *warehouse) outAfter(change time.Duration) time.Duration {
	delay, err := admin.OutAfter(w.ctx, w.Net.Node("operator"), Names(w.Metas), change)
	w.must(err)
	return delay
}

func (w *warehouse) wantOut(count int) {
	w.t.Helper()
	if out := slices.DeleteFunc(w.clusterMap().Present(), func(s *pb.Store) bool { return !s.Out }); len(out) != count {
		w.t.Fatalf("want %d stores out, and these are: %v", count, out)
	}
}

// countCopies returns how many versions the stores have fetched since they last started.
func (w *warehouse) countCopies(stores ...*Server) (copies uint64) {
	for _, server := range stores {
		status, err := wire.StoreStatus.Call(w.ctx, w.Router.Node, server.Name+":7200", &pb.Empty{})
		w.must(err)
		copies += status.Repaired
	}
	return copies
}

// keepSaving saves a file every second, and reads the last one on another client, until stop is called.
func (w *warehouse) keepSaving() (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	var saving sync.WaitGroup
	review := w.Connect("review").FS()
	saving.Go(func() {
		for i := 0; wire.Sleep(ctx, time.Second) == nil; i++ {
			path, data := fmt.Sprint("/frame", i), bytes.Repeat([]byte{byte(i)}, 100)
			if err := w.fs.WriteFile(w.ctx, path, data); err != nil {
				w.t.Errorf("saving %s: %v", path, err)
			} else if err := holds(w.ctx, review, path, string(data)); err != nil {
				w.t.Error(err)
			}
		}
	})
	return func() { cancel(); saving.Wait() }
}

func TestRebootingEveryMachineInTurnCopiesAlmostNothing(t *testing.T) {
	inWarehouse(t, fourMachines, func(w *warehouse) {
		w.writeFiles(600, 100)
		w.await(time.Minute, w.Tidy)
		before, stop := w.clusterMap(), w.keepSaving()
		var copies uint64
		for machine := range 4 {
			servers := slices.Clone(w.Stores[2*machine:][:2])
			copies += w.countCopies(servers...)
			if machine < len(w.Metas) {
				servers = append(servers, w.Metas[machine])
			}
			stores := w.selectStores(admin.Selection{Domain: fmt.Sprint("machine", machine)})
			_, err := stores.BeginMaintenance(w.ctx, time.Hour)
			w.must(err)
			for _, server := range servers {
				server.CutPower(0.5)
			}
			// One disk is quick to come back, and the other takes longer than the cluster would wait.
			time.Sleep(10 * time.Second)
			servers[0].Start()
			time.Sleep(placement.TrialOutAfter)
			w.wantTrouble("away for maintenance")
			for _, server := range servers {
				server.Start()
			}
			w.await(time.Minute, w.healthy)
			w.must(stores.EndMaintenance(w.ctx))
		}
		stop()
		w.await(time.Minute, w.Tidy)
		copies += w.countCopies(w.Stores...)
		held := 3 * (w.status().Inodes - 1)
		t.Logf("%d of %d copies were fetched", copies, held)
		if moved := w.clusterMap().Since(before.Position).Groups; len(moved) > 0 || copies*100 >= held {
			t.Errorf("%d groups moved, and %d of %d copies were fetched", len(moved), copies, held)
		}
	})
}

func TestAForgottenMaintenanceEnds(t *testing.T) {
	inWarehouse(t, Options{Shards: 1, Stores: 5}, func(w *warehouse) {
		w.writeFiles(20, 100)
		stores := w.selectStores(admin.Selection{Domain: "store0"})
		for _, length := range []time.Duration{-time.Second, placement.MaxAbsence + time.Minute} {
			if _, err := stores.BeginMaintenance(w.ctx, length); err == nil {
				t.Errorf("a maintenance of %v was accepted", length)
			}
		}
		_, err := stores.BeginMaintenance(w.ctx, 100*time.Second)
		w.must(err)
		w.kill(w.Stores[0])
		time.Sleep(95 * time.Second)
		w.wantOut(0)
		time.Sleep(10 * time.Second)
		w.wantOut(1)
		w.await(time.Minute, w.repaired)
	})
}

func TestTheDelayIsASettingOfTheCluster(t *testing.T) {
	inWarehouse(t, Options{Shards: 1, Stores: 5}, func(w *warehouse) {
		if was, is := w.outAfter(0), w.outAfter(100*time.Second); was != placement.TrialOutAfter || is != 100*time.Second {
			t.Fatalf("the delay was %v, and is %v", was, is)
		}
		if _, err := wire.SetOutAfter.Ask(w.ctx, w.Router, realm.Timeline, &pb.OutAfter{Changes: 1}); err == nil {
			t.Error("a delay of 0 was accepted")
		}
		_, err := wire.SetOutAfter.Ask(w.ctx, w.Router, realm.Timeline, &pb.OutAfter{Nanoseconds: int64(time.Minute)})
		w.must(err) // It is a late repeat, and changes nothing.
		for _, meta := range w.Metas {
			meta.CutPower(1)
			meta.Start()
			w.await(time.Minute, w.healthy)
		}
		w.kill(w.Stores[0])
		time.Sleep(90 * time.Second)
		w.wantTrouble("after 100 s of silence")
		w.wantOut(0)
		time.Sleep(15 * time.Second)
		w.wantOut(1)
	})
}

func TestAWholeDomainIsTakenOutOnlyByAnOperator(t *testing.T) {
	inWarehouse(t, fourMachines, func(w *warehouse) {
		w.writeFiles(50, 100)
		w.await(time.Minute, w.Tidy)
		loseMachine := func() {
			w.kill(w.Stores[0])
			time.Sleep(2 * time.Second)
			w.kill(w.Stores[1])
			time.Sleep(placement.TrialOutAfter + 10*time.Second)
			w.wantOut(0)
			w.wantTrouble("realmfs stores drain --domain machine0")
		}
		// When the machine is back, a store that stays silent gets the whole delay, and no more.
		loseMachine()
		w.Stores[0].Start()
		time.Sleep(placement.TrialOutAfter - 10*time.Second)
		w.wantOut(0)
		time.Sleep(15 * time.Second)
		w.wantOut(1)
		w.Stores[1].Start()
		w.await(2*time.Minute, w.Tidy)

		loseMachine()
		limited, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		w.must(w.selectStores(admin.Selection{Domain: "machine0"}).Drain(limited, func(int) {}))
		w.must(w.threeCopies(w.ctx))
	})
}

func TestAStoreThatReturnsGetsItsGroupsBack(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		inWarehouse(t, Options{Shards: 1, Stores: 6}, func(w *warehouse) {
			w.writeFiles(480, 100)
			w.await(time.Minute, w.Tidy)
			away, own := w.Stores[0], w.status().Stores[0].Versions
			for _, store := range w.Stores {
				for _, peer := range w.Stores {
					if !repaired { // The repair of a real disk takes hours.
						w.Net.Cut(store.Name, peer.Name)
					}
				}
			}
			away.Kill()
			time.Sleep(placement.TrialOutAfter + 10*time.Second)
			w.wantOut(1)
			before := w.countCopies(w.Stores[1:]...)
			away.Start()
			time.Sleep(5 * time.Second)
			w.Net.Heal()
			w.await(2*time.Minute, w.Tidy)
			copies := w.countCopies(w.Stores...) - before
			t.Logf("repaired: %v; %d versions were copied after the return of a store with %d", repaired, copies, own)
			if copies > own/10 {
				t.Errorf("repaired: %v; that is too many", repaired)
			}
		})
	}
}

func TestANewLeaderEvensNothingOutJustAfterAMaintenance(t *testing.T) {
	inWarehouse(t, Options{Shards: 1, Stores: 5}, func(w *warehouse) {
		w.writeFiles(20, 100)
		stores := w.selectStores(admin.Selection{Domain: "store0"})
		w.must(stores.Drain(w.ctx, func(int) {}))
		// It would get back the groups whose copies it still has, or had at its last report.
		w.await(time.Minute, w.Tidy)
		time.Sleep(placement.DownAfter)
		_, err := stores.BeginMaintenance(w.ctx, time.Hour)
		w.must(err)
		w.must(stores.Undrain(w.ctx))
		time.Sleep(5 * time.Second)
		w.must(stores.EndMaintenance(w.ctx))
		for _, meta := range w.Metas {
			meta.Kill()
			meta.Start()
			w.await(time.Minute, w.healthy)
		}
		time.Sleep(10 * time.Second)
		if groups := w.clusterMap().Duties()[stores.IDs[0]]; groups > 0 {
			t.Errorf("the empty store has been given %d groups", groups)
		}
	})
}
