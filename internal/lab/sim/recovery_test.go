package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// backup is a copy of the disks of a crew of three, all taken at one moment.
type backup struct {
	cluster *Cluster
	crew    []*Server
	disks   []*simdisk.Disk
}

func (c *Cluster) backUp(crew int) *backup {
	b := &backup{cluster: c, crew: c.Metas[3*crew:][:3]}
	for _, server := range b.crew {
		b.disks = append(b.disks, server.Disk().Copy())
	}
	return b
}

// restore starts two of the crew on their old disks, and forces them to recover. The third
// then returns, empty.
func (b *backup) restore(ctx context.Context) error {
	for i, server := range b.crew {
		server.SwapDisk(b.disks[i].Copy())
	}
	b.crew[0].Start()
	b.crew[1].Start()
	err := Await(ctx, func(ctx context.Context) error {
		_, err := admin.ForceRecovery(ctx, b.cluster.Net.Node("operator"), b.crew[0].Name, true)
		return err
	})
	if err != nil {
		return err
	}
	err = Await(ctx, func(ctx context.Context) error {
		status, err := replica.Status.Call(ctx, b.cluster.Router.Node, b.crew[1].Name, &pb.Empty{})
		if status.GetRecovering() {
			return errors.New("the forced crew awaits " + status.Awaits)
		}
		return err
	})
	b.crew[2].SwapDisk(simdisk.New(DiskCapacity))
	b.crew[2].Start()
	return err
}

func (c *Cluster) status(ctx context.Context) (*admin.Report, error) {
	return admin.Status(ctx, c.Net.Node("operator"), admin.Target{Metas: Names(c.Metas)})
}

// awaitRecovery waits until a recovery is over that has not been accepted, and every store has joined its era.
func (c *Cluster) awaitRecovery(ctx context.Context) (recovery *admin.RecoveryReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	time.Sleep(10 * time.Second)
	err = Await(ctx, func(ctx context.Context) error {
		status, err := c.status(ctx)
		if err != nil {
			return err
		}
		if recovery = status.Recovery; recovery == nil || !recovery.Over || recovery.Accepted || status.Partial || status.Healthy {
			return fmt.Errorf("the recovery is %+v, and the problems are %q", recovery, status.Problems)
		}
		return nil
	})
	return recovery, err
}

// acceptRecovery also deletes the remains of snapshots, as status advises. They keep records that cannot be reached.
func (c *Cluster) acceptRecovery(ctx context.Context) error {
	if err := c.acceptAndKeepRemains(ctx); err != nil {
		return err
	}
	return c.deleteRemains(ctx)
}

// acceptAndKeepRemains leaves it to its caller to judge what is lost. Old disks name data that has since been deleted.
func (c *Cluster) acceptAndKeepRemains(ctx context.Context) error {
	_, err := admin.AcceptRecovery(ctx, c.Net.Node("operator"), Names(c.Metas), admin.AcceptOptions{MissingData: true})
	return err
}

// frames writes files whose contents are their own paths.
func frames(ctx context.Context, fs *client.FS, prefix string, count int) (err error) {
	for i := 0; i < count && err == nil; i++ {
		err = fs.WriteFile(ctx, fmt.Sprint(prefix, i), fmt.Append(nil, prefix, i))
	}
	return err
}

func holdsFrames(ctx context.Context, fs *client.FS, prefix string, count int) (err error) {
	for i := 0; i < count && err == nil; i++ {
		err = holds(ctx, fs, fmt.Sprint(prefix, i), fmt.Sprint(prefix, i))
	}
	return err
}

func TestForcedRecoveryUsesNoNameAgain(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		saved := c.backUp(0)
		used := map[uint64]bool{}
		// The same old disks are put back twice, so nothing that is left knows the second history.
		for _, history := range []string{"/first", "/other", "/third"} {
			render := c.Connect("render" + history)
			fs := render.FS()
			must(fs.Mkdir(ctx, history, 0o755))
			must(frames(ctx, fs, history+"/", 60))
			must(holdsFrames(ctx, c.Connect("viewer"+history).FS(), history+"/", 60))
			snapshot, err := render.CreateSnapshot(ctx, client.Root, "take", client.SnapshotOptions{})
			must(err)
			must(render.Clone(ctx, client.Place{Dir: client.Root, Name: history[1:]}, snapshot, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{}))
			names := []uint64{render.Session(), snapshot.Sequence}
			for _, path := range []string{history, history + "/0", "/clone", "/clone/0"} {
				attr, err := fs.Stat(ctx, path)
				must(err)
				names = append(names, attr.Node.Ino)
			}
			for _, name := range names {
				if used[name] {
					t.Errorf("%s uses %d again, among %v", history, name, names)
				}
				used[name] = true
			}
			must(saved.restore(ctx))
			time.Sleep(5 * time.Second)
		}
	})
}

