package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	backups "github.com/realmfs/realmfs/internal/meta/backup"
)

// These tests follow docs/backups.md and docs/recovery.md step by step, with spares, two crews and an operator's ordinary mistakes.

func stopAll(servers []*Server) {
	for _, server := range servers {
		server.Kill()
	}
}

func startAll(servers []*Server) {
	for _, server := range servers {
		server.Start()
	}
}

func copyDisks(servers []*Server) (disks []*simdisk.Disk) {
	stopAll(servers)
	for _, server := range servers {
		disks = append(disks, server.Disk().Copy())
	}
	return disks
}

func putBack(servers []*Server, disks []*simdisk.Disk) {
	for i, server := range servers {
		server.SwapDisk(disks[i].Copy())
	}
}

func loseDisks(servers []*Server) {
	for _, server := range servers {
		server.SwapDisk(simdisk.New(DiskCapacity))
	}
}

// putBackWhatWasSetAside is "rename damaged-N to raft".
func putBackWhatWasSetAside(server *Server) error {
	server.Kill()
	return errors.Join(server.Disk().Rename("/data/raft", "/data/replaced-9"), server.Disk().Rename("/data/damaged-1", "/data/raft"))
}

func nothingIsSetAside(servers []*Server) error {
	for _, server := range servers {
		if _, err := server.Disk().Stat("/data/damaged-1"); err == nil {
			return fmt.Errorf("%s has set its data aside", server.Name)
		}
	}
	return nil
}

// restoreAside is step 2 of a restore, with --set-aside.
func (c *Cluster) restoreAside(ctx context.Context, vault *simdisk.Disk, from string, metas []*Server) error {
	for _, server := range metas {
		restore, err := c.prepareRestore(ctx, vault, from, server)
		if err != nil {
			return err
		}
		restore.SetAside = true
		if _, err := restore.Run(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitsAndSays checks that after half a minute no recovery is over, and that status has a problem with a phrase.
func (c *Cluster) waitsAndSays(ctx context.Context, phrase string) error {
	time.Sleep(30 * time.Second)
	status, err := c.status(ctx)
	if err != nil {
		return err
	}
	said := slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, phrase) })
	if !said || status.Recovery != nil && status.Recovery.Over {
		return fmt.Errorf("status should say %q, but the recovery is %+v, and the problems are %q", phrase, status.Recovery, status.Problems)
	}
	return nil
}

// goesOn accepts the recovery, and checks that every meta follows the roster afterwards.
func (s *backupScene) goesOn(ctx context.Context, want map[string]string) error {
	if err := errors.Join(s.shows(ctx, want), s.acceptRecovery(ctx), Await(ctx, s.Healthy), s.fsckIsClean(ctx)); err != nil {
		return err
	}
	_, _, err := admin.AddShard(ctx, s.Net.Node("operator"), Names(s.Metas))
	if err == nil {
		_, err = s.createBackup(ctx, s.vault, "/vault", 1)
	}
	return err
}

func TestRunbookLostDisksTurnUpBesideASpare(t *testing.T) {
	t.Parallel()
	for _, spare := range []string{"restarts with them", "runs throughout", "starts last"} {
		t.Run(spare, func(t *testing.T) {
			directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
				s, _ := newBackupScene(ctx, c, must)
				crew := c.Metas
				c.addSpares(1)
				want, err := s.saveShots(ctx, "/late")
				must(errors.Join(err, Await(ctx, c.Healthy)))
				lost := copyDisks(crew)
				stopAll(c.Metas)
				loseDisks(crew)
				must(c.restoreOn(ctx, s.vault, "/vault", crew...))
				startAll(c.Metas)
				must(c.awaitRestored(ctx))
				time.Sleep(5 * time.Second)

				if spare != "runs throughout" {
					stopAll(c.Metas)
				}
				putBack(crew, lost)
				if startAll(crew); spare == "starts last" {
					time.Sleep(20 * time.Second)
				}
				startAll(c.Metas)
				_, err = c.awaitRecovery(ctx)
				must(errors.Join(err, nothingIsSetAside(c.Metas)))
				must(s.goesOn(ctx, want))
			})
		})
	}
}

func TestRunbookOnlyTwoLostDisksTurnUp(t *testing.T) {
	t.Parallel()
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		s, _ := newBackupScene(ctx, c, must)
		want, err := s.saveShots(ctx, "/late")
		lost := s.takeDisks()
		must(errors.Join(err, c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx)))
		stopAll(c.Metas)
		putBack(c.Metas[:2], lost)
		startAll(c.Metas)
		must(errors.Join(c.waitsAndSays(ctx, "lies between this node's data and that of meta2"), nothingIsSetAside(c.Metas)))
		loseDisks(c.Metas[2:])
		startAll(c.Metas)
		_, err = c.awaitRecovery(ctx)
		must(err)
		must(s.goesOn(ctx, want))
	})
}

