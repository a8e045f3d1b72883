package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	backups "github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// hookedDisk runs a function before it creates a file, and fails if that does.
type hookedDisk struct {
	vfs.FS
	creating func(name string) error
}

func (d hookedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.creating(name); err != nil {
		return nil, err
	}
	return d.FS.Create(name, category)
}

func (c *Cluster) createBackup(ctx context.Context, vault vfs.FS, to string, keep int) (*backups.Report, error) {
	return backups.Create(ctx, c.Net.Node("archivist"), Names(c.Metas), backups.Options{Files: vault, To: to, Keep: keep})
}

// killBackup begins a backup whose writer dies before it can tell the timeline.
func (c *Cluster) killBackup(ctx context.Context, vault vfs.FS, to string) error {
	_, err := c.createBackup(ctx, hookedDisk{vault, func(string) error {
		c.Net.Kill("archivist", simnet.Refusing)
		return syscall.EINTR
	}}, to, 1)
	if !errors.Is(err, syscall.EINTR) {
		return fmt.Errorf("a backup that was killed ended with %w", err)
	}
	return nil
}

func (c *Cluster) expireBackups(ctx context.Context) error {
	status, err := c.status(ctx)
	if err != nil {
		return err
	}
	for _, kept := range status.Backups {
		err = errors.Join(err, backups.Expire(ctx, c.Net.Node("operator"), Names(c.Metas), kept.Number))
	}
	return err
}

func (c *Cluster) destroyMetas() {
	for _, server := range c.Metas {
		server.SwapDisk(simdisk.New(DiskCapacity))
	}
}

func nodeOf(server *Server) []backups.Node {
	return []backups.Node{{Address: server.Name, Files: server.Disk(), Dir: "/data"}}
}

// prepareRestore does what a restore does on one machine before it checks anything.
func (c *Cluster) prepareRestore(ctx context.Context, vault vfs.FS, from string, server *Server) (*backups.Restore, error) {
	b, err := backups.Open(vault, from)
	var stores []string
	for _, store := range c.Stores {
		stores = append(stores, store.Name+":7200")
	}
	return &backups.Restore{Backup: b, Nodes: nodeOf(server), Notes: backups.AskStores(ctx, c.Net.Node("operator"), stores)}, err
}

// restoreBackup follows the runbook for separate machines. Each then loses power, since
// what a restore has confirmed must be durable.
func (c *Cluster) restoreBackup(ctx context.Context, vault vfs.FS, from string) error {
	return c.restoreOn(ctx, vault, from, c.Metas...)
}

func (c *Cluster) restoreOn(ctx context.Context, vault vfs.FS, from string, metas ...*Server) error {
	for _, server := range metas {
		restore, err := c.prepareRestore(ctx, vault, from, server)
		if err != nil {
			return err
		}
		if _, err := restore.Run(ctx); err != nil {
			return err
		}
		server.CutPower(1)
	}
	for _, server := range metas {
		server.Start()
	}
	return nil
}

// awaitRestored waits until a restored cluster is healthy, and fails if anything had to be mended.
func (c *Cluster) awaitRestored(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Minute)
	defer cancel()
	return Await(ctx, func(ctx context.Context) error {
		status, err := c.status(ctx)
		if err != nil {
			return err
		}
		r := status.Recovery
		if !status.Healthy || r == nil || r.Backup == 0 || r.Accepted || r.Mended() {
			return fmt.Errorf("the recovery is %+v, and the problems are %q", r, status.Problems)
		}
		return nil
	})
}

func (c *Cluster) awaitStored(ctx context.Context, stored, forBackups uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	return Await(ctx, func(ctx context.Context) error {
		status, err := c.status(ctx)
		if err == nil && (status.StoredBytes != 3*stored || status.BackupBytes != 3*forBackups || status.TrimBacklog > 0) {
			err = fmt.Errorf("%d bytes are stored, %d of them for backups, and %d records wait", status.StoredBytes, status.BackupBytes, status.TrimBacklog)
		}
		return err
	})
}

