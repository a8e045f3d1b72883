package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// inRacksOfTwo puts the first two stores into rack0, and so on.
func inRacksOfTwo(k int) (string, int64) { return fmt.Sprint("rack", k/2), DiskCapacity }

func (w *warehouse) beginMaintenance(domain string, length time.Duration) *admin.Stores {
	stores, err := admin.SelectStores(w.ctx, w.Net.Node("operator"), Names(w.Metas), admin.Selection{Domain: domain})
	w.must(err)
	_, err = stores.BeginMaintenance(w.ctx, length)
	w.must(err)
	return stores
}

// renderFor saves a new frame and reads one of writeFiles' every 2 s, and returns how many it has saved.
func (w *warehouse) renderFor(length time.Duration) (frames uint64) {
	w.t.Helper()
	review := w.Connect("review").FS()
	for end := time.Now().Add(length); time.Now().Before(end); frames++ {
		began := time.Now()
		w.must(w.fs.WriteFile(w.ctx, fmt.Sprint("/frame", frames), []byte("pixels")))
		w.must(holds(w.ctx, review, fmt.Sprint("/", frames), string([]byte{byte(frames)})))
		if took := time.Since(began); took > 5*time.Second {
			w.t.Fatalf("a save and a read took %v", took)
		}
		time.Sleep(2 * time.Second)
	}
	return frames
}

func (w *warehouse) restartTimelineLeader() {
	leader := w.Metas[slices.Index(Names(w.Metas), w.status().Groups[0].Leader)]
	leader.Kill()
	time.Sleep(5 * time.Second)
	leader.Start()
}

func (w *warehouse) wantOut(want bool) {
	w.t.Helper()
	if stores := w.clusterMap().Stores; slices.ContainsFunc(stores, (*pb.Store).GetOut) != want {
		w.t.Fatalf("want a store out: %v, but they are %v", want, stores)
	}
}

func TestAMaintenanceOutlastsRestartsAndThenEnds(t *testing.T) {
	inWarehouse(t, Options{Shards: 1}, func(w *warehouse) {
		w.writeFiles(40, 1)
		w.beginMaintenance("store0", time.Minute)
		w.beginMaintenance("store0", 2*time.Minute)
		w.Stores[0].Kill()
		w.Stores[0].Start()
		w.await(10*time.Second, w.healthy)
		w.kill(w.Stores[0])
		w.restartTimelineLeader()
		time.Sleep(95 * time.Second)
		w.wantOut(false)
		w.wantTrouble("is away for maintenance")
		w.await(time.Minute, w.repaired)
	})
}

// Of four stores, one is in maintenance and another is lost.
func TestAMaintenanceDoesNotLeaveDataWithOneCopy(t *testing.T) {
	for name, lose := range map[string]func(*warehouse, *Server){"dead": (*warehouse).kill, "wiped": (*warehouse).replace} {
		t.Run(name, func(t *testing.T) {
			inWarehouse(t, Options{Shards: 1, OutAfter: placement.DefaultOutAfter}, func(w *warehouse) {
				const files = 100
				w.writeFiles(files, 1)
				w.await(time.Minute, w.Tidy)
				w.beginMaintenance("store0", time.Hour)
				w.kill(w.Stores[0])
				lose(w, w.Stores[1])
				time.Sleep(placement.AbsentAfter + 15*time.Second)
				w.renderFor(10 * time.Second)
				w.kill(w.Stores[2])
				reader := w.Connect("reader").FS()
				limited, cancel := context.WithTimeout(w.ctx, time.Minute)
				defer cancel()
				for i := range files {
					w.must(holds(limited, reader, fmt.Sprint("/", i), string([]byte{byte(i)})))
				}
			})
		})
	}
}

func TestARackThatWasReplacedKeepsWhatItHas(t *testing.T) {
	inWarehouse(t, Options{Shards: 1, Stores: 8, Place: inRacksOfTwo}, func(w *warehouse) {
		w.writeFiles(250, 1)
		w.await(time.Minute, w.Tidy)
		w.kill(w.Stores[0])
		w.kill(w.Stores[1])
		time.Sleep(placement.MinOutAfter)
		w.await(time.Minute, w.repaired)
		time.Sleep(10 * time.Second)
		repaired := w.status().Repaired
		w.Stores[0].Start()
		time.Sleep(20 * time.Second)
		w.Stores[1].Start()
		w.await(time.Minute, w.Tidy)
		t.Logf("repair made %d copies", repaired)
		if more := w.status().Repaired - repaired; more > 0 {
			t.Errorf("%d copies were made for a rack that lacked nothing", more)
		}
	})
}

