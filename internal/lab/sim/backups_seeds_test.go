package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// TestBackups makes a backup while clients work across shards and servers fail. It then
// deletes every file and snapshot, lets the stores free what they may, and destroys every
// meta node's disk under load. It does all that twice, and checks that after each restore
//   - no group had to be mended, so the cut was consistent;
//   - every file and snapshot can be read, and all that TestRecoveries checks holds;
//   - every file and snapshot that was confirmed before the backup is there, and no later file;
//   - expiring the backup frees all of the space.
func TestBackups(t *testing.T) { testBackups(t, Options{}) }

// TestCodedBackups is TestBackups with all data being coded after a second.
func TestCodedBackups(t *testing.T) { testBackups(t, Options{Stores: 6, CodeAfter: time.Second}) }

func testBackups(t *testing.T, options Options) {
	forSeeds(t, 1, func(t *trial) error {
		ctx, cancel := context.WithTimeout(t.t.Context(), time.Hour)
		defer cancel()
		options.Metas, options.Shards = 3*(1+int(t.seed%3)), 4
		t.boot(options)
		a := &archive{
			studio: &studio{trial: t, dirs: []string{"/"}, removed: map[string]bool{}, shown: map[uint64]map[string]string{}},
			random: t.stream(), vault: simdisk.New(DiskCapacity),
		}
		for i := range 3 {
			a.clients = append(a.clients, t.Connect(fmt.Sprint("render", i)))
		}
		for range 2 {
			for _, step := range []func(context.Context) error{a.backUpUnderFaults, a.deleteEverything, a.loseMetas, a.checkRestored} {
				if err := step(ctx); err != nil {
					return err
				}
			}
		}
		if err := t.expireBackups(ctx); err != nil {
			return err
		}
		return a.clear(ctx)
	})
}

// archive is a studio that makes backups.
type archive struct {
	*studio
	random *rand.Rand
	vault  *simdisk.Disk

	// What the latest backup must have, and the last number that a file in it can have.
	safeFiles     []string
	safeSnapshots []uint64
	lastMade      int
	unlinked      map[string]bool // Files that it need not have.
}

// load keeps the clients working until the function that it returns is called.
func (a *archive) load(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for _, c := range a.clients {
		random := a.stream()
		workers.Go(func() {
			for wire.Sleep(ctx, upTo(random, 150*time.Millisecond)) == nil {
				limited, done := context.WithTimeout(ctx, 5*time.Second)
				if a.work(limited, c, random) == nil {
					a.count("operations", 1)
				}
				done()
			}
		})
	}
	return func() { cancel(); workers.Wait() }
}

// disturb brings about one fault after another, until the function that it returns is called.
func (a *archive) disturb(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var done sync.WaitGroup
	random := a.stream()
	done.Go(func() {
		for wire.Sleep(ctx, upTo(random, time.Second)) == nil {
			victim := pick(random, pick(random, a.Metas, a.Metas, a.Stores)...)
			switch random.IntN(3) {
			case 0:
				victim.Kill()
			case 1:
				victim.CutPower(1)
			default:
				a.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.02, Duplicate: 0.2})
			}
			a.count("faults", 1)
			time.Sleep(upTo(random, 1500*time.Millisecond))
			a.Net.SetConditions(simnet.Conditions{Delay: 100 * time.Microsecond})
			victim.Start()
			_ = Await(ctx, a.MetasHealthy) // The backup may end first.
		}
	})
	return func() { cancel(); done.Wait() }
}

