package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	backups "github.com/realmfs/realmfs/internal/meta/backup"
)

// pendingScene is a cluster whose backups must stay whole while a recovery is pending.
type pendingScene struct {
	*coldStore
	vault *simdisk.Disk
	holds map[string]map[string][]byte // The files of each backup, by its directory.
}

func withPendingScene(t *testing.T, options Options, play func(*pendingScene)) {
	t.Parallel()
	withColdStore(t, options, func(s *coldStore) {
		var cancel context.CancelFunc
		s.ctx, cancel = context.WithTimeout(s.t.Context(), time.Hour)
		defer cancel()
		play(&pendingScene{coldStore: s, vault: simdisk.New(DiskCapacity), holds: map[string]map[string][]byte{}})
	})
}

func (s *pendingScene) makeBackup(dir string) {
	s.t.Helper()
	_, err := s.createBackup(s.ctx, s.vault, dir, 2)
	s.must(err)
	s.holds[dir] = maps.Clone(s.files)
}

// restore loses the metas, and reads every file of a backup. It asks the stores that are left, as with --stores.
func (s *pendingScene) restore(dir string) {
	s.t.Helper()
	s.destroyMetas()
	s.must(s.restoreBackup(s.ctx, s.vault, dir))
	s.files = s.holds[dir]
	s.must(Await(s.ctx, func(ctx context.Context) error {
		status, err := s.status(ctx)
		if err == nil && (status.Recovery == nil || !status.Recovery.Over) {
			err = errors.New("the recovery is not over")
		}
		return err
	}))
	time.Sleep(30 * time.Second)
	s.removeRetiredAgain()
	s.checkFiles()
}

// removeRetiredAgain follows the runbook: the backup's map has the stores that were removed after it.
func (s *pendingScene) removeRetiredAgain() {
	s.t.Helper()
	status, err := s.status(s.ctx)
	s.must(err)
	var retired admin.Selection
	for _, store := range status.Stores {
		if !slices.ContainsFunc(s.Stores, func(server *Server) bool { return server.Name+":7200" == store.Address }) {
			retired.Stores = append(retired.Stores, store.Address)
		}
	}
	stores, err := admin.SelectStores(s.ctx, s.Net.Node("operator"), Names(s.Metas), retired)
	s.must(err)
	s.must(stores.Drain(s.ctx, func(int) {}))
	s.must(stores.Remove(s.ctx))
}

// forceRecovery drops every backup from the list, and accepts the outcome so that the stores keep their data.
func (s *pendingScene) forceRecovery(to *backup) {
	s.t.Helper()
	s.must(to.restore(s.ctx))
	_, err := s.awaitRecovery(s.ctx)
	s.must(err)
	_, err = admin.AcceptRecovery(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.AcceptOptions{KeepBackups: true})
	s.must(err)
}

func (s *pendingScene) awaitHealth() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Minute)
	defer cancel()
	s.must(Await(ctx, func(ctx context.Context) error {
		status, err := s.status(ctx)
		if err == nil && !status.Healthy {
			err = fmt.Errorf("the problems are %q", status.Problems)
		}
		return err
	}))
}

func (s *pendingScene) grow(stores int) {
	for range stores {
		s.addStore()
	}
	time.Sleep(5 * time.Second)
	s.awaitHealth()
}

// retire removes a store as soon as the cluster allows it, and destroys its disk.
func (s *pendingScene) retire(store *Server) {
	s.t.Helper()
	s.must(s.remove(s.ctx, store))
	store.SwapDisk(simdisk.New(DiskCapacity))
	s.Stores = slices.DeleteFunc(slices.Clone(s.Stores), func(other *Server) bool { return other == store })
}

