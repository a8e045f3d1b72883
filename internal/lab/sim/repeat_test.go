package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// spreadShot is a directory with a part on each of two crews, and a snapshot in which its frames are "good".
type spreadShot struct {
	render *client.Client
	path   string
	dir    client.Node
	good   client.Snapshot
}

// newSpreadShot leaves the frames "bad".
func newSpreadShot(ctx context.Context, render *client.Client, path string) (*spreadShot, error) {
	s := &spreadShot{render: render, path: path}
	err := errors.Join(render.FS().MkdirAll(ctx, path+"/take", 0o755), s.write(ctx, "frame", "good"))
	if err == nil {
		s.dir, err = render.FS().Resolve(ctx, path)
	}
	if err == nil {
		s.good, err = render.CreateSnapshot(ctx, s.dir, "good", client.SnapshotOptions{})
	}
	return s, errors.Join(err, s.write(ctx, "frame", "bad"))
}

func (s *spreadShot) write(ctx context.Context, name, text string) error {
	fs := s.render.FS()
	return errors.Join(fs.WriteFile(ctx, s.path+"/"+name, []byte(text)), fs.WriteFile(ctx, s.path+"/take/"+name, []byte(text)))
}

func (s *spreadShot) rollBack(ctx context.Context, options client.RestoreOptions) error {
	_, err := s.render.Rollback(ctx, client.Place{Dir: s.dir}, s.good, options)
	return err
}

func (s *spreadShot) isGood(ctx context.Context, fs *client.FS) error {
	return errors.Join(holds(ctx, fs, s.path+"/frame", "good"), holds(ctx, fs, s.path+"/take/frame", "good"))
}

// onEitherCrew plays a scene once for each of two crews.
func onEitherCrew(t *testing.T, play func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int)) {
	for crew := range 2 {
		t.Run(fmt.Sprint("crew=", crew), func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) { play(t, ctx, c, must, crew) })
		})
	}
}

// No mount is left to tell a shard of the timeline's own crew that it has gone back too.
func TestARollbackIsRepeatedThoughNobodyForcedTheCrew(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(crew)
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		c.Net.Isolate("render")
		old.startAll()
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, shot.isGood(ctx, c.Connect("viewer").FS())))
	})
}

func TestARollbackIsRepeatedByEachRecoveryThatTearsIt(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(crew)
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		for i := range 2 {
			must(old.restore(ctx))
			_, err = c.awaitRecovery(ctx)
			must(errors.Join(err, shot.isGood(ctx, c.Connect(fmt.Sprint("viewer", i)).FS())))
		}

		// One that leaves it whole leaves it alone.
		shot.render = c.Connect("painter")
		must(shot.write(ctx, "frame", "later"))
		must(c.backUp(crew).restore(ctx))
		recovery, err := c.awaitRecovery(ctx)
		must(err)
		fs := c.Connect("viewer").FS()
		must(errors.Join(holds(ctx, fs, "/shot/frame", "later"), holds(ctx, fs, "/shot/take/frame", "later")))
		if len(recovery.Stopped) > 0 {
			must(fmt.Errorf("it has found %+v half done", recovery.Stopped))
		}
	})
}

// The first recovery moves later saves into a snapshot, of which the right disks know nothing.
func TestOldDisksByMistakeCostNoSaveThatFollowedARollback(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(crew)
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		fs := shot.render.FS()
		must(errors.Join(fs.WriteFile(ctx, "/shot/one", []byte("one")), fs.WriteFile(ctx, "/shot/take/other", []byte("other"))))
		right := c.backUp(crew)
		must(old.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(err)
		right.startAll()
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx)))
		must(Await(ctx, c.Tidy))

		viewer := c.Connect("viewer").FS()
		for _, name := range []string{"one", "other"} {
			if !hasBelow(ctx, viewer, "/shot", name) && !hasBelow(ctx, viewer, "/shot/.snap", name) {
				t.Errorf("the file %q is neither in the shot nor in any snapshot of it", name)
			}
		}
	})
}