func TestBackupsHoldExactlyWhatTheirCutsName(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		write := func(name string, size int) { must(fs.WriteFile(ctx, name, make([]byte, size))) }
		write("/both", 1)
		write("/first", 10)
		must(fs.Mkdir(ctx, "/.snap/old", 0o755))
		must(fs.Unlink(ctx, "/first"))
		first, err := c.createBackup(ctx, vault, "/vault", 2)
		must(err)
		must(fs.Rmdir(ctx, "/.snap/old"))
		write("/neither", 100)
		must(fs.Unlink(ctx, "/neither"))
		must(c.awaitStored(ctx, 11, 10))

		write("/second", 1000)
		second, err := c.createBackup(ctx, vault, "/vault", 2)
		must(err)
		write("/both", 10000)
		must(errors.Join(fs.Unlink(ctx, "/both"), fs.Unlink(ctx, "/second")))
		must(c.awaitStored(ctx, 1011, 1011))

		must(backups.Expire(ctx, c.Net.Node("operator"), Names(c.Metas), second.Number))
		must(c.awaitStored(ctx, 11, 11))
		third, err := c.createBackup(ctx, vault, "/vault", 1)
		must(err)
		must(c.awaitStored(ctx, 0, 0))
		must(Await(ctx, c.Tidy))
		if names, _ := vault.List("/vault"); len(names) != 1 || len(third.Expired) != 1 || third.Expired[0] != first.Number {
			t.Errorf("the destination has %v after a backup that expired %v", names, third.Expired)
		}
	})
}

func TestInterruptedBackupSparesTheLastAndHoldsNoSpaceForLong(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Hour)
		defer cancel()
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		must(fs.WriteFile(ctx, "/old", []byte("old")))
		_, err := c.createBackup(ctx, vault, "/vault", 1)
		must(err)
		must(errors.Join(fs.Unlink(ctx, "/old"), fs.WriteFile(ctx, "/new", []byte("newer"))))
		_, err = c.createBackup(ctx, hookedDisk{vault, func(string) error { return syscall.ENOSPC }}, "/vault", 1)
		if status, _ := c.status(ctx); !errors.Is(err, syscall.ENOSPC) || len(status.Backups) != 1 {
			t.Fatalf("a backup to a full disk ended with %v, and left %v", err, status.Backups)
		}
		_, err = c.createBackup(ctx, hookedDisk{vault, func(name string) error {
			if strings.Contains(name, "manifest") {
				vault.Corrupt(rand.New(rand.NewPCG(1, 1)), func(path string) bool { return strings.Contains(path, ".partial/") })
			}
			return nil
		}}, "/vault", 1)
		if status, _ := c.status(ctx); err == nil || len(status.Backups) != 1 {
			t.Fatalf("a backup to a disk that spoils it ended with %v, and left %v", err, status.Backups)
		}
		must(c.killBackup(ctx, vault, "/vault"))
		must(fs.Unlink(ctx, "/new"))
		must(c.awaitStored(ctx, 8, 8))
		time.Sleep(wire.BackupPatience)
		must(c.awaitStored(ctx, 3, 3))

		c.destroyMetas()
		must(errors.Join(c.restoreBackup(ctx, vault, "/vault"), c.awaitRestored(ctx)))
		must(holds(ctx, fs, "/old", "old"))
	})
}

func TestBackupGoesOnFromAnotherMemberBetweenPages(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		prefix := "/" + strings.Repeat("n", 240)
		const files = 1200 // Three pages.
		must(frames(ctx, fs, prefix, files))
		// Whichever member is asked first for the second page never gets to answer again.
		var failed atomic.Pointer[string]
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			request := &pb.CutRequest{}
			if call.Request.Method != wire.ReadCut.ID || proto.Unmarshal(call.Request.Message, request) != nil || request.Resume == nil {
				return simnet.Fate{}
			}
			failed.CompareAndSwap(nil, &call.To)
			return simnet.Fate{DropReply: *failed.Load() == call.To}
		})
		// Changes after the cut must not reach it.
		_, err := c.createBackup(ctx, hookedDisk{vault, func(name string) error {
			if strings.HasSuffix(name, "group-1") {
				return errors.Join(fs.Unlink(ctx, prefix+"0"), fs.WriteFile(ctx, prefix+"999", []byte("later")))
			}
			return nil
		}}, "/vault", 1)
		must(err)
		if failed.Load() == nil {
			t.Fatal("the backup had only one page")
		}
		c.destroyMetas()
		must(errors.Join(c.restoreBackup(ctx, vault, "/vault"), c.awaitRestored(ctx)))
		must(holdsFrames(ctx, fs, prefix, files))
	})
}