func (a *archive) backUpUnderFaults(ctx context.Context) error {
	defer a.load(ctx)()
	time.Sleep(3 * time.Second)
	defer a.disturb(ctx)()
	slow := hookedDisk{a.vault, func(string) error { return wire.Sleep(ctx, 800*time.Millisecond) }}
	var failures error
	// A backup may fail only if every member of some group has restarted since its cut.
	for range 3 {
		time.Sleep(upTo(a.random, time.Second))
		a.mu.Lock()
		a.safeFiles, a.safeSnapshots = slices.Clone(a.confirmed), slices.Collect(maps.Keys(a.shown))
		a.mu.Unlock()
		_, err := a.createBackup(ctx, slow, "/vault", 1)
		if err == nil {
			a.vault.LosePower(a.random, 1)
			a.mu.Lock()
			defer a.mu.Unlock()
			a.lastMade, a.unlinked = a.made, maps.Clone(a.removed)
			return nil
		}
		a.count("backups that failed", 1)
		failures = errors.Join(failures, err)
	}
	return failures
}

func (a *archive) deleteEverything(ctx context.Context) error {
	// The load has given up some calls, and those may still make names.
	for _, c := range a.clients {
		if err := c.Sync(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(Await(ctx, a.Healthy), Await(ctx, a.NoRestores), a.removeAll(ctx)); err != nil {
		return err
	}
	if a.random.IntN(2) == 0 {
		if err := a.killBackup(ctx, a.vault, "/vault"); err != nil {
			return err
		}
	}
	// The store must be refilled with what only the backup needs.
	emptied := pick(a.random, a.Stores...)
	time.Sleep(10 * time.Second)
	emptied.SwapDisk(simdisk.New(DiskCapacity))
	emptied.Start()
	time.Sleep(45 * time.Second) // Every store reconciles meanwhile.
	a.dirs, a.files = []string{"/"}, nil
	return Await(ctx, a.Healthy)
}

func (a *archive) loseMetas(ctx context.Context) error {
	a.gaveUp.Clear()
	stop := a.load(ctx)
	time.Sleep(time.Second + upTo(a.random, time.Second))
	a.destroyMetas()
	time.Sleep(upTo(a.random, 3*time.Second))
	stop()
	if err := a.restoreBackup(ctx, a.vault, "/vault"); err != nil {
		return err
	}
	// A meta may fail while the recovery is under way.
	time.Sleep(upTo(a.random, 2*time.Second))
	victim := pick(a.random, a.Metas...)
	victim.CutPower(1)
	victim.Start()
	if err := a.awaitRestored(ctx); err != nil {
		return err
	}
	time.Sleep(5 * time.Second) // The clients hear of the new era.
	return errors.Join(a.acceptRecovery(ctx), Await(ctx, a.NoRestores), a.hearOfLosses(ctx))
}

func (a *archive) checkRestored(ctx context.Context) error {
	a.confirmed, a.removed = a.safeFiles, a.unlinked
	viewer, live := a.Connect("viewer"), &walked{}
	if err := errors.Join(a.check(ctx), live.walk(ctx, viewer, client.Root, "/")); err != nil {
		return err
	}
	for path, contents := range live.contents {
		var number int
		if _, err := fmt.Sscanf(contents, "f%d", &number); err == nil && number > a.lastMade || contents == unreadable {
			return fmt.Errorf("%s is %q, and the backup ended at file %d", path, contents, a.lastMade)
		}
	}
	present := map[uint64]bool{}
	err := eachSnapshot(ctx, viewer, live, func(_ client.Node, snapshot client.Snapshot) error {
		present[snapshot.Sequence] = true
		return nil
	})
	for _, sequence := range a.safeSnapshots {
		if !present[sequence] {
			err = errors.Join(err, fmt.Errorf("snapshot %d was taken before the backup, and is gone", sequence))
		}
	}
	maps.DeleteFunc(a.shown, func(sequence uint64, _ map[string]string) bool { return !present[sequence] })
	return errors.Join(err, viewer.Close(ctx), a.fsckIsClean(ctx))
}

func (c *Cluster) fsckIsClean(ctx context.Context) error {
	report, err := admin.Fsck(ctx, c.Net.Node("operator"), Names(c.Metas), admin.FsckOptions{Patience: 2 * time.Minute})
	if err == nil && !report.Clean {
		err = fmt.Errorf("fsck found %q", report.Problems)
	}
	return err
}
