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

// The second crew stops hearing of the timeline's events, at each step of a rollback in turn.
// If the shot can be saved to meanwhile, that crew is then forced to recover, on its latest disks.
func TestARecoveryOnTheLatestDisksKeepsSavesThatFollowedARollback(t *testing.T) {
	for heard := range int32(8) {
		t.Run(fmt.Sprint("heard=", heard), func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
				must(err)
				painter := c.Connect("painter").FS()
				time.Sleep(time.Second)
				var calls atomic.Int32
				c.Net.SetHook(func(call simnet.Call) simnet.Fate {
					follows := call.Request.Method == wire.Follow.ID && slices.Contains(Names(c.Metas[3:]), call.From)
					return simnet.Fate{DropRequest: follows && calls.Add(1) > heard}
				})
				limited, cancel := context.WithTimeout(ctx, 10*time.Second)
				defer cancel()
				go func() { _ = shot.rollBack(limited, client.RestoreOptions{}) }() // It may never hear.
				time.Sleep(3 * time.Second)
				var saved []string
				for _, name := range []string{"/shot/later", "/shot/take/later"} {
					if painter.WriteFile(limited, name, []byte("later")) == nil {
						saved = append(saved, name)
					}
				}
				t.Log("saved:", saved)
				latest := c.backUp(1)
				for _, server := range latest.crew {
					server.Stop()
				}
				c.Net.SetHook(nil)
				must(latest.restore(ctx))
				_, err = c.awaitRecovery(ctx)
				for _, name := range saved {
					err = errors.Join(err, holds(ctx, c.Connect("viewer"+name).FS(), name, "later"))
				}
				must(err)
			})
		})
	}
}

// The second crew's disks are copied when the rollback is switching, and some of its edits are still to come.
// That crew later hears the same end as one that has them all.
func TestARecoveryRepeatsARollbackOfWhichACrewLacksTheLastEdits(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		var calls atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			edits := call.Request.Method == wire.Edits.ID && slices.Contains(Names(c.Metas[3:]), call.To)
			return simnet.Fate{DropRequest: edits && calls.Add(1) > 1} // The first makes the copy.
		})
		done := make(chan error, 1)
		go func() { done <- shot.rollBack(ctx, client.RestoreOptions{}) }()
		time.Sleep(3 * time.Second)
		old := c.backUp(1)
		c.Net.SetHook(nil)
		must(errors.Join(<-done, old.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, shot.isGood(ctx, c.Connect("viewer").FS())))
	})
}

// The rollback has nothing to do on one crew, whose old disks bring back a file that the snapshot lacks.
func TestACrewThatHadNoEditsCanStillLoseItsPartOfARollback(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		fs, idle, busy := shot.render.FS(), "/shot", "/shot/take"
		if int(realm.Ino(shot.dir.Ino).Shard())%2 != crew {
			idle, busy = busy, idle
		}
		must(fs.WriteFile(ctx, idle+"/stray", nil))
		old := c.backUp(crew)
		must(fs.RemoveAll(ctx, idle+"/stray"))
		shot.good, err = shot.render.CreateSnapshot(ctx, shot.dir, "again", client.SnapshotOptions{})
		must(errors.Join(err, fs.WriteFile(ctx, busy+"/frame", []byte("worse"))))
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), old.restore(ctx)))
		expectSetAside(ctx, c, must, "/shot")
	})
}
