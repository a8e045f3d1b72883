package sim

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var versionsPerStore = flag.Int("versions", 3000, "how many versions each store holds in TestRepairListsEachNameAboutOnce")

// warehouse is a cluster whose stores are lost for good, and whose repair is watched.
type warehouse struct {
	*Cluster
	t    *testing.T
	ctx  context.Context
	fs   *client.FS
	dead map[*Server]bool
}

func newWarehouse(t *testing.T, c *Cluster) *warehouse {
	return &warehouse{Cluster: c, t: t, ctx: t.Context(), fs: c.Connect("render").FS(), dead: map[*Server]bool{}}
}

func inWarehouse(t *testing.T, options Options, play func(*warehouse)) {
	synctest.Test(t, func(t *testing.T) { play(newWarehouse(t, Start(t, options))) })
}

func (w *warehouse) must(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

func (w *warehouse) await(limit time.Duration, check func(context.Context) error) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, limit)
	defer cancel()
	w.must(Await(ctx, check))
}

func (w *warehouse) kill(server *Server) {
	server.Kill()
	w.dead[server] = true
}

// replace starts a store again on an empty disk.
func (w *warehouse) replace(server *Server) {
	server.SwapDisk(simdisk.New(DiskCapacity))
	server.Start()
	delete(w.dead, server)
}

func (w *warehouse) clusterMap() *placement.Map {
	status, err := wire.TimelineStatus.Ask(w.ctx, w.Router, realm.Timeline, &pb.Empty{})
	w.must(err)
	return new(placement.Map).With(status.Map)
}

func (w *warehouse) server(store *pb.Store) *Server {
	return w.Stores[slices.Index(Names(w.Stores), strings.TrimSuffix(store.Address, ":7200"))]
}

func (w *warehouse) status() *admin.Report {
	report, err := admin.Status(w.ctx, w.Net.Node("operator"), admin.Target{Metas: Names(w.Metas)})
	w.must(err)
	return report
}

func (w *warehouse) healthy(context.Context) error {
	if report := w.status(); !report.Healthy {
		return fmt.Errorf("not healthy: %q", report.Problems)
	}
	return nil
}

// wantTrouble fails unless status complains, with the given words among others.
func (w *warehouse) wantTrouble(words string) {
	w.t.Helper()
	if report := w.status(); report.Healthy || !strings.Contains(strings.Join(report.Problems, "\n"), words) {
		w.t.Fatalf("status says %q, and not %q", report.Problems, words)
	}
}

func (w *warehouse) fsck() *admin.FsckReport {
	report, err := admin.Fsck(w.ctx, w.Net.Node("operator"), Names(w.Metas), admin.FsckOptions{Patience: time.Second})
	w.must(err)
	return report
}

// threeCopies counts the copies on the stores that run, whatever the map says of them.
// It also fails the test if status has just said Healthy of fewer. No file may be changing.
func (w *warehouse) threeCopies(ctx context.Context) error {
	healthy, cluster, copies := w.status().Healthy, w.clusterMap(), map[version]int{}
	for _, store := range cluster.Present() {
		if w.dead[w.server(store)] {
			continue
		}
		held, err := w.inventory(ctx, store, cluster.Groups)
		if err != nil {
			return err
		}
		for v := range held {
			copies[v]++
		}
	}
	named, err := w.named(ctx, cluster.Groups)
	if err != nil {
		return err
	}
	for v := range named {
		if copies[v] >= placement.Replicas {
			continue
		}
		if healthy {
			w.t.Fatalf("status said Healthy while version %+v had %d copies", v, copies[v])
		}
		return fmt.Errorf("version %+v has %d copies, and status says %q", v, copies[v], w.status().Problems)
	}
	return nil
}

// repaired is threeCopies, at a pace that suits a wait of minutes.
func (w *warehouse) repaired(ctx context.Context) error {
	time.Sleep(5 * time.Second)
	return w.threeCopies(ctx)
}

// spread returns how full the stores that run are, and how far the furthest is from its share.
func (w *warehouse) spread() (fill, furthest float64) {
	stores := slices.DeleteFunc(w.status().Stores, func(s admin.StoreReport) bool { return s.State == admin.Silent })
	var stored, capacity float64
	for _, store := range stores {
		stored, capacity = stored+float64(store.StoredBytes), capacity+float64(store.CapacityBytes)
	}
	for _, store := range stores {
		furthest = max(furthest, math.Abs(float64(store.StoredBytes)/float64(store.CapacityBytes)/(stored/capacity)-1))
	}
	return stored / capacity, furthest
}

