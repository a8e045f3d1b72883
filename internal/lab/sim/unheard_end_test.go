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
	"github.com/realmfs/realmfs/internal/lab/known"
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

// missTheRecoverysEnd puts the crew of /shot/take back to before a rollback, or into the middle of it. That
// crew hears of the repeat, and then only so many more times from the timeline. If the recovery ends all the
// same, a file is saved on another crew. The deaf crew is then forced to recover again, on its latest disks.
func missTheRecoverysEnd(t *testing.T, midway bool, heard int32) {
	directed(t, Options{Metas: 9, Shards: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		if midway { // These move the take off the timeline's crew.
			must(errors.Join(render.FS().Mkdir(ctx, "/a", 0o755), render.FS().Mkdir(ctx, "/b", 0o755)))
		}
		shot, err := newSpreadShot(ctx, render, "/shot")
		must(err)
		take, err := render.FS().Resolve(ctx, "/shot/take")
		must(err)
		crew := int(realm.Ino(take.Ino).Shard()) % 3
		old, done := c.backUp(crew), make(chan error, 1)
		var edits, follows atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Edits.ID && slices.Contains(Names(old.crew), call.To) && edits.Add(1) > 1}
		})
		go func() { done <- shot.rollBack(ctx, client.RestoreOptions{}) }()
		if time.Sleep(3 * time.Second); midway {
			old = c.backUp(crew)
		}
		c.Net.SetHook(nil)
		must(<-done)

		var repeating atomic.Bool
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			repeating.CompareAndSwap(false, call.Request.Method == wire.Edits.ID)
			deaf := repeating.Load() && call.Request.Method == wire.Follow.ID && slices.Contains(Names(old.crew), call.From)
			return simnet.Fate{DropRequest: deaf && follows.Add(1) > heard}
		})
		must(old.restore(ctx))
		time.Sleep(10 * time.Second)
		limited, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		status, err := c.status(limited)
		saved := err == nil && status.Recovery != nil && status.Recovery.Over &&
			c.Connect("painter").FS().WriteFile(limited, "/shot/later", []byte("later")) == nil
		t.Log("saved:", saved)

		latest := c.backUp(crew)
		for _, server := range latest.crew {
			server.Stop()
		}
		c.Net.SetHook(nil)
		must(latest.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		viewer := c.Connect("viewer").FS()
		must(errors.Join(err, shot.isGood(ctx, viewer)))
		if saved {
			must(holds(ctx, viewer, "/shot/later", "later"))
		}
	})
}

func TestARecoveryOnTheLatestDisksKeepsSavesThatFollowedARepeat(t *testing.T) {
	for heard := range int32(3) {
		t.Run(fmt.Sprint("heard=", heard), func(t *testing.T) { missTheRecoverysEnd(t, false, heard) })
	}
}

func TestACrewThatMissedARecoverysEndDoesNotBringBackTheTornRollback(t *testing.T) {
	known.RacyBug(t, "recovery-end-unheard-repeats-a-rollback", func(t *testing.T) { missTheRecoverysEnd(t, true, 1) })
}
