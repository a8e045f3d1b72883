package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// The same old disks are put back again and again, and the stores restart each time.
func TestCopiesAreNumberedAboveThoseOfEveryLostEra(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		must(render.FS().WriteFile(ctx, "/frame", nil))
		snapshot, err := render.CreateSnapshot(ctx, client.Root, "take", client.SnapshotOptions{})
		must(err)
		saved := c.backUp(0)
		var highest uint64
		for era := range 6 {
			supervisor := c.Connect(fmt.Sprint("supervisor", era))
			from, to := client.Place{Dir: client.Root, Name: "frame"}, client.Place{Dir: client.Root, Name: "clone"}
			must(supervisor.Clone(ctx, from, snapshot, to, client.RestoreOptions{}))
			clone, err := supervisor.FS().Stat(ctx, "/clone")
			must(err)
			if clone.Node.Ino <= highest {
				t.Fatalf("in era %d a copy is inode %d, and an earlier one was %d", era, clone.Node.Ino, highest)
			}
			highest = clone.Node.Ino
			for _, server := range slices.Concat(c.Stores, c.Metas) {
				server.Kill()
			}
			must(saved.restore(ctx))
			time.Sleep(5 * time.Second)
			for _, store := range c.Stores {
				store.Start()
			}
		}
	})
}

// rollbackScene has a shot on both shards, which differs from its snapshot on both.
type rollbackScene struct {
	*Cluster
	render   *client.Client
	shot     client.Node
	snapshot client.Snapshot
}

func newRollbackScene(ctx context.Context, c *Cluster, must func(error)) (s rollbackScene) {
	s = rollbackScene{Cluster: c, render: c.Connect("render")}
	fs := s.render.FS()
	must(errors.Join(fs.MkdirAll(ctx, "/shot/take", 0o755), frames(ctx, fs, "/shot/", 3), frames(ctx, fs, "/shot/take/", 3)))
	var err error
	s.shot, err = fs.Resolve(ctx, "/shot")
	must(err)
	s.snapshot, err = s.render.CreateSnapshot(ctx, s.shot, "good", client.SnapshotOptions{})
	must(errors.Join(err, fs.WriteFile(ctx, "/shot/take/0", []byte("bad")), fs.WriteFile(ctx, "/shot/0", []byte("bad"))))
	return s
}

func (s rollbackScene) rollBack(ctx context.Context) error {
	_, err := s.render.Rollback(ctx, client.Place{Dir: s.shot}, s.snapshot, client.RestoreOptions{})
	return err
}

// repeatAsAdvised checks that status names the rollback, and that repeating it makes the shot whole.
func (s rollbackScene) repeatAsAdvised(ctx context.Context) error {
	recovery, err := s.awaitRecovery(ctx)
	if err != nil {
		return err
	}
	status, err := s.status(ctx)
	if err != nil || recovery.StoppedRestores != 1 || !strings.Contains(strings.Join(status.Problems, "\n"), `rollback of "/shot"`) {
		return errors.Join(err, fmt.Errorf("the recovery reports %+v, and status says %q", recovery, status.Problems))
	}
	fs := s.render.FS()
	if aside := recovery.Stopped[0].SetAside; aside != "" {
		if err := fs.Rename(ctx, "/"+aside, "/shot", 0); err != nil {
			return err
		}
	}
	if err := errors.Join(s.rollBack(ctx), holdsFrames(ctx, fs, "/shot/", 3), holdsFrames(ctx, fs, "/shot/take/", 3), s.acceptRecovery(ctx)); err != nil {
		return err
	}
	return Await(ctx, s.Tidy)
}

func TestRecoveryNamesARollbackThatOnlySomeCrewsRemember(t *testing.T) {
	for crew := range 2 {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			s := newRollbackScene(ctx, c, must)
			saved := c.backUp(crew)
			must(s.rollBack(ctx))
			must(saved.restore(ctx))
			must(s.repeatAsAdvised(ctx))
		})
	}
}

func TestRecoveryStopsAndNamesARollbackThatCannotBeFinished(t *testing.T) {
	for calls := range int32(4) {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			s := newRollbackScene(ctx, c, must)
			var seen atomic.Int32
			c.Net.SetHook(func(call simnet.Call) simnet.Fate {
				return simnet.Fate{DropRequest: call.Request.Method == wire.Edits.ID && seen.Add(1) > calls}
			})
			limited, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if s.rollBack(limited) == nil {
				t.Fatalf("the rollback needed only %d calls", calls)
			}
			saved := c.backUp(0)
			for _, server := range saved.crew {
				server.Kill()
			}
			c.Net.SetHook(func(call simnet.Call) simnet.Fate {
				if call.Request.Method == wire.Edits.ID {
					return simnet.Fate{Message: []byte{0xff}} // The shard refuses it, however often it comes.
				}
				return simnet.Fate{}
			})
			must(saved.restore(ctx))
			time.Sleep(10 * time.Second)
			c.Net.SetHook(nil)
			must(s.repeatAsAdvised(ctx))
		})
	}
}

// One store misses an era. It is the first to join the next, which begins from the same disks.
func TestNoCopyIsMadeInAnEraBeforeMostStoresHaveJoinedIt(t *testing.T) {
	directed(t, Options{Stores: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		must(render.FS().WriteFile(ctx, "/frame", nil))
		snapshot, err := render.CreateSnapshot(ctx, client.Root, "take", client.SnapshotOptions{})
		must(err)
		clone := func(ctx context.Context, by string) (uint64, error) {
			supervisor := c.Connect(by)
			from, to := client.Place{Dir: client.Root, Name: "frame"}, client.Place{Dir: client.Root, Name: by}
			if err := supervisor.Clone(ctx, from, snapshot, to, client.RestoreOptions{}); err != nil {
				return 0, err
			}
			node, err := supervisor.FS().Resolve(ctx, "/"+by)
			return node.Ino, err
		}
		saved := c.backUp(0)
		c.Stores[0].Kill()
		must(saved.restore(ctx))
		lost, err := clone(ctx, "first")
		must(err)
		for _, server := range slices.Concat(c.Stores[1:], c.Metas) {
			server.Kill()
		}
		must(saved.restore(ctx))
		c.Stores[0].Start()
		limited, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if early, err := clone(limited, "second"); err == nil {
			t.Errorf("a copy is inode %d, though no store that has joined knows of inode %d", early, lost)
		}
		c.Stores[1].Start()
		if ino, err := clone(ctx, "third"); err != nil || ino <= lost {
			t.Errorf("a copy is inode %d (%v), and an earlier one was %d", ino, err, lost)
		}
	})
}