func TestStoresDeleteNothingUntilTheRecoveryIsAccepted(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		must(frames(ctx, fs, "/old", 10))
		older := c.backUp(0)
		must(frames(ctx, fs, "/new", 10))
		newer := c.backUp(0)

		must(older.restore(ctx))
		_, err := c.awaitRecovery(ctx)
		must(err)
		must(fs.Unlink(ctx, "/old9"))
		c.Stores[0].Kill()
		c.Stores[0].Start()
		time.Sleep(90 * time.Second) // Every store reconciles meanwhile.

		// Better disks turn up.
		must(newer.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(err)
		viewer := c.Connect("viewer").FS()
		must(errors.Join(holdsFrames(ctx, viewer, "/old", 10), holdsFrames(ctx, viewer, "/new", 10)))
		must(fs.Unlink(ctx, "/new0"))
		must(c.acceptRecovery(ctx))
		must(Await(ctx, c.Tidy))
		if status, err := c.status(ctx); err != nil || !status.Healthy {
			t.Errorf("after the recovery was accepted: %v, %v", status.Problems, err)
		}
	})
}

func TestClientsThatOutliveARecoveryForgetWhatWasLost(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		writer, reader := c.Connect("writer").FS(), c.Connect("reader").FS()
		must(errors.Join(writer.WriteFile(ctx, "/behind", []byte("kept")), writer.WriteFile(ctx, "/level", []byte("kept"))))
		must(writer.Mkdir(ctx, "/.snap/keeps-the-data", 0o755))
		log, err := writer.Open(ctx, "/log", os.O_CREATE|os.O_WRONLY, 0o644)
		must(err)
		saved := c.backUp(0)
		for _, path := range []string{"/behind", "/level"} {
			must(writer.WriteFile(ctx, path, []byte("lost")))
			held, err := reader.Open(ctx, path, os.O_RDONLY, 0) // So that it stays in the cache.
			must(err)
			defer held.Close(ctx)
			must(holds(ctx, reader, path, "lost"))
		}
		lost, err := reader.Stat(ctx, "/level")
		must(err)
		_, err = log.WriteAt(ctx, []byte("confirmed"), 0)
		must(errors.Join(err, log.Sync(ctx)))

		// The reader hears of the recovery from a shard, before any heartbeat gets through.
		c.Net.Pause("reader")
		must(saved.restore(ctx))
		time.Sleep(5 * time.Second)
		must(c.Connect("newcomer").FS().WriteFile(ctx, "/level", []byte("anew")))
		c.Net.Resume("reader")
		must(errors.Join(holds(ctx, reader, "/behind", "kept"), holds(ctx, reader, "/level", "anew")))
		if now, err := reader.Stat(ctx, "/level"); err != nil || now.Generation == lost.Generation {
			t.Errorf("other bytes have generation %d again, so a kernel would keep its pages (%v)", now.Generation, err)
		}
		if _, err := log.WriteAt(ctx, []byte("after a gap"), 9); !errors.Is(err, syscall.EIO) {
			t.Errorf("a handle whose confirmed write was lost gave %v", err)
		}
		must(writer.WriteFile(ctx, "/behind", []byte("again")))
		must(holds(ctx, reader, "/behind", "again"))
	})
}

func TestRecoveryFindsDataThatMovedAfterTheBackup(t *testing.T) {
	directed(t, Options{Stores: 6}, func(ctx context.Context, c *Cluster, must func(error)) {
		drain := func(what pb.ArrangeStoresRequest_What, stores ...uint32) {
			status, err := wire.TimelineStatus.Ask(ctx, c.Router, realm.Timeline, &pb.Empty{})
			must(err)
			_, err = wire.ArrangeStores.Ask(ctx, c.Router, realm.Timeline, &pb.ArrangeStoresRequest{What: what, Stores: stores, MapPosition: status.Map.Position})
			must(err)
			must(Await(ctx, c.Tidy))
		}
		drain(pb.ArrangeStoresRequest_DRAIN, 4, 5, 6)
		must(frames(ctx, c.Connect("render").FS(), "/frame", 40))
		saved := c.backUp(0)
		drain(pb.ArrangeStoresRequest_UNDRAIN, 4, 5, 6)
		drain(pb.ArrangeStoresRequest_DRAIN, 1, 2, 3)

		must(saved.restore(ctx))
		_, err := c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx)))
		must(Await(ctx, c.Tidy))
		must(holdsFrames(ctx, c.Connect("viewer").FS(), "/frame", 40))
	})
}

