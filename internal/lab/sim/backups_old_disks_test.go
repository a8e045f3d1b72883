package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	backups "github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// backupScene is a cluster that has been backed up, and has gone on since.
type backupScene struct {
	*Cluster
	vault   *simdisk.Disk
	viewers int
}

func newBackupScene(ctx context.Context, c *Cluster, must func(error)) (s *backupScene, backedUp map[string]string) {
	s = &backupScene{Cluster: c, vault: simdisk.New(DiskCapacity)}
	backedUp, err := s.saveShots(ctx, "/early")
	must(err)
	_, err = c.createBackup(ctx, s.vault, "/vault", 1)
	must(errors.Join(err, c.Connect("cleaner").FS().RemoveAll(ctx, "/early0")))
	return s, backedUp
}

// saveShots adds files on every shard, and returns the whole tree.
func (s *backupScene) saveShots(ctx context.Context, prefix string) (map[string]string, error) {
	render, seen := s.Connect("render"+prefix), &walked{}
	for i := range 4 {
		dir := fmt.Sprint(prefix, i)
		if err := errors.Join(render.FS().Mkdir(ctx, dir, 0o755), frames(ctx, render.FS(), dir+"/", 5)); err != nil {
			return nil, err
		}
	}
	err := errors.Join(seen.walk(ctx, render, client.Root, "/"), render.Close(ctx))
	return seen.contents, err
}

func (s *backupScene) shows(ctx context.Context, want map[string]string) error {
	s.viewers++
	viewer, seen := s.Connect(fmt.Sprint("viewer", s.viewers)), &walked{}
	if err := seen.walk(ctx, viewer, client.Root, "/"); err != nil || !maps.Equal(seen.contents, want) {
		return errors.Join(err, fmt.Errorf("the tree is %v, not %v", seen.contents, want))
	}
	return viewer.Close(ctx)
}

func (s *backupScene) takeDisks() (disks []*simdisk.Disk) {
	for _, server := range s.Metas {
		server.Kill()
		disks = append(disks, server.Disk().Copy())
	}
	s.destroyMetas()
	return disks
}

// returnDisks starts some metas on former disks, and checks that nothing comes of that but a refill.
func (s *backupScene) returnDisks(ctx context.Context, disks []*simdisk.Disk, must func(error), metas ...int) {
	want, err := s.saveShots(ctx, "/restored")
	must(errors.Join(err, s.acceptRecovery(ctx)))
	for _, i := range metas {
		s.Metas[i].SwapDisk(disks[i])
		s.Metas[i].Start()
		time.Sleep(10 * time.Second)
		must(Await(ctx, s.Healthy))
		_, err := s.Metas[i].Disk().Stat("/data/damaged-1/state")
		must(err)
	}
	must(errors.Join(s.shows(ctx, want), s.fsckIsClean(ctx)))
}

func TestDiskThatReturnsAfterARestoreIsSetAside(t *testing.T) {
	directed(t, Options{Metas: 6}, func(ctx context.Context, c *Cluster, must func(error)) {
		s, backedUp := newBackupScene(ctx, c, must)
		_, err := s.saveShots(ctx, "/lost")
		lost := s.takeDisks()
		must(errors.Join(err, c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx), s.shows(ctx, backedUp)))
		s.returnDisks(ctx, lost, must, 0, 1, 4)
	})
}

func TestDiskOfAnEarlierRestoreOfTheSameBackupIsSetAside(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		s, backedUp := newBackupScene(ctx, c, must)
		c.destroyMetas()
		must(errors.Join(c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx)))
		_, err := s.saveShots(ctx, "/lost")
		first := s.takeDisks()
		must(errors.Join(err, c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx), s.shows(ctx, backedUp)))
		s.returnDisks(ctx, first, must, 0)
	})
}

// A crew is added after the backup and a seat changes hands. The newcomers keep their disks, and are never stopped.
func TestMetasThatABackupDoesNotKnowCannotMisleadTheRestoredOnes(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		s, backedUp := newBackupScene(ctx, c, must)
		known, operator := c.Metas, c.Net.Node("operator")
		c.addSpares(4)
		must(Await(ctx, c.Healthy))
		_, _, err := admin.AddShard(ctx, operator, Names(c.Metas))
		must(errors.Join(err, admin.DrainMeta(ctx, operator, Names(c.Metas), "meta2", false)))
		_, err = s.saveShots(ctx, "/lost")
		for _, server := range known {
			server.SwapDisk(simdisk.New(DiskCapacity))
		}
		for _, server := range c.Metas[len(known):] { // So that they poll, and show their roster.
			server.Kill()
			server.Start()
		}
		must(errors.Join(err, c.restoreOn(ctx, s.vault, "/vault", known[:2]...)))
		time.Sleep(5 * time.Second)
		must(errors.Join(c.restoreOn(ctx, s.vault, "/vault", known[2]), c.awaitRestored(ctx), s.shows(ctx, backedUp)))
		for _, server := range c.Metas[len(known):] {
			_, err := server.Disk().Stat("/data/damaged-1/state")
			must(err)
		}
		// The lost shard's number is used again.
		_, _, err = admin.AddShard(ctx, operator, Names(c.Metas))
		must(err)
		want, err := s.saveShots(ctx, "/restored")
		must(errors.Join(err, c.acceptRecovery(ctx), c.expireBackups(ctx), Await(ctx, c.Tidy), s.shows(ctx, want)))
	})
}

