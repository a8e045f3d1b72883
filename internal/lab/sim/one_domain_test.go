package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

func inRacksOfThree(k int) (string, int64) { return fmt.Sprint("rack", k/3), 0 }

func TestNoWriteIsConfirmedWhileOnlyOneOfThreeDomainsIsUp(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 9, Shards: 1, Place: inRacksOfThree}, func(s *coldStore) {
		s.fill("/a", 10, 100, 9000)
		for _, store := range s.Stores[3:] {
			store.Kill()
		}
		time.Sleep(90 * time.Second) // Repair gathers all three copies in the first rack.
		s.files["/late"] = s.noise(5000)
		saved := make(chan error, 1)
		go func() { saved <- s.writer.FS().WriteFile(s.ctx, "/late", s.files["/late"]) }()
		time.Sleep(time.Minute)
		report, err := s.status(s.ctx)
		if s.must(err); len(saved) > 0 || !strings.Contains(fmt.Sprint(report.Problems), "writes wait") {
			s.t.Fatalf("%d saves have ended, and the problems are %q", len(saved), report.Problems)
		}

		for _, store := range s.Stores[3:6] {
			store.Start()
		}
		s.must(<-saved)
		for _, store := range s.Stores[:3] {
			store.Kill()
		}
		data, err := s.Connect("viewer").FS().ReadFile(s.ctx, "/late")
		if s.must(err); string(data) != string(s.files["/late"]) {
			s.t.Error("the save reads otherwise")
		}
	})
}

// Once a rack has been replaced, each group has two members in one of the other two.
func TestTwoCopiesInOneDomainAreNoQuorum(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 9, Shards: 1, Place: inRacksOfThree}, func(s *coldStore) {
		s.fill("/a", 1, 100, 100)
		for _, store := range s.Stores[6:] {
			store.Kill()
		}
		time.Sleep(90 * time.Second)
		slow := make(chan struct{})
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Write.ID && call.To >= "store3" {
				fate.HoldRequest = slow
			}
			return fate
		})
		saved := make(chan error, 1)
		go func() { saved <- s.writer.FS().WriteFile(s.ctx, "/late", []byte("frame")) }()
		if time.Sleep(time.Minute); len(saved) > 0 {
			s.t.Errorf("a save has ended while the second rack takes no writes: %v", <-saved)
			saved <- nil
		}
		close(slow)
		s.must(<-saved)
	})
}

func TestWritesGoOnAsAClusterGrowsFromOneDomainToThree(t *testing.T) {
	t.Parallel()
	place := func(k int) (string, int64) { return fmt.Sprint("rack", max(k-2, 0)), 0 }
	withColdStore(t, Options{Stores: 3, Shards: 1, Place: place}, func(s *coldStore) {
		s.fill("/a", 20, 5000, 9000)
		for range 2 {
			s.addStore()
			synctest.Wait() // It reads the list of stores as it starts.
		}
		for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
			before := time.Now()
			if s.patch(fmt.Sprintf("/a/%03d", s.source.Uint64()%20), 10, 100); time.Since(before) > 3*time.Second {
				s.t.Errorf("a save took %v", time.Since(before))
			}
		}
		s.checkWhole()
	})
}

// With the third domain, the members that are up cease to be a quorum.
func TestWritesGoOnAsAClusterGetsItsThirdDomainWhileAStoreIsDown(t *testing.T) {
	t.Parallel()
	for _, racks := range []string{"baac", "baaac", "aaabc"} {
		for _, away := range []time.Duration{5 * time.Second, 90 * time.Second} {
			t.Run(fmt.Sprint(racks, away), func(t *testing.T) {
				place := func(k int) (string, int64) { return racks[k : k+1], 0 }
				options := Options{Stores: strings.LastIndex(racks, "a") + 1, Shards: 1, Place: place, OutAfter: 5 * time.Minute}
				withColdStore(t, options, func(s *coldStore) {
					s.fill("/a", 20, 5000, 9000)
					s.Stores[0].Kill()
					time.Sleep(away)
					for len(s.Stores) < len(racks) {
						s.addStore()
						synctest.Wait()
					}
					for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
						before := time.Now()
						if s.patch(fmt.Sprintf("/a/%03d", s.source.Uint64()%20), 10, 100); time.Since(before) > 3*time.Second {
							s.t.Errorf("a save took %v", time.Since(before))
						}
					}
					s.Stores[0].Start()
					s.checkWhole()
				})
			})
		}
	}
}

// Groups that are all in the large domain have room, but can confirm no write.
func TestSavesAreRefusedOnceOnlyOneOfThreeDomainsHasRoom(t *testing.T) {
	t.Parallel()
	for name, small := range map[string][2]int64{"equal": {24 << 20, 24 << 20}, "unequal": {24 << 20, 32 << 20}, "full from the start": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			place := func(k int) (string, int64) {
				if k < 3 {
					return "large", 0
				}
				return fmt.Sprint("small", k), small[k-3]
			}
			withColdStore(t, Options{Stores: 3, Shards: 1, Place: place}, func(s *coldStore) {
				s.fill("/a", 200, 300_000, 300_000)
				for range small {
					s.addStore()
					synctest.Wait()
				}
				time.Sleep(25 * time.Second)
				fs := s.writer.FS()
				for i := 0; ; i++ {
					name, frame := fmt.Sprint("/", i), s.noise(300_000)
					ctx, cancel := context.WithTimeout(s.ctx, 100*time.Second)
					file, err := fs.Open(ctx, name, os.O_WRONLY|os.O_CREATE, 0o644)
					s.must(err)
					_, err = file.WriteAt(ctx, frame, 0)
					s.must(file.Close(ctx))
					if cancel(); errors.Is(err, syscall.ENOSPC) {
						break
					}
					s.must(err)
					s.files[name] = frame
				}
				report, err := s.status(s.ctx)
				if s.must(err); !strings.Contains(fmt.Sprint(report.Problems), "the cluster is full") || strings.Contains(fmt.Sprint(report.Problems), "writes wait") {
					s.t.Errorf("the problems are %q", report.Problems)
				}
				if space, err := s.writer.StatFS(s.ctx); err != nil || space.FreeBytes > uint64(small[0]) {
					s.t.Errorf("df shows %+v: %v", space, err)
				}
				s.checkFiles()
				for _, name := range s.liveNames() {
					s.must(fs.Unlink(s.ctx, name))
				}
				if small[0] > 1 {
					time.Sleep(time.Minute)
					s.fill("/b", 10, 300_000, 300_000)
				}
			})
		})
	}
}

func TestSpellingsOfARackAreOneDomain(t *testing.T) {
	t.Parallel()
	typed := []string{"rack3", "Rack3", "RACK 3\r", "rack1", "rack2"}
	withColdStore(t, Options{Stores: len(typed), Shards: 1, Place: func(k int) (string, int64) { return typed[k], 0 }}, func(s *coldStore) {
		s.fill("/a", 20, 100, 9000)
		report, err := s.status(s.ctx)
		s.must(err)
		domains := map[string]int{}
		for _, store := range report.Stores {
			domains[store.Domain]++
		}
		rack, err := admin.SelectStores(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.Selection{Domain: "rACK3 "})
		if s.must(err); len(domains) != 3 || len(rack.IDs) != 3 || !report.Healthy || !report.SafeToStop([]string{"rack 3"}).Safe {
			s.t.Errorf("the domains are %v, the rack has %d stores, and the problems are %q", domains, len(rack.IDs), report.Problems)
		}
	})
}