// With six metas and two shards, crew 0 has the timeline and shard 2, and crew 1 has
// shard 1, which holds the top directory.
var twoCrews = Options{Metas: 6, Shards: 2}

func TestShardThatIsForcedBackPastForgottenEventsServesAgain(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		must(errors.Join(fs.Mkdir(ctx, "/far", 0o755), frames(ctx, fs, "/old", 5), fs.Mkdir(ctx, "/.snap/old", 0o755)))
		saved := c.backUp(1)
		must(errors.Join(fs.Mkdir(ctx, "/near", 0o755), fs.Mkdir(ctx, "/nameless", 0o755), fs.WriteFile(ctx, "/nameless/frame", []byte("found"))))
		must(errors.Join(fs.WriteFile(ctx, "/gone", nil), fs.Rename(ctx, "/gone", "/far/dangling", 0)))
		must(errors.Join(fs.Mkdir(ctx, "/.snap/incomplete", 0o755), fs.Mkdir(ctx, "/nameless/.snap/whole", 0o755)))
		for range 600 {
			must(errors.Join(fs.Mkdir(ctx, "/far/scratch", 0o755), fs.Rmdir(ctx, "/far/scratch")))
		}
		time.Sleep(time.Second)

		must(saved.restore(ctx))
		recovery, err := c.awaitRecovery(ctx)
		if must(err); recovery.RemovedNames != 1 || recovery.FoundInodes != 1 || recovery.DeletedSnapshots != 0 || recovery.Remains != 1 {
			t.Errorf("the recovery reports %+v", recovery)
		}
		top, err := fs.ReadDir(ctx, "/")
		must(err)
		closed := "/" + top[1].Name
		if attr, err := fs.Stat(ctx, closed); err != nil || attr.Mode&0o7777 != 0o700 || attr.UID != 0 {
			t.Errorf("what was found is in %+v, and not only root's to see (%v)", attr, err)
		}
		below, err := fs.ReadDir(ctx, closed)
		must(err)
		found := closed + "/" + below[0].Name
		if !strings.HasPrefix(found, "/lost+found.") || !strings.HasSuffix(found, ".nameless") {
			t.Fatalf("the top directory has %v", top)
		}
		must(errors.Join(holds(ctx, fs, found+"/frame", "found"), holds(ctx, fs, found+"/.snap/whole/frame", "found")))
		must(errors.Join(holds(ctx, fs, "/.snap/old/old4", "/old4"), fs.Rename(ctx, found, "/far/shot", 0), frames(ctx, fs, "/new", 5)))
		must(c.acceptRecovery(ctx))
		must(Await(ctx, c.Tidy))
	})
}

func TestShardsFollowATimelineThatIsForcedBack(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		must(errors.Join(fs.Mkdir(ctx, "/far", 0o755), fs.Mkdir(ctx, "/.snap/kept", 0o755), fs.Mkdir(ctx, "/.snap/deleted", 0o755)))
		saved := c.backUp(0)
		must(errors.Join(fs.Mkdir(ctx, "/near", 0o755), frames(ctx, fs, "/near/", 5), fs.Mkdir(ctx, "/lost", 0o755)))
		must(errors.Join(fs.Mkdir(ctx, "/.snap/forgotten", 0o755), fs.Rmdir(ctx, "/.snap/deleted")))

		must(saved.restore(ctx))
		_, err := c.awaitRecovery(ctx)
		must(err)
		if snapshots, err := fs.ReadDir(ctx, "/.snap"); err != nil || len(snapshots) != 2 ||
			!strings.Contains(snapshots[0].Name, "-remains-") || !strings.HasSuffix(snapshots[0].Name, ".forgotten") || snapshots[1].Name != "kept" {
			t.Errorf("the snapshots are %v (%v)", snapshots, err)
		}
		// The shard that was ahead keeps what only it knew, and the timeline has learnt of it.
		must(errors.Join(holdsFrames(ctx, fs, "/near/", 5), fs.Mkdir(ctx, "/near/.snap/forgotten", 0o755), fs.Mkdir(ctx, "/lost", 0o755)))
		must(errors.Join(fs.WriteFile(ctx, "/near/0", []byte("new")), holds(ctx, fs, "/near/.snap/forgotten/0", "/near/0")))
		must(errors.Join(fs.Rmdir(ctx, "/.snap/kept"), c.acceptRecovery(ctx)))
		must(Await(ctx, c.Tidy))

		// A shard that is added afterwards starts in the new era.
		_, _, err = admin.AddShard(ctx, c.Net.Node("operator"), Names(c.Metas))
		must(err)
		for _, dir := range []string{"/a", "/b", "/c"} {
			must(errors.Join(fs.Mkdir(ctx, dir, 0o755), frames(ctx, fs, dir+"/", 2)))
		}
		must(Await(ctx, c.Tidy))
	})
}