// TestAbsences is TestFaults with stores that are away for over a minute, announced or not, and return.
func TestAbsences(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error {
		f := newFarm(t, func(f *farm, options *Options) {
			f.gentle, f.rebooting = false, true
			options.Stores, options.OutAfter = pick(f.random, 3, 4, 5, 6, 7), pick(f.random, placement.MinOutAfter, placement.DefaultOutAfter)
			domains := pick(f.random, 3, 4, 7)
			options.Place = func(k int) (string, int64) { return fmt.Sprint("rack", k%domains), DiskCapacity }
		})
		return f.runPhases(f.build, f.work, f.judge, f.fsck, f.demolish)
	})
}

// absences are drawn as often as all other faults together.
func absences(random *rand.Rand, n int) (kinds []faultKind) {
	for range n {
		kinds = append(kinds, pick(random,
			faultKind{"reboot a store slowly", func(f *fault, ctx context.Context) { f.rebootSlowly(ctx, pick(f.random, f.Stores...)) }},
			faultKind{"maintain a store", (*fault).maintainStore},
		))
	}
	return kinds
}

func (f *fault) rebootSlowly(ctx context.Context, store *Server) {
	f.keepAway(ctx, store, placement.AbsentAfter, 15*time.Second)
}

// maintainStore may announce too short a maintenance.
func (f *fault) maintainStore(ctx context.Context) {
	store := pick(f.random, f.Stores...)
	stores, err := f.selectStore(ctx, store)
	if err != nil {
		return // Other faults may have taken the metas away.
	}
	if _, err = stores.BeginMaintenance(ctx, pick(f.random, 65*time.Second, time.Hour)); err == nil {
		f.rebootSlowly(ctx, store)
		err = stores.EndMaintenance(ctx)
	}
	if err != nil && !wire.Passing(err) {
		f.t.Errorf("the maintenance of %s: %v", store.Name, err)
	}
}

// wantVerdict wants the given words among the reasons against stopping some servers, or no reason.
func (w *warehouse) wantVerdict(reason string, names ...string) {
	w.t.Helper()
	if verdict := w.status().SafeToStop(names); verdict.Safe != (reason == "") || !strings.Contains(strings.Join(verdict.Reasons, "\n"), reason) {
		w.t.Fatalf("stopping %v: got %+v, want %q", names, verdict, reason)
	}
}

func TestAStoreIsSafeToStopOnlyOnceTheOthersHaveCaughtUp(t *testing.T) {
	inWarehouse(t, Options{Shards: 1, Stores: 6, Place: inRacksOfTwo}, func(w *warehouse) {
		w.wantVerdict("", " Rack1", "meta1")
		w.wantVerdict("fewer than 2 stores", "rack1", "store0:7200")
		w.wantVerdict("has no meta, store or failure domain", "rack9")
		w.Stores[0].Kill()
		w.wantVerdict("is not answering", "rack1")
		w.wantVerdict("", "store1:7200")
		w.Stores[1].Kill()
		w.writeFiles(40, 1)

		w.Net.Partition(Names(w.Stores[:2]), Names(w.Stores[2:]))
		w.Stores[0].Start()
		w.Stores[1].Start()
		time.Sleep(10 * time.Second)
		w.wantVerdict("is catching up", "rack1")
		w.Net.Heal()
		w.await(time.Minute, w.healthy)
		w.wantVerdict("", "rack1")
	})
}

func TestAMetaIsSafeToStopOnlyIfItsCrewGoesOnAndTakesItBack(t *testing.T) {
	for _, metas := range []int{3, 5} {
		inWarehouse(t, Options{Shards: 1, Metas: metas}, func(w *warehouse) {
			for _, meta := range w.Metas[:metas/2] {
				w.wantVerdict("", meta.Name)
				meta.Kill()
				time.Sleep(10 * time.Second)
				w.writeFiles(1, 1)
			}
			last := w.Metas[metas-1]
			w.wantVerdict("meta0 is not answering", last.Name)
			w.Metas[metas/2-1].Start()
			time.Sleep(15 * time.Second)
			w.wantVerdict("", last.Name)

			w.Metas[metas/2-1].Kill()
			last.Kill()
			w.wantVerdict("the timeline or a shard does not answer", "store0")
		})
	}
}

func TestMetasAreNotSafeToStopIfTheOthersCannotReachEachOther(t *testing.T) {
	inWarehouse(t, Options{Shards: 1, Metas: 5}, func(w *warehouse) {
		time.Sleep(30 * time.Second) // The leaders have found their places.
		groups := w.status().Groups
		idle := slices.DeleteFunc(Names(w.Metas), func(name string) bool { return name == groups[0].Leader || name == groups[1].Leader })[:3]
		others := slices.DeleteFunc(Names(w.Metas), func(name string) bool { return slices.Contains(idle, name) })
		w.Net.Partition(idle[:1], idle[1:2])
		if w.wantVerdict("", others...); w.status().Healthy {
			t.Error("a broken link passes for healthy")
		}
		w.Net.Partition(idle[:1], idle[2:])
		w.wantVerdict("cannot reach", others...)
		w.Net.Heal()
		w.wantVerdict("", others...)
	})
}