func TestShardThatHearsOfACutLateFreezesAtTheCut(t *testing.T) {
	directed(t, Options{Metas: 6, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		must(errors.Join(fs.WriteFile(ctx, "/frame", []byte("old")), fs.Mkdir(ctx, "/.snap/old", 0o755), fs.Unlink(ctx, "/frame")))
		supervisor := c.Connect("supervisor")
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Follow.ID}
		})
		time.Sleep(2 * wire.LongPoll)
		done := make(chan error)
		go func() { _, err := c.createBackup(ctx, vault, "/vault", 1); done <- err }()
		time.Sleep(time.Second)
		go func() { done <- supervisor.DeleteSnapshot(ctx, client.Root, "old") }()
		time.Sleep(time.Second)
		c.Net.SetHook(nil)
		must(errors.Join(<-done, <-done))
		c.destroyMetas()
		must(errors.Join(c.restoreBackup(ctx, vault, "/vault"), c.awaitRestored(ctx)))
		must(holds(ctx, c.Connect("viewer").FS(), "/.snap/old/frame", "old"))
	})
}

func TestRestoreFinishesTheRollbackThatWasUnderWayAtTheCut(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		render, vault := c.Connect("render"), simdisk.New(DiskCapacity)
		fs := render.FS()
		for i := range 3 { // One on each shard.
			must(errors.Join(fs.Mkdir(ctx, fmt.Sprint("/", i), 0o755), frames(ctx, fs, fmt.Sprint("/", i, "/"), 10)))
		}
		snapshot, err := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
		must(err)
		for i := range 30 {
			must(fs.WriteFile(ctx, fmt.Sprint("/", i/10, "/", i%10), []byte("bad")))
		}
		var edits atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Edits.ID && edits.Add(1) > 1}
		})
		rolledBack := make(chan error)
		go func() {
			_, err := render.Rollback(ctx, client.Place{Dir: client.Root}, snapshot, client.RestoreOptions{})
			rolledBack <- err
		}()
		time.Sleep(2 * time.Second)
		_, err = c.createBackup(ctx, vault, "/vault", 1)
		must(err)
		if c.NoRestores(ctx) == nil {
			t.Fatal("no rollback was under way")
		}
		c.Net.SetHook(nil)
		must(errors.Join(<-rolledBack, fs.Rmdir(ctx, "/.snap/good")))
		for i := range 3 {
			must(fs.RemoveAll(ctx, fmt.Sprint("/", i)))
		}
		time.Sleep(10 * time.Second)

		c.destroyMetas()
		must(errors.Join(c.restoreBackup(ctx, vault, "/vault"), c.awaitRestored(ctx)))
		for i := range 3 {
			must(holdsFrames(ctx, c.Connect(fmt.Sprint("viewer", i)).FS(), fmt.Sprint("/", i, "/"), 10))
		}
		must(errors.Join(c.acceptRecovery(ctx), c.expireBackups(ctx), Await(ctx, c.Tidy)))
	})
}