// One machine of each crew boots with its lost disk while the restored cluster runs.
func TestRunbookLostDisksThatHaveMetTheRestoredClusterAreStillGood(t *testing.T) {
	t.Parallel()
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		s, _ := newBackupScene(ctx, c, must)
		want, err := s.saveShots(ctx, "/late")
		lost := s.takeDisks()
		must(errors.Join(err, c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx)))
		putBack(c.Metas[2:4], lost[2:])
		startAll(c.Metas)
		time.Sleep(20 * time.Second)
		putBack(c.Metas[:2], lost)
		putBack(c.Metas[4:], lost[4:])
		must(errors.Join(putBackWhatWasSetAside(c.Metas[2]), putBackWhatWasSetAside(c.Metas[3])))
		startAll(c.Metas)
		_, err = c.awaitRecovery(ctx)
		must(err)
		must(s.goesOn(ctx, want))
	})
}

func TestRunbookACrewKeepsItsRestoredDisksWhenTheLostOnesTurnUp(t *testing.T) {
	t.Parallel()
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		s, _ := newBackupScene(ctx, c, must)
		want, err := s.saveShots(ctx, "/late")
		lost := s.takeDisks()
		must(errors.Join(err, c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx)))
		stopAll(c.Metas)
		putBack(c.Metas[:3], lost)
		startAll(c.Metas)
		must(errors.Join(c.waitsAndSays(ctx, "the data of meta3, meta4, meta5 is from backup"), nothingIsSetAside(c.Metas)))
		putBack(c.Metas[3:], lost[3:])
		startAll(c.Metas)
		_, err = c.awaitRecovery(ctx)
		must(err)
		must(s.goesOn(ctx, want))
	})
}

func TestRunbookABetterDiskThatHasMetTheRecoveredCrewIsPutIn(t *testing.T) {
	t.Parallel()
	for _, forgotten := range []bool{false, true} {
		t.Run(fmt.Sprint("the stand-in keeps its disk at first: ", forgotten), func(t *testing.T) {
			directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
				s := &backupScene{Cluster: c, vault: simdisk.New(DiskCapacity)}
				force := func() {
					must(Await(ctx, func(ctx context.Context) error {
						_, err := admin.ForceRecovery(ctx, c.Net.Node("operator"), "meta0", true)
						return err
					}))
				}
				c.Metas[0].Kill()
				want, err := s.saveShots(ctx, "/confirmed")
				must(err)
				loseDisks(c.Metas[1:2])
				copies := copyDisks(c.Metas)
				startAll(c.Metas[:2])
				force()
				time.Sleep(10 * time.Second)
				c.Metas[2].Start()
				_, err = c.awaitRecovery(ctx)
				must(err)

				stopAll(c.Metas)
				putBack(c.Metas[:1], copies)
				must(putBackWhatWasSetAside(c.Metas[2]))
				if forgotten {
					startAll(c.Metas)
					must(errors.Join(c.waitsAndSays(ctx, "lies between this node's data and that of meta1"), nothingIsSetAside(c.Metas)))
				}
				putBack(c.Metas[1:2], copies[1:])
				startAll(c.Metas)
				_, err = c.awaitRecovery(ctx)
				must(err)
				must(s.goesOn(ctx, want))
			})
		})
	}
}

