package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

func (s *coldStore) selectStores(servers ...*Server) *admin.Stores {
	var selection admin.Selection
	for _, server := range servers {
		selection.Stores = append(selection.Stores, server.Name+":7200")
	}
	stores, err := admin.SelectStores(s.ctx, s.Net.Node("operator"), Names(s.Metas), selection)
	s.must(err)
	return stores
}

// removeLast removes the last stores, which are dead.
func (s *coldStore) removeLast(count int) {
	s.t.Helper()
	left := len(s.Stores) - count
	stores := s.selectStores(s.Stores[left:]...)
	s.must(errors.Join(stores.Drain(s.ctx, func(int) {}), stores.Remove(s.ctx)))
	s.Stores = s.Stores[:left:left]
}

func (s *coldStore) fsck() *admin.FsckReport {
	report, err := admin.Fsck(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.FsckOptions{Patience: time.Second})
	s.must(err)
	return report
}

func (s *coldStore) giveUp() {
	s.must(admin.GiveUp(s.ctx, s.Net.Node("operator"), Names(s.Metas), s.fsck()))
}

// holdUpCoding keeps new stripes from being made, until the hook is replaced.
func (s *coldStore) holdUpCoding() {
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropRequest: call.Request.Method == wire.Encode.ID}
	})
}

// wantExposed demands that nothing calls the cluster safe, for the given reason, and then lets coding go on.
func (s *coldStore) wantExposed(why string) {
	s.t.Helper()
	time.Sleep(45 * time.Second)
	report, err := s.status(s.ctx)
	if s.must(err); report.Healthy || !strings.Contains(fmt.Sprint(report.Problems), why) || report.Erasure.Survives >= 2 {
		s.t.Errorf("the data survives %d domains, and the problems are %q", report.Erasure.Survives, report.Problems)
	}
	if problems := s.fsck().Problems; !strings.Contains(fmt.Sprint(problems), why) {
		s.t.Errorf("fsck finds %q", problems)
	}
	if !slices.ContainsFunc(s.Stores, func(store *Server) bool { return !report.SafeToStop([]string{store.Name}).Safe }) {
		s.t.Error("every store is safe to stop")
	}
	s.Net.SetHook(func(simnet.Call) simnet.Fate { return simnet.Fate{} })
}

func TestCodedDataSurvivesTwoDomainsAgainAfterTwoAreRemoved(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 2}, func(s *coldStore) {
		s.fill("/a", 40, 100, 9000)
		s.code()
		s.holdUpCoding()
		s.Stores[4].Kill()
		s.Stores[5].Kill()
		time.Sleep(6 * time.Second)
		s.removeLast(2)
		s.wantExposed("too few failure domains")

		report, err := admin.AwaitHealth(s.ctx, 2*time.Minute, s.status)
		if s.must(err); !report.Healthy {
			s.t.Fatal(report.Problems)
		}
		wipeAll(s.Stores[0], s.Stores[1])
		s.checkWhole()
		if e := s.atRest().Erasure; e.NarrowedTo != "2+2" || e.Survives != 2 {
			s.t.Errorf("with four domains: %+v", e)
		}

		// With a fifth domain the data goes back to its code.
		s.addStore()
		time.Sleep(5 * time.Second)
		s.checkRatio(s.atRest(), 1.66, 1.8)
		s.checkWhole()
	})
}

func TestWhatIsLeftAfterAGiveUpGetsItsProtectionBack(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 60, 100, 9000)
		s.code()
		s.holdUpCoding()
		for _, store := range s.Stores[3:] {
			store.Kill()
		}
		for _, wait := range []time.Duration{6 * time.Second, 70 * time.Second} { // While they are down, and once they are out.
			time.Sleep(wait)
			if err := s.selectStores(s.Stores[3:]...).Drain(s.ctx, func(int) { s.t.Fatal("the drain has begun") }); !strings.Contains(fmt.Sprint(err), "would lose data") {
				s.t.Fatalf("a drain of the stores with the last pieces: %v", err)
			}
		}
		s.giveUp()
		s.removeLast(3)
		s.wantExposed("no parity left")

		s.atRest()
		s.must(s.fsckIsClean(s.ctx))
		lost := s.unreadable()
		wipeAll(s.Stores[0], s.Stores[1])
		if still := s.unreadable(); len(lost) == 0 || len(lost) == len(s.files) || !slices.Equal(lost, still) {
			s.t.Errorf("%q were given up, and after two more failures %q give EIO", lost, still)
		}
	})
}

func TestGivenUpStripesHoldUpNoLaterRepair(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 40, 100, 9000)
		s.code()
		disks := map[*Server]*simdisk.Disk{}
		for _, store := range s.Stores {
			disks[store] = store.Disk().Copy()
		}
		wiped := s.sharersOfAStripe(s.Stores[3], s.Stores[4], s.Stores[5], s.Stores[2])
		wipeAll(wiped...)
		time.Sleep(10 * time.Second)
		s.giveUp()
		s.atRest()
		wipeAll(s.Stores[0])
		s.atRest()
		if s.must(s.fsckIsClean(s.ctx)); len(s.fsck().LostFiles) == 0 {
			s.t.Fatal("no file was lost")
		}

		// What the shard has given up by itself counts again, like the rest, if its disk returns.
		for _, store := range []*Server{s.Stores[0], wiped[0]} {
			store.SwapDisk(disks[store])
			store.Start()
		}
		time.Sleep(time.Minute)
		s.checkFiles()
	})
}

func TestEveryStoreIsSafeToStopAfterShrinking(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 30, 100, 9000)
		for _, leaver := range s.Stores[5:] {
			s.code()
			s.must(s.selectStores(leaver).Drain(s.ctx, func(int) {}))
		}
		report := s.atRest()
		for _, store := range s.Stores[:5] {
			if verdict := report.SafeToStop([]string{store.Name}); !verdict.Safe {
				s.t.Errorf("%s: %q", store.Name, verdict.Reasons)
			}
		}
		if report.SafeToStop([]string{"store0", "store1"}).Safe {
			s.t.Error("two stores of five are safe to stop")
		}
	})
}

func TestANarrowerCodeBesideABackupLeavesRoomForSaves(t *testing.T) {
	t.Parallel()
	small := func(k int) (string, int64) { return fmt.Sprint("rack", k), 32 << 20 }
	withColdStore(t, Options{Stores: 6, Shards: 1, Place: small}, func(s *coldStore) {
		s.fill("/a", 120, 250_000, 250_000)
		s.code()
		_, err := s.createBackup(s.ctx, simdisk.New(DiskCapacity), "/vault", 1)
		s.must(err)
		stopAll(s.Stores[4:])
		time.Sleep(3 * time.Minute)
		s.fill("/b", 8, 250_000, 250_000)
	})
}

func TestCodingWhatABackupKeepsLeavesRoomForSaves(t *testing.T) {
	t.Parallel()
	small := func(k int) (string, int64) { return fmt.Sprint("rack", k), 32 << 20 }
	withColdStore(t, Options{Stores: 6, Shards: 1, Place: small}, func(s *coldStore) {
		s.fill("/a", 140, 250_000, 250_000)
		_, err := s.createBackup(s.ctx, simdisk.New(DiskCapacity), "/vault", 1)
		s.must(err)
		s.must(s.EnableCoding(s.ctx, time.Second))
		time.Sleep(3 * time.Minute)
		s.fill("/b", 8, 250_000, 250_000)
	})
}