func TestRestoreFinishesTheCloneThatWasUnderWayAtTheCut(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		render, vault := c.Connect("render"), simdisk.New(DiskCapacity)
		must(errors.Join(render.FS().Mkdir(ctx, "/shot", 0o755), frames(ctx, render.FS(), "/shot/", 3)))
		snapshot, err := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
		must(err)
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Edits.ID}
		})
		cloned := make(chan error)
		go func() {
			err := render.Clone(ctx, client.Place{Dir: client.Root, Name: "shot"}, snapshot, client.Place{Dir: client.Root, Name: "copy"}, client.RestoreOptions{})
			cloned <- err
		}()
		time.Sleep(2 * time.Second)
		_, err = c.createBackup(ctx, vault, "/vault", 1)
		if must(err); c.NoRestores(ctx) == nil {
			t.Fatal("no clone was under way")
		}
		c.Net.SetHook(nil)
		must(<-cloned)

		c.destroyMetas()
		must(errors.Join(c.restoreBackup(ctx, vault, "/vault"), c.awaitRestored(ctx)))
		must(holds(ctx, c.Connect("viewer").FS(), "/copy/2", "/shot/2"))
	})
}

func TestExpiredBackupIsRefused(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		must(fs.WriteFile(ctx, "/frame", []byte("old")))
		_, err := c.createBackup(ctx, vault, "/older", 1)
		must(errors.Join(err, fs.WriteFile(ctx, "/frame", []byte("newer"))))
		_, err = c.createBackup(ctx, vault, "/newer", 1)
		must(errors.Join(err, c.awaitStored(ctx, 5, 0)))
		c.destroyMetas()
		for _, server := range c.Stores {
			server.CutPower(1)
		}
		c.Stores[0].Start()
		c.Stores[1].Start()
		if err := c.restoreBackup(ctx, vault, "/newer"); !errors.Is(err, backups.ErrFewStores) {
			t.Fatalf("restoring with half of the stores: %v", err)
		}
		c.Stores[2].Start() // It answers, though it waits for a meta node.
		if err := c.restoreBackup(ctx, vault, "/older"); !errors.Is(err, backups.ErrExpired) {
			t.Fatalf("restoring a backup that has expired: %v", err)
		}
		c.Stores[3].Start()
		must(errors.Join(c.restoreBackup(ctx, vault, "/newer"), c.awaitRestored(ctx)))
		must(holds(ctx, fs, "/frame", "newer"))
	})
}

func TestForcedRecoveryExpiresBackupsOnlyOnceItIsAccepted(t *testing.T) {
	directed(t, Options{Metas: 6, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		must(fs.WriteFile(ctx, "/frame", []byte("old")))
		timeline := c.backUp(0) // It will have forgotten the backup, and the shard will not.
		_, err := c.createBackup(ctx, vault, "/vault", 1)
		must(errors.Join(err, fs.Unlink(ctx, "/frame"), c.awaitStored(ctx, 3, 3), timeline.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		check := func() error {
			restore, err := c.prepareRestore(ctx, vault, "/vault", c.Metas[0])
			restore.SetAside = true
			return errors.Join(err, restore.Check())
		}
		must(errors.Join(err, check(), c.acceptRecovery(ctx), c.awaitStored(ctx, 0, 0)))
		if err := check(); !errors.Is(err, backups.ErrExpired) {
			t.Fatalf("restoring a backup whose data is gone: %v", err)
		}
	})
}

func TestSavesDoNotWaitForABackup(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		save := func(prefix string) time.Duration {
			began := time.Now()
			must(frames(ctx, fs, prefix, 50))
			return time.Since(began)
		}
		alone := save("/alone")
		// The backup stays between its cut and its last page for as long as the saves take.
		asked, saved := make(chan struct{}), make(chan struct{})
		ask := sync.OnceFunc(func() { close(asked) })
		made := make(chan error)
		go func() {
			_, err := c.createBackup(ctx, hookedDisk{simdisk.New(DiskCapacity), func(string) error { ask(); <-saved; return nil }}, "/vault", 1)
			made <- err
		}()
		<-asked
		beside := save("/beside")
		close(saved)
		if must(<-made); beside > alone+alone/10 {
			t.Errorf("saves took %v on the simulated clock, and %v beside a backup", alone, beside)
		}
	})
}