func TestRunbookARestoreWaitsUntilEveryCrewHasTheSameBackup(t *testing.T) {
	t.Parallel()
	type scene struct {
		*backupScene
		older, newer  string
		first, second []*Server
	}
	for name, mistake := range map[string]struct {
		make func(context.Context, scene) error
		says string
	}{
		"an older one in the second crew": {func(ctx context.Context, s scene) error {
			return errors.Join(s.restoreAside(ctx, s.vault, s.newer, s.first), s.restoreAside(ctx, s.vault, s.older, s.second))
		}, "the data of meta3, meta4, meta5 is from backup"},
		"an older one in the first crew": {func(ctx context.Context, s scene) error {
			return errors.Join(s.restoreAside(ctx, s.vault, s.older, s.first), s.restoreAside(ctx, s.vault, s.newer, s.second))
		}, "the data of meta3, meta4, meta5 is from backup"},
		"only the second crew": {func(ctx context.Context, s scene) error {
			return s.restoreAside(ctx, s.vault, s.newer, s.second)
		}, "but the timeline's is from no backup"},
		"only the first crew": {func(ctx context.Context, s scene) error {
			return s.restoreAside(ctx, s.vault, s.newer, s.first)
		}, "the data of meta3, meta4, meta5 is from no backup"},
		"only the first crew, and one of the second is empty": {func(ctx context.Context, s scene) error {
			loseDisks(s.second[:1])
			return s.restoreAside(ctx, s.vault, s.newer, s.first)
		}, "the data of meta3, meta4, meta5 is from no backup"},
		"only the first crew, the second time": {func(ctx context.Context, s scene) error {
			err := s.restoreAside(ctx, s.vault, s.newer, s.Metas)
			startAll(s.Metas)
			err = errors.Join(err, s.awaitRestored(ctx), s.Connect("early").FS().Mkdir(ctx, "/undone", 0o755))
			stopAll(s.Metas)
			return errors.Join(err, s.restoreAside(ctx, s.vault, s.newer, s.first))
		}, "the data of meta3, meta4, meta5 is not yet known to be from this restore"},
		"only the second crew, the second time": {func(ctx context.Context, s scene) error {
			err := s.restoreAside(ctx, s.vault, s.newer, s.Metas)
			startAll(s.Metas)
			err = errors.Join(err, s.awaitRestored(ctx), s.Connect("early").FS().Mkdir(ctx, "/undone", 0o755))
			stopAll(s.Metas)
			return errors.Join(err, s.restoreAside(ctx, s.vault, s.newer, s.second))
		}, "the data of meta3, meta4, meta5 is not yet known to be from this restore"},
	} {
		t.Run(name, func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				s := &backupScene{Cluster: c, vault: simdisk.New(DiskCapacity)}
				older, err := c.createBackup(ctx, s.vault, "/vault", 2)
				must(err)
				want, err := s.saveShots(ctx, "/shot")
				must(err)
				newer, err := c.createBackup(ctx, s.vault, "/vault", 2)
				must(err)
				stopAll(c.Metas)
				must(mistake.make(ctx, scene{s, older.Path, newer.Path, c.Metas[:3], c.Metas[3:]}))
				startAll(c.Metas)
				must(errors.Join(c.waitsAndSays(ctx, mistake.says), nothingIsSetAside(c.Metas)))

				stopAll(c.Metas)
				must(c.restoreAside(ctx, s.vault, newer.Path, c.Metas))
				startAll(c.Metas)
				must(c.awaitRestored(ctx))
				must(s.goesOn(ctx, want))
			})
		})
	}
}

func TestRevocationWaitsForTheStoresThoughNoBackupIsListed(t *testing.T) {
	t.Parallel()
	for _, unlisted := range []string{"by a recovery", "by expiry"} {
		t.Run(unlisted, func(t *testing.T) {
			directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
				early := c.backUp(0) // So the timeline forgets that there has ever been a backup.
				newBackupScene(ctx, c, must)
				if unlisted == "by expiry" {
					must(c.expireBackups(ctx))
				} else {
					must(early.restore(ctx))
					_, err := c.awaitRecovery(ctx)
					must(err)
				}
				stopAll(c.Stores)
				must(admin.Revoke(ctx, c.Net.Node("operator"), Names(c.Metas), 7))
				if backups.AwaitNoted(ctx, c.Net.Node("operator"), Names(c.Metas), 7) == nil {
					t.Error("the revocation is called safe, and no store has it")
				}
			})
		})
	}
}

// The history of the first restore gains a crew, or moves a seat. Its rosters name the same backup as the second's.
func TestRunbookTheSameBackupIsRestoredTwice(t *testing.T) {
	t.Parallel()
	for _, spares := range []int{1, 3} {
		t.Run(fmt.Sprint(spares, " spares"), func(t *testing.T) {
			directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
				s, backedUp := newBackupScene(ctx, c, must)
				known, operator := c.Metas, c.Net.Node("operator")
				loseDisks(known)
				must(errors.Join(c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx), c.acceptRecovery(ctx)))
				c.addSpares(spares)
				must(Await(ctx, c.Healthy))
				if spares == 1 {
					must(admin.DrainMeta(ctx, operator, Names(c.Metas), "meta2", false))
				}
				_, _, err := admin.AddShard(ctx, operator, Names(c.Metas))
				must(err)
				want, err := s.saveShots(ctx, "/late")
				must(err)
				lost := copyDisks(c.Metas)
				loseDisks(known)
				startAll(c.Metas[3:])
				must(errors.Join(c.restoreOn(ctx, s.vault, "/vault", known...), c.awaitRestored(ctx), s.shows(ctx, backedUp)))

				stopAll(c.Metas)
				putBack(known, lost)
				for _, server := range c.Metas[3:] {
					must(putBackWhatWasSetAside(server))
				}
				startAll(c.Metas)
				_, err = c.awaitRecovery(ctx)
				must(err)
				must(s.goesOn(ctx, want))
			})
		})
	}
}