func TestSeveralRepeatsOutlastTheTimelinesLeaders(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		render := c.Connect("render")
		var shots []*spreadShot
		for i := range 3 {
			shot, err := newSpreadShot(ctx, render, fmt.Sprint("/shot", i))
			must(err)
			shots = append(shots, shot)
		}
		old := c.backUp(crew)
		for _, shot := range shots {
			must(shot.rollBack(ctx, client.RestoreOptions{}))
		}

		// The second call with edits is lost, and the fifth. Their senders die.
		senders := make(chan string, 2)
		var edits atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method != wire.Edits.ID || !slices.Contains([]int32{2, 5}, edits.Add(1)) {
				return simnet.Fate{}
			}
			senders <- call.From
			return simnet.Fate{DropRequest: true}
		})
		must(old.restore(ctx))
		for range 2 {
			select {
			case sender := <-senders:
				leader := c.Metas[slices.Index(Names(c.Metas), sender)]
				leader.Kill()
				leader.Start()
			case <-ctx.Done():
				must(ctx.Err())
			}
		}
		_, err := c.awaitRecovery(ctx)
		must(err)
		for _, shot := range shots {
			must(shot.isGood(ctx, c.Connect("viewer"+shot.path).FS()))
		}
		must(c.acceptRecovery(ctx))
		must(Await(ctx, c.Tidy))
	})
}

func TestARepeatThatAnotherLossCutsShortIsMadeAgain(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(1)
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		c.dropCalls(wire.ChangedInodes.ID, wire.ChangedEntries.ID) // The repeat begins, and gets no further.
		must(old.restore(ctx))
		time.Sleep(10 * time.Second)
		old.startAll()
		time.Sleep(10 * time.Second)
		c.Net.SetHook(nil)
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, shot.isGood(ctx, c.Connect("viewer").FS()), c.acceptRecovery(ctx)))
		must(Await(ctx, c.Tidy))
	})
}

// Its data has been released, so it would return with files that nobody can read.
func TestARecoverysSnapshotThatWasDeletedOnPurposeStaysDeleted(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(1)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), shot.write(ctx, "frame", "later"), old.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx)))

		old = c.backUp(crew)
		fs := c.Connect("operator's mount").FS()
		must(fs.Rmdir(ctx, "/shot/.snap/"+recovery.Stopped[0].Undo))
		for range 600 { // The timeline forgets the event.
			must(errors.Join(fs.Mkdir(ctx, "/scratch", 0o755), fs.Rmdir(ctx, "/scratch")))
		}
		must(Await(ctx, c.Tidy))
		must(old.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx)))

		viewer := c.Connect("viewer").FS()
		snapshots, err := viewer.ReadDir(ctx, "/shot/.snap")
		must(err)
		for _, snapshot := range snapshots {
			if snapshot.Name != "good" {
				at := "/shot/.snap/" + snapshot.Name
				t.Errorf("%s is there, and its frames give %v and %v", at, holds(ctx, viewer, at+"/frame", "later"), holds(ctx, viewer, at+"/take/frame", "later"))
			}
		}
		must(Await(ctx, c.Tidy))
	})
}

// The shard that lost the rollback never gets its trace back, which is no sign of a second tear.
func TestARollbackThatWasRepeatedIsLeftAloneWhenAnotherCrewGoesBack(t *testing.T) {
	directed(t, Options{Metas: 9, Shards: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		take, err := shot.render.FS().Resolve(ctx, "/shot/take")
		must(err)
		upper, lower := int(realm.Ino(shot.dir.Ino).Shard())%3, int(realm.Ino(take.Ino).Shard())%3 // Their crews.
		torn, bystander := c.backUp(lower), c.backUp(3-upper-lower)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), torn.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx)))

		shot.render = c.Connect("painter")
		must(errors.Join(shot.write(ctx, "frame", "later"), bystander.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		fs := c.Connect("viewer").FS()
		must(errors.Join(err, holds(ctx, fs, "/shot/frame", "later"), holds(ctx, fs, "/shot/take/frame", "later")))
	})
}