func TestInterruptedRestoreStartsNoNodeAndCanBeRepeated(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		must(frames(ctx, fs, "/frame", 10))
		_, err := c.createBackup(ctx, vault, "/vault", 1)
		must(err)
		victim := c.Metas[0]
		c.destroyMetas()
		restore, err := c.prepareRestore(ctx, vault, "/vault", victim)
		must(err)
		// The power fails before each file that a restore creates.
		var crashed []*simdisk.Disk
		disk, random := victim.Disk(), rand.New(rand.NewPCG(1, 1))
		restore.Nodes[0].Files = hookedDisk{disk, func(string) error {
			crashed = append(crashed, disk.Copy())
			return nil
		}}
		_, err = restore.Run(ctx)
		must(err)
		for _, disk := range crashed {
			disk.LosePower(random, 0.5)
			victim.SwapDisk(disk)
			err := c.runMeta(ctx, victim.Name, c.Net.Node(victim.Name), disk)
			if err == nil || !strings.Contains(err.Error(), "was interrupted") {
				t.Fatalf("a node on half a restore ended with %v", err)
			}
			restore.Nodes = nodeOf(victim)
			_, err = restore.Run(ctx)
			must(err)
		}
		must(errors.Join(c.restoreBackup(ctx, vault, "/vault"), c.awaitRestored(ctx)))
		must(holdsFrames(ctx, fs, "/frame", 10))
	})
}

func TestOneNodeRestoredByMistakeLeavesTheClusterAlone(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		_, err := c.createBackup(ctx, vault, "/vault", 1)
		must(errors.Join(err, frames(ctx, fs, "/frame", 10)))
		victim := c.Metas[0]
		victim.Kill()
		if err := c.restoreOn(ctx, vault, "/vault", victim); !errors.Is(err, backups.ErrNotEmpty) {
			t.Fatalf("restoring a node that has its data: %v", err)
		}
		victim.SwapDisk(simdisk.New(DiskCapacity))
		must(c.restoreOn(ctx, vault, "/vault", victim))
		time.Sleep(10 * time.Second)
		must(errors.Join(holdsFrames(ctx, c.Connect("viewer").FS(), "/frame", 10), frames(ctx, fs, "/later", 10)))
		victim.SwapDisk(simdisk.New(DiskCapacity))
		victim.Start()
		must(Await(ctx, c.Healthy))
	})
}

func TestRestoreAfterEveryStoreWasReplacedAndAShardAdded(t *testing.T) {
	directed(t, Options{Stores: 3, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Hour)
		defer cancel()
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		must(errors.Join(fs.Mkdir(ctx, "/shot", 0o755), frames(ctx, fs, "/shot/", 20)))
		_, err := c.createBackup(ctx, vault, "/vault", 1)
		must(errors.Join(err, fs.RemoveAll(ctx, "/shot")))

		_, _, err = admin.AddShard(ctx, c.Net.Node("operator"), Names(c.Metas))
		must(err)
		old := c.Stores
		for range 4 {
			c.addStore()
		}
		must(Await(ctx, c.Healthy))
		for i := range 4 {
			must(errors.Join(fs.Mkdir(ctx, fmt.Sprint("/later", i), 0o755), frames(ctx, fs, fmt.Sprint("/later", i, "/"), 5)))
		}
		for _, server := range old {
			stores, err := c.selectStore(ctx, server)
			must(err)
			must(stores.Drain(ctx, func(int) {}))
			server.SwapDisk(simdisk.New(DiskCapacity))
		}

		c.destroyMetas()
		must(c.restoreBackup(ctx, vault, "/vault"))
		time.Sleep(15 * time.Second)
		must(holdsFrames(ctx, c.Connect("viewer").FS(), "/shot/", 20))
		c.Stores = c.Stores[len(old):]
		for _, server := range old {
			stores, err := c.selectStore(ctx, server)
			must(err)
			must(errors.Join(stores.Drain(ctx, func(int) {}), stores.Remove(ctx)))
		}
		must(errors.Join(c.awaitRestored(ctx), frames(ctx, fs, "/shot/new", 5)))
		if status, _ := c.status(ctx); status.TrashBytes > 0 {
			t.Errorf("%d bytes are in the trash before the restore is accepted", status.TrashBytes)
		}
		must(c.acceptRecovery(ctx))
		must(errors.Join(holdsFrames(ctx, c.Connect("viewer2").FS(), "/shot/", 20), Await(ctx, c.Tidy)))
	})
}