// The operator has restored one meta before seeing that another still has its disk.
func TestRunbookARecoveryIsForcedBesideARestoredMeta(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"meta1", "meta2"} {
		t.Run(at, func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				s, _ := newBackupScene(ctx, c, must)
				want, err := s.saveShots(ctx, "/late")
				time.Sleep(time.Second)
				stopAll(c.Metas)
				loseDisks(c.Metas[:2])
				must(errors.Join(err, c.restoreOn(ctx, s.vault, "/vault", c.Metas[0])))
				startAll(c.Metas)
				time.Sleep(5 * time.Second)
				if _, err := admin.ForceRecovery(ctx, c.Net.Node("operator"), "meta0", true); err == nil {
					t.Error("the restored meta has been forced")
				}
				_, err = admin.ForceRecovery(ctx, c.Net.Node("operator"), at, true)
				must(err)
				_, err = c.awaitRecovery(ctx)
				must(errors.Join(err, nothingIsSetAside(c.Metas[1:])))
				must(s.goesOn(ctx, want))
			})
		})
	}
}

func TestAnAcceptedRecoveryKeepsTheLastBackupUntilThereIsAnother(t *testing.T) {
	t.Parallel()
	for _, next := range []string{"a disaster", "a backup", "the flag"} {
		t.Run(next, func(t *testing.T) {
			directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
				recoverFrom := func(old *backup, hasOne bool) {
					must(old.restore(ctx))
					_, err := c.awaitRecovery(ctx)
					must(err)
					some, err := backups.AnyRestorable(ctx, c.Net.Node("operator"), Names(c.Metas))
					if must(err); some != hasOne {
						t.Fatalf("a backup is taken to be restorable: %v", some)
					}
				}
				recoverFrom(c.backUp(0), false)
				must(c.acceptRecovery(ctx))
				old := c.backUp(0) // No group will know of the backup, or name its data.
				s, backedUp := newBackupScene(ctx, c, must)
				time.Sleep(5 * time.Second)
				recoverFrom(old, true)
				report, err := admin.AcceptRecovery(ctx, c.Net.Node("operator"), Names(c.Metas), admin.AcceptOptions{KeepBackups: true})
				if must(err); !report.Accepted || !report.AwaitsBackup {
					t.Fatalf("the recovery is %+v", report)
				}
				time.Sleep(time.Minute)
				if status, err := c.status(ctx); err != nil || !status.Healthy {
					t.Errorf("the cluster is not healthy: %+v (%v)", status, err)
				}
				must(c.fsckIsClean(ctx))
				switch next {
				case "a disaster":
					c.destroyMetas()
					must(errors.Join(c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx), s.shows(ctx, backedUp)))
					return
				case "a backup":
					_, err := c.createBackup(ctx, s.vault, "/vault", 1)
					must(err)
				default:
					must(c.acceptRecovery(ctx))
				}
				must(c.awaitStored(ctx, 0, 0))
			})
		})
	}
}

func TestRunbookABetterDiskOutlastsASpare(t *testing.T) {
	t.Parallel()
	for _, tried := range []bool{false, true} {
		t.Run(fmt.Sprint("an operator tries to remove its meta: ", tried), func(t *testing.T) {
			directed(t, Options{Metas: 4, Joiners: 1, Shards: 1, ReplaceAfter: 20 * time.Second}, func(ctx context.Context, c *Cluster, must func(error)) {
				s, operator := &backupScene{Cluster: c, vault: simdisk.New(DiskCapacity)}, c.Net.Node("operator")
				c.Metas[0].Kill()
				want, err := s.saveShots(ctx, "/confirmed")
				must(err)
				loseDisks(c.Metas[1:2])
				copies := copyDisks(c.Metas)
				startAll([]*Server{c.Metas[0], c.Metas[1], c.Metas[3]})
				must(Await(ctx, func(ctx context.Context) error {
					_, err := admin.ForceRecovery(ctx, operator, "meta0", true)
					return err
				}))
				if time.Sleep(time.Minute); tried {
					if err := admin.DrainMeta(ctx, operator, Names(c.Metas), "meta2", true); !strings.Contains(fmt.Sprint(err), "until the recovery is accepted") {
						t.Errorf("removing the missing meta gives %v", err)
					}
				}
				c.Metas[2].Start()
				time.Sleep(10 * time.Second)

				stopAll(c.Metas)
				putBack(c.Metas[:2], copies) // The spare keeps its directory.
				must(putBackWhatWasSetAside(c.Metas[2]))
				startAll(c.Metas)
				time.Sleep(20 * time.Second)
				must(s.shows(ctx, want))
			})
		})
	}
}