// turnovers are the ways in which disks go, one at a time, each as soon as the cluster calls itself healthy.
var turnovers = map[string]func(*pendingScene, []*Server){
	"new disks": func(s *pendingScene, stores []*Server) {
		for _, store := range stores {
			s.awaitHealth()
			wipeAll(store)
		}
		s.awaitHealth()
	},
	"drains": func(s *pendingScene, stores []*Server) {
		s.grow(len(stores))
		for _, store := range stores {
			s.retire(store)
		}
		s.awaitHealth()
	},
	"deaths": func(s *pendingScene, stores []*Server) {
		s.grow(len(stores))
		for _, store := range stores {
			store.Kill()
			time.Sleep(10 * time.Second)
			s.retire(store)
			s.awaitHealth()
		}
	},
}

func TestABackupThatARecoveryKeepsOutlastsItsStores(t *testing.T) {
	t.Parallel()
	for name, turnOver := range turnovers {
		for _, c := range []struct {
			stores, gone int
			coded        bool
			forgotten    bool // The recovery goes back to before the backup's files were saved.
		}{{3, 3, false, false}, {3, 3, false, true}, {6, 4, true, false}, {6, 4, true, true}} {
			t.Run(fmt.Sprintf("%s %+v", name, c), func(t *testing.T) {
				withPendingScene(t, Options{Shards: 1, Stores: c.stores}, func(s *pendingScene) {
					old := s.backUp(0)
					if s.fill("/a", 40, 1000, 9000); c.coded {
						s.code()
					}
					s.makeBackup("/vault")
					s.must(s.writer.FS().RemoveAll(s.ctx, "/a"))
					if time.Sleep(10 * time.Second); !c.forgotten {
						old = s.backUp(0)
					}
					s.forceRecovery(old)
					turnOver(s, slices.Clone(s.Stores[:c.gone]))
					s.restore("/vault")
				})
			})
		}
	}
}

// The code outlasts the loss of two stores, and some stripes have both of their descriptions on those.
func TestACodedBackupThatARecoveryKeepsOutlastsItsStoresInPairs(t *testing.T) {
	withPendingScene(t, Options{Shards: 1, Stores: 6}, func(s *pendingScene) {
		old := s.backUp(0)
		s.fill("/a", 80, 1000, 9000)
		s.code()
		s.makeBackup("/vault")
		s.forceRecovery(old)
		for _, first := range []int{0, 2, 4, 1, 3} {
			s.awaitHealth()
			wipeAll(s.Stores[first : first+2]...)
		}
		s.awaitHealth()
		s.restore("/vault")

		_, err := admin.AcceptRecovery(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.AcceptOptions{})
		s.must(err)
		s.checkWhole()
	})
}

// The older backup's map lacks the added stores and their groups, and its roster lacks a shard.
func TestTheNewerBackupOutlastsStoresThatTheOlderDoesNotKnow(t *testing.T) {
	t.Parallel()
	for name, turnOver := range turnovers {
		t.Run(name, func(t *testing.T) {
			withPendingScene(t, Options{Shards: 1, Stores: 4}, func(s *pendingScene) {
				s.fill("/old", 5, 1000, 9000)
				s.makeBackup("/older")
				s.grow(3)
				_, _, err := admin.AddShard(s.ctx, s.Net.Node("operator"), Names(s.Metas))
				s.must(err)
				for i := range 6 {
					s.fill(fmt.Sprint("/new", i), 25, 1000, 9000)
				}
				s.makeBackup("/newer")
				s.restore("/older")
				turnOver(s, slices.Clone(s.Stores[4:]))
				s.restore("/newer")
			})
		})
	}
}

func TestTheNewerBackupIsRestoredAfterStoresWereRetiredBetweenTwo(t *testing.T) {
	withPendingScene(t, Options{Shards: 1, Stores: 8}, func(s *pendingScene) {
		s.fill("/old", 5, 1000, 9000)
		s.makeBackup("/older")
		for _, store := range s.Stores[5:] {
			s.retire(store)
		}
		s.fill("/new", 30, 1000, 9000)
		s.makeBackup("/newer")
		s.restore("/older")
		s.restore("/newer")
	})
}