func TestARecoveryAfterARestoreLeaksNothingOfALaterShard(t *testing.T) {
	directed(t, Options{Stores: 3, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		_, err := c.createBackup(ctx, vault, "/vault", 1)
		must(err)
		_, _, err = admin.AddShard(ctx, c.Net.Node("operator"), Names(c.Metas))
		for i := range 4 {
			must(errors.Join(err, fs.Mkdir(ctx, fmt.Sprint("/later", i), 0o755), frames(ctx, fs, fmt.Sprint("/later", i, "/"), 5)))
		}
		c.destroyMetas()
		must(errors.Join(c.restoreBackup(ctx, vault, "/vault"), c.awaitRestored(ctx)))
		old := c.backUp(0)
		must(frames(ctx, c.Connect("painter").FS(), "/frame", 5))
		time.Sleep(5 * time.Second)
		must(old.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
	})
}

func (c *Cluster) addStore() {
	server := &Server{Name: fmt.Sprint("store", len(c.Stores)), cluster: c, run: c.runStore, disk: simdisk.New(DiskCapacity)}
	c.Stores = append(c.Stores, server)
	server.Start()
}

func TestOnlyAnAdministratorMakesABackup(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, _ func(error)) {
		c.Net.SetHolder("archivist", credential.Holder{Name: "archivist", Serial: 1, Role: credential.Supervisor})
		if _, err := c.createBackup(ctx, simdisk.New(DiskCapacity), "/vault", 1); !errors.Is(err, syscall.EACCES) {
			t.Errorf("a supervisor's backup ended with %v", err)
		}
	})
}

func TestABackupThatReplacesAllOthersFreesWhatWasJustRemoved(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		must(errors.Join(fs.WriteFile(ctx, "/kept", make([]byte, 1)), fs.WriteFile(ctx, "/removed", make([]byte, 10))))
		old, err := c.createBackup(ctx, vault, "/vault", 1)
		must(errors.Join(err, fs.RemoveAll(ctx, "/removed")))
		report, err := backups.CreateAlone(ctx, c.Net.Node("archivist"), Names(c.Metas), backups.Options{Files: vault, To: "/vault"})
		must(err)
		if len(report.Expired) != 1 || report.Expired[0] != old.Number {
			t.Errorf("it has expired %v, not backup %d", report.Expired, old.Number)
		}
		must(c.awaitStored(ctx, 1, 0))
		must(errors.Join(fs.RemoveAll(ctx, "/kept"), c.awaitStored(ctx, 1, 1)))
	})
}

func TestABackupThatReplacesAllOthersNamesOneThatWasMadeMeanwhile(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		old, err := c.createBackup(ctx, vault, "/vault", 1)
		must(err)
		_, err = fs.Open(ctx, "/scratch", os.O_CREATE|os.O_WRONLY, 0o644) // It awaits trimming for as long as it is open.
		must(errors.Join(err, fs.RemoveAll(ctx, "/scratch")))
		var other *backups.Report
		made := make(chan error)
		time.AfterFunc(3*time.Second, func() {
			var err error
			other, err = c.createBackup(ctx, simdisk.New(DiskCapacity), "/elsewhere", 2)
			made <- err
		})
		report, err := backups.CreateAlone(ctx, c.Net.Node("operator"), Names(c.Metas), backups.Options{Files: vault, To: "/vault"})
		must(errors.Join(err, <-made))
		if want := []uint64{old.Number, other.Number}; !slices.Equal(report.Expired, want) {
			t.Errorf("it says that it has expired %v, not %v", report.Expired, want)
		}
	})
}