func TestR16RecoveryFinishesARollbackThatWasUnderWay(t *testing.T) {
	for crew := range 2 {
		// The rollback is held up after so many calls with edits, in each of its stages.
		for calls := range int32(4) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				render := c.Connect("render")
				fs := render.FS()
				must(errors.Join(fs.MkdirAll(ctx, "/shot/take", 0o755), frames(ctx, fs, "/shot/", 3), frames(ctx, fs, "/shot/take/", 3)))
				shot, err := fs.Resolve(ctx, "/shot")
				must(err)
				snapshot, err := render.CreateSnapshot(ctx, shot, "good", client.SnapshotOptions{})
				must(errors.Join(err, fs.RemoveAll(ctx, "/shot/take"), fs.WriteFile(ctx, "/shot/0", []byte("bad"))))

				var seen atomic.Int32
				c.Net.SetHook(func(call simnet.Call) simnet.Fate {
					return simnet.Fate{DropRequest: call.Request.Method == wire.Edits.ID && seen.Add(1) > calls}
				})
				limited, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				if _, err := render.Rollback(limited, client.Place{Dir: shot}, snapshot, client.RestoreOptions{}); err == nil {
					t.Fatalf("the rollback needed only %d calls", calls)
				}
				saved := c.backUp(crew)
				for _, server := range saved.crew {
					server.Kill()
				}
				c.Net.SetHook(nil)
				must(saved.restore(ctx))
				recovery, err := c.awaitRecovery(ctx)
				if must(err); recovery.RemovedNames+recovery.FoundInodes+recovery.DeletedSnapshots+recovery.Remains+recovery.StoppedRestores > 0 {
					t.Errorf("nothing was lost, yet the recovery reports %+v", recovery)
				}
				must(errors.Join(holdsFrames(ctx, fs, "/shot/", 3), holdsFrames(ctx, fs, "/shot/take/", 3), c.acceptRecovery(ctx)))
				must(Await(ctx, c.Tidy))
			})
		}
	}
}

func TestStatusSaysWhichShardARecoveryAwaits(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		for _, server := range c.Metas[3:] {
			server.Kill()
		}
		must(c.backUp(0).restore(ctx))
		time.Sleep(10 * time.Second)
		status, err := c.status(ctx)
		if must(err); !strings.Contains(fmt.Sprint(status.Problems), "awaits an answer from shard 1") || c.acceptRecovery(ctx) == nil {
			t.Errorf("the recovery should wait, and say for what: %q", status.Problems)
		}
		for _, server := range c.Metas[3:] {
			server.Start()
		}
		_, err = c.awaitRecovery(ctx)
		must(err)
	})
}

// A crew of one is never forced, since it has nobody to wait for.
func TestShardsNoticeATimelineThatWentBackUnforced(t *testing.T) {
	directed(t, Options{Metas: 2, Seats: 1, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		disk := c.Metas[0].Disk().Copy()
		must(errors.Join(fs.Mkdir(ctx, "/shot", 0o755), frames(ctx, fs, "/shot/", 5), fs.Mkdir(ctx, "/.snap/forgotten", 0o755)))
		c.Metas[0].SwapDisk(disk)
		c.Metas[0].Start()
		_, err := c.awaitRecovery(ctx)
		must(errors.Join(err, holdsFrames(ctx, fs, "/shot/", 5), c.acceptRecovery(ctx)))
		must(Await(ctx, c.Tidy))
	})
}

// Every group goes back together, and all three members agree, so only the stores can tell.
func TestStoresNoticeACrewThatWentBackUnforced(t *testing.T) {
	for _, afterARecovery := range []bool{false, true} {
		directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
			fs := c.Connect("render").FS()
			must(frames(ctx, fs, "/old", 5))
			saved := c.backUp(0)
			if afterARecovery {
				must(saved.restore(ctx))
				_, err := c.awaitRecovery(ctx)
				must(errors.Join(err, c.acceptRecovery(ctx)))
			}
			must(errors.Join(fs.Mkdir(ctx, "/shot", 0o755), frames(ctx, fs, "/shot/", 5)))
			time.Sleep(5 * time.Second)
			for i, server := range saved.crew {
				server.SwapDisk(saved.disks[i])
			}
			for _, server := range c.Servers() {
				if afterARecovery { // Its era is on a store's disk, and its position only in memory.
					server.Kill()
				}
				server.Start()
			}
			_, err := c.awaitRecovery(ctx)
			must(errors.Join(err, holdsFrames(ctx, fs, "/old", 5), frames(ctx, fs, "/new", 5), c.acceptRecovery(ctx)))
			must(Await(ctx, c.Tidy))
		})
	}
}