func TestABackupFromBetweenTwoRecoveriesIsKeptAndRestored(t *testing.T) {
	withPendingScene(t, Options{Shards: 1, Stores: 8}, func(s *pendingScene) {
		s.must(s.backUp(0).restore(s.ctx))
		_, err := s.awaitRecovery(s.ctx)
		s.must(err)
		for _, store := range s.Stores[5:] {
			s.retire(store)
		}
		before := s.backUp(0)
		s.writer = s.Connect("next writer")
		s.fill("/a", 30, 1000, 9000)
		s.makeBackup("/vault")
		s.forceRecovery(before)
		if some, err := backups.AnyRestorable(s.ctx, s.Net.Node("operator"), Names(s.Metas)); !some {
			s.t.Errorf("accepting the recovery would expire the only backup: %v", err)
		}
		s.restore("/vault")
	})
}

func TestARecoveryIsNotAcceptedUnawaresWhileDataIsMissing(t *testing.T) {
	withPendingScene(t, Options{Shards: 1, Stores: 3}, func(s *pendingScene) {
		s.fill("/a", 10, 1000, 9000)
		s.makeBackup("/vault")
		wipeAll(s.Stores...)
		time.Sleep(10 * time.Second)
		s.destroyMetas()
		s.must(s.restoreBackup(s.ctx, s.vault, "/vault"))
		time.Sleep(time.Minute)
		for _, missingData := range []bool{false, true} {
			_, err := admin.AcceptRecovery(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.AcceptOptions{MissingData: missingData})
			status, unknown := s.status(s.ctx)
			if s.must(unknown); errors.Is(err, admin.ErrMissingData) == missingData || status.Recovery.Accepted != missingData {
				s.t.Errorf("with MissingData %v, accepting gives %v, and the recovery is %+v", missingData, err, status.Recovery)
			}
		}
	})
}

func TestAcceptingARecoveryDoesNotWaitForTheCopiesThatItKeeps(t *testing.T) {
	withPendingScene(t, Options{Shards: 1, Stores: 3}, func(s *pendingScene) {
		s.fill("/a", 5, 1000, 9000)
		old := s.backUp(0)
		s.fill("/lost", 5, 1000, 9000)
		s.must(old.restore(s.ctx))
		_, err := s.awaitRecovery(s.ctx)
		s.must(err)
		began := time.Now()
		_, err = admin.AcceptRecovery(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.AcceptOptions{})
		if s.must(err); time.Since(began) >= admin.DefaultPatience {
			s.t.Errorf("accepting took %v of simulated time", time.Since(began))
		}
	})
}

func TestABackupFailsUntilMostStoresHaveNotedIt(t *testing.T) {
	withPendingScene(t, Options{Shards: 1, Stores: 4}, func(s *pendingScene) {
		s.fill("/a", 5, 1000, 9000)
		s.Stores[0].Kill()
		s.Stores[1].Kill()
		_, err := s.createBackup(s.ctx, s.vault, "/vault", 1)
		status, unknown := s.status(s.ctx)
		files, _ := s.vault.List("/vault")
		if s.must(unknown); !errors.Is(err, backups.ErrNotNoted) || len(status.Backups)+len(files) > 0 {
			s.t.Fatalf("with half of the stores, a backup gives %v, and leaves %v and %q", err, status.Backups, files)
		}

		s.Stores[0].Start()
		old := s.backUp(0)
		s.makeBackup("/vault")
		s.Stores[1].Start()
		s.must(old.restore(s.ctx))
		_, err = s.awaitRecovery(s.ctx)
		s.must(err)
		if some, err := backups.AnyRestorable(s.ctx, s.Net.Node("operator"), Names(s.Metas)); !some {
			s.t.Errorf("accepting the recovery would expire the only backup: %v", err)
		}
		s.restore("/vault")
	})
}

func TestARecoveryKnowsOfABackupThatHasJustBeenMade(t *testing.T) {
	t.Parallel()
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		old := c.backUp(0)
		_, err := c.createBackup(ctx, simdisk.New(DiskCapacity), "/vault", 1)
		must(errors.Join(err, old.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		must(err)
		some, err := backups.AnyRestorable(ctx, c.Net.Node("operator"), Names(c.Metas))
		if must(err); !some {
			t.Fatal("accepting the recovery would expire the only backup")
		}
	})
}