func (w *warehouse) even(context.Context) error {
	if _, furthest := w.spread(); furthest > 0.05 {
		var stores []string
		for _, s := range w.status().Stores {
			stores = append(stores, fmt.Sprintf("%d of %d KiB in %d groups, %d free", s.StoredBytes>>10, s.CapacityBytes>>10, s.Groups, s.FreeBytes>>10))
		}
		return fmt.Errorf("a store is %.1f%% from its share: %q", 100*furthest, stores)
	}
	return nil
}

func (w *warehouse) writeFiles(count, size int) {
	for i := range count {
		w.must(w.fs.WriteFile(w.ctx, fmt.Sprint("/", i), bytes.Repeat([]byte{byte(i)}, size)))
	}
}

// fill writes until status says that the cluster is full. A move may make room just after
// a write has failed, so that takes several failures, but none may meet a healthy cluster.
func (w *warehouse) fill(random *rand.Rand) {
	for i, refusals := 0, 0; refusals < 20; i++ {
		if i == 250 { // About half of what fits.
			w.await(time.Minute, w.even)
		}
		err := w.fs.WriteFile(w.ctx, fmt.Sprint("/", i), make([]byte, (8+random.IntN(32))<<12))
		if !errors.Is(err, syscall.ENOSPC) {
			w.must(err)
			continue
		}
		report := w.status()
		if report.Healthy {
			w.t.Fatal("status says Healthy, and a write got ENOSPC")
		} else if strings.Contains(strings.Join(report.Problems, "\n"), "the cluster is full") {
			return
		}
		refusals++
		time.Sleep(time.Second)
	}
	w.t.Fatal("writes keep failing, and status does not say that the cluster is full")
}

// TestNearlyFullStores fills stores of unequal size until writes fail, and then loses one
// store after another, up to and beyond the point at which three copies still fit.
func TestNearlyFullStores(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error {
		random := t.stream()
		stores, domains, sizes := pick(random, 10, 12), pick(random, 1, 6, 12), pick(random, []int64{16, 24, 32}, []int64{16, 32})
		capacity := func(k int) int64 { return sizes[k/2%len(sizes)] << 20 }
		t.note("%d stores of %v MiB in %d domains", stores, sizes, domains)
		t.boot(Options{Shards: 2, Stores: stores, Place: func(k int) (string, int64) { return fmt.Sprint("rack", k%domains), capacity(k) }})
		w := newWarehouse(t.t, t.Cluster)
		w.fill(random)

		var left int64
		for k := range stores {
			left += capacity(k)
		}
		w.await(time.Minute, w.threeCopies)
		stored := float64(w.status().StoredBytes)
		for _, k := range random.Perm(stores) {
			w.kill(w.Stores[k])
			left -= capacity(k)
			// A store this small keeps 8% of its disk for its index and for compaction.
			if stored > 0.85*float64(left) {
				break
			}
			time.Sleep(placement.MinOutAfter)
			w.await(4*time.Minute, w.repaired)
			fill, furthest := w.spread()
			t.note("three copies again, %.0f%% full, with the furthest store %.1f%% from its share", 100*fill, 100*furthest)
		}
		time.Sleep(placement.MinOutAfter + 30*time.Second)
		if w.threeCopies(w.ctx) != nil {
			w.wantTrouble("room")
		}
		for server := range w.dead {
			w.replace(server)
		}
		w.await(5*time.Minute, w.repaired)
		w.await(10*time.Minute, w.even)
		return nil
	})
}

func TestANewcomerThatFillsUpIsReplaced(t *testing.T) {
	inWarehouse(t, Options{Stores: 6}, func(w *warehouse) {
		w.writeFiles(100, 64<<10)
		w.await(time.Minute, w.Tidy)
		for _, store := range w.Stores { // So the newcomers are chosen, and get nothing yet.
			for _, peer := range w.Stores {
				w.Net.Cut(store.Name, peer.Name)
			}
		}
		w.kill(w.Stores[0])
		time.Sleep(placement.MinOutAfter + 2*time.Second)
		cluster := w.clusterMap()
		moved := cluster.Groups[slices.IndexFunc(cluster.Groups, func(g *pb.Group) bool { return len(g.Former) > 0 })]
		w.server(cluster.Store(moved.Members[placement.Replicas-1])).Disk().SetCapacity(1 << 20)
		time.Sleep(2 * time.Second)
		w.Net.Heal()
		w.await(2*time.Minute, w.repaired)
	})
}