func (c *Cluster) addSpares(count int) {
	c.options.Joiners += count
	for range count {
		c.Metas = append(c.Metas, &Server{Name: fmt.Sprint("meta", len(c.Metas)), cluster: c, run: c.runMeta, disk: simdisk.New(DiskCapacity)})
	}
	for _, server := range c.Metas {
		server.Start()
	}
}

func TestLostDisksThatAllTurnUpBeforeARestoreIsAcceptedLoseNothing(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		s, _ := newBackupScene(ctx, c, must)
		want, err := s.saveShots(ctx, "/late")
		lost := s.takeDisks()
		must(errors.Join(err, c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx)))
		must(admin.Revoke(ctx, c.Net.Node("operator"), Names(c.Metas), 7))
		time.Sleep(time.Minute) // Every store reconciles meanwhile.
		c.destroyMetas()
		for i, server := range c.Metas {
			server.SwapDisk(lost[i])
			server.Start()
		}
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, s.shows(ctx, want), c.acceptRecovery(ctx), c.fsckIsClean(ctx)))
		// The stores must take this history's rosters again, and have told it of the revocation.
		must(admin.Revoke(ctx, c.Net.Node("operator"), Names(c.Metas), 8))
		_, err = c.createBackup(ctx, s.vault, "/vault", 1)
		must(errors.Join(err, backups.AwaitNoted(ctx, c.Net.Node("operator"), Names(c.Metas), 8)))
		if revoked, err := admin.Revoked(ctx, c.Net.Node("operator"), Names(c.Metas)); !slices.Equal(revoked, []uint64{7, 8}) {
			t.Errorf("the revoked credentials are %v: %v", revoked, err)
		}
	})
}

func TestCredentialRevokedAfterABackupIsRevokedBeforeARestoredMetaListens(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		s, _ := newBackupScene(ctx, c, must)
		operator := c.Net.Node("operator")
		must(errors.Join(admin.Revoke(ctx, operator, Names(c.Metas), 7), backups.AwaitNoted(ctx, operator, Names(c.Metas), 7)))
		c.destroyMetas()
		for _, server := range c.Stores {
			server.CutPower(1)
			server.Start()
		}
		for _, server := range c.Metas[:2] { // No store can join without the third.
			must(c.restoreOn(ctx, s.vault, "/vault", server))
			time.Sleep(time.Second)
			if known, err := wire.Hello.Call(ctx, c.Router.Node, server.Name, &pb.Empty{}); !roster.Revoked(known, 7) {
				t.Errorf("%s starts with the roster %v: %v", server.Name, known, err)
			}
		}
	})
}

func TestRevocationIsNotCalledSafeWhileMostStoresAreDown(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		newBackupScene(ctx, c, must)
		c.Stores[0].Kill()
		c.Stores[1].Kill()
		must(admin.Revoke(ctx, c.Net.Node("operator"), Names(c.Metas), 7))
		if backups.AwaitNoted(ctx, c.Net.Node("operator"), Names(c.Metas), 7) == nil {
			t.Error("two stores of four passed for most")
		}
	})
}

func TestCrewsOfEverySizeAreRestored(t *testing.T) {
	for _, options := range []Options{{Metas: 1}, {Metas: 5}, {Metas: 4, Joiners: 1}} {
		t.Run(fmt.Sprint(options.Metas), func(t *testing.T) {
			directed(t, options, func(ctx context.Context, c *Cluster, must func(error)) {
				s, backedUp := newBackupScene(ctx, c, must)
				c.destroyMetas()
				for _, server := range c.Metas { // A service manager starts them on their empty disks.
					server.Start()
				}
				time.Sleep(5 * time.Second)
				for _, server := range c.Metas {
					server.Kill()
				}
				must(errors.Join(c.restoreBackup(ctx, s.vault, "/vault"), c.awaitRestored(ctx), s.shows(ctx, backedUp), c.fsckIsClean(ctx)))
			})
		})
	}
}

func TestADrainInARestoredBackupSaysWhatItAwaits(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		vault, operator := simdisk.New(DiskCapacity), c.Net.Node("operator")
		c.addSpares(1)
		must(Await(ctx, c.Healthy))
		remove := func(limit time.Duration) error {
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			return admin.DrainMeta(ctx, operator, Names(c.Metas), "meta2", true)
		}
		c.Metas[3].Kill() // So the drain begins, and cannot end.
		if err := remove(time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the first removal gives %v", err)
		}
		_, err := c.createBackup(ctx, vault, "/vault", 1)
		c.destroyMetas()
		must(errors.Join(err, c.restoreBackup(ctx, vault, "/vault"), c.awaitRestored(ctx)))
		if err := remove(time.Minute); !strings.Contains(fmt.Sprint(err), "until the recovery is accepted") {
			t.Errorf("before the acceptance, the removal gives %v", err)
		}
		must(errors.Join(c.acceptRecovery(ctx), remove(time.Minute)))
	})
}