func TestANewcomerThatIsCutOffFromItsPeersIsReplaced(t *testing.T) {
	inWarehouse(t, Options{Stores: 6}, func(w *warehouse) {
		w.writeFiles(100, 100)
		w.await(time.Minute, w.Tidy)
		for _, peer := range w.Stores[2:] {
			w.Net.Cut(w.Stores[1].Name, peer.Name)
		}
		w.kill(w.Stores[0])
		time.Sleep(placement.MinOutAfter)
		w.await(3*time.Minute, w.repaired)
	})
}

// loseGroup wipes or kills the three stores that hold the start of a file.
func (w *warehouse) loseGroup(path string, lose func(*Server)) (group *pb.Group) {
	attr, err := w.fs.Stat(w.ctx, path)
	w.must(err)
	ino := realm.Ino(attr.Node.Ino)
	request := &pb.StatRequest{Header: &pb.Header{Shard: uint32(ino.Shard())}, Ino: uint64(ino), Objects: 1}
	stat, err := wire.Stat.Ask(w.ctx, w.Router, ino.Shard(), request)
	w.must(err)
	cluster := w.clusterMap()
	group = cluster.Group(stat.Objects[0].Version.Group)
	for _, id := range group.Members {
		lose(w.server(cluster.Store(id)))
	}
	return group
}

func (w *warehouse) giveUp(report *admin.FsckReport) error {
	return admin.GiveUp(w.ctx, w.Net.Node("operator"), Names(w.Metas), report)
}

func TestALostVersionIsNamedGivenUpAndFoundAgain(t *testing.T) {
	inWarehouse(t, Options{Stores: 7}, func(w *warehouse) {
		const frame = "/show/b/frame"
		w.must(errors.Join(
			w.fs.MkdirAll(w.ctx, "/show/a", 0o755), w.fs.WriteFile(w.ctx, "/show/a/draft", []byte("pixels")),
			w.fs.Mkdir(w.ctx, "/show/.snap/first", 0o755),
			w.fs.Rename(w.ctx, "/show/a", "/show/b", 0), w.fs.Rename(w.ctx, "/show/b/draft", frame, 0),
			w.fs.Mkdir(w.ctx, "/show/b/.snap/second", 0o755), w.fs.Link(w.ctx, frame, "/link"),
		))
		w.writeFiles(100, 100)
		w.await(time.Minute, w.Tidy)
		backups := map[*Server]*simdisk.Disk{}
		group := w.loseGroup(frame, func(server *Server) {
			backups[server] = server.Disk().Copy()
			w.replace(server)
		})
		time.Sleep(20 * time.Second)
		w.wantTrouble("no store which is up can give")

		// A store that shares groups with those three, but not the lost one, can still leave.
		cluster := w.clusterMap()
		bystander := w.server(cluster.Stores[slices.IndexFunc(cluster.Stores, func(s *pb.Store) bool { return !slices.Contains(group.Members, s.Id) })])
		stores, err := w.selectStore(w.ctx, bystander)
		w.must(err)
		limited, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		w.must(stores.Drain(limited, func(int) {}))

		report := w.fsck()
		var paths []string
		for _, file := range report.LostFiles {
			if slices.Equal(file.Ranges, []admin.LostRange{{Length: 6}}) {
				paths = append(paths, file.Path+" "+file.Snapshot)
			}
		}
		want := []string{"/link ", "/show/.snap/first/a/draft first", "/show/b/.snap/second/frame second", frame + " "}
		if !slices.Equal(paths, want) {
			t.Fatalf("fsck names %q, not %q", paths, want)
		}
		w.must(w.giveUp(report))
		w.await(time.Minute, w.healthy)
		if after := w.fsck(); !after.Clean || after.GivenUp != uint64(report.Lost) || len(after.LostFiles) != len(report.LostFiles) {
			t.Fatalf("afterwards fsck says %+v", after)
		}
		if data, err := w.Connect("review").FS().ReadFile(w.ctx, frame); !errors.Is(err, syscall.EIO) {
			t.Fatalf("reading what was given up gave %q, %v", data, err)
		}

		server := w.server(w.clusterMap().Store(group.Members[0]))
		server.SwapDisk(backups[server])
		server.Start()
		time.Sleep(10 * time.Second)
		w.await(2*time.Minute, w.Tidy)
		w.must(holds(w.ctx, w.Connect("second review").FS(), frame, "pixels"))
	})
}

func TestThreeStoresThatAreGoneForGoodCanBeRemoved(t *testing.T) {
	inWarehouse(t, Options{Stores: 7}, func(w *warehouse) {
		w.writeFiles(100, 100)
		w.must(w.fs.Mkdir(w.ctx, "/.snap/s", 0o755))
		w.await(time.Minute, w.Tidy)
		w.loseGroup("/0", w.kill)
		if report := w.fsck(); report.Lost == 0 || w.giveUp(report) == nil {
			t.Fatalf("%d versions were given up while their stores were still expected back", report.Lost)
		}
		time.Sleep(2 * placement.MinOutAfter)
		var selection admin.Selection
		for server := range w.dead {
			selection.Stores = append(selection.Stores, server.Name+":7200")
		}
		stores, err := admin.SelectStores(w.ctx, w.Net.Node("operator"), Names(w.Metas), selection)
		w.must(err)
		limited, cancel := context.WithTimeout(w.ctx, 5*time.Minute)
		defer cancel()
		if err := stores.Drain(limited, func(int) {}); !wire.Is(err, pb.Failure_REFUSED) {
			t.Fatalf("draining the only holders gave %v", err)
		}
		report := w.fsck()
		w.must(errors.Join(w.giveUp(report), stores.Drain(limited, func(int) {}), stores.Remove(limited)))
		w.await(time.Minute, w.healthy)

		// The marks go with the last names.
		w.must(w.fs.Rmdir(w.ctx, "/.snap/s"))
		for _, file := range report.LostFiles {
			if file.Snapshot == "" {
				w.must(w.fs.Unlink(w.ctx, file.Path))
			}
		}
		time.Sleep(10 * time.Second)
		if after := w.fsck(); !after.Clean || after.GivenUp > 0 {
			t.Fatalf("afterwards fsck says %+v", after)
		}
	})
}

// TestRepairListsEachNameAboutOnce refills a store, slowly enough that listing again
// and again would show. With -versions 1000000 it takes a quarter of an hour, and 6 GB.
func TestRepairListsEachNameAboutOnce(t *testing.T) {
	inWarehouse(t, Options{Stores: 3, Shards: 2}, func(w *warehouse) {
		for done := 0; done < *versionsPerStore; {
			file, err := w.fs.Open(w.ctx, fmt.Sprint("/", done), os.O_CREATE|os.O_WRONLY, 0o644)
			w.must(err)
			for i := 0; i < 1000 && done < *versionsPerStore; i, done = i+1, done+1 {
				_, err := file.WriteAt(w.ctx, []byte{1}, int64(i)*realm.ObjectSize)
				w.must(err)
			}
			w.must(file.Close(w.ctx))
		}
		w.await(10*time.Minute, w.healthy)
		t.Logf("%d versions are written", *versionsPerStore)
		w.Net.SetConditions(simnet.Conditions{Delay: 20 * time.Millisecond})
		w.replace(w.Stores[0])
		began := time.Now()
		time.Sleep(time.Second)
		w.await(3*time.Hour, w.healthy)
		status, err := wire.StoreStatus.Call(w.ctx, w.Router.Node, w.Stores[0].Name+":7200", &pb.Empty{})
		w.must(err)
		t.Logf("%d names were listed to copy %d versions, in %v", status.Listed, status.Repaired, time.Since(began))
		if status.Versions != uint64(*versionsPerStore) || status.Listed > 2*status.Repaired {
			t.Errorf("the store says %v", status)
		}
	})
}

// The group moves on without the store while that is switched off, so it returns as a stranger.
func TestAStoreThatHasLeftItsGroupKeepsAndHandsOverTheLastCopy(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		inWarehouse(t, Options{Stores: 5}, func(w *warehouse) {
			w.must(w.fs.WriteFile(w.ctx, "/frame", []byte("pixels")))
			w.await(time.Minute, w.Tidy)
			var away *Server
			w.loseGroup("/frame", func(server *Server) { away = server })
			away.Kill()
			time.Sleep(placement.MinOutAfter + 30*time.Second)
			w.loseGroup("/frame", w.replace)
			time.Sleep(20 * time.Second)
			if givenUp {
				w.must(w.giveUp(w.fsck()))
			}
			away.Start()
			time.Sleep(time.Minute)
			w.must(holds(w.ctx, w.Connect("review").FS(), "/frame", "pixels"))
			w.await(2*time.Minute, w.Tidy)
		})
	}
}
