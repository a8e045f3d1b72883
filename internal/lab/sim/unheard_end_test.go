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
	"github.com/realmfs/realmfs/internal/wire/pb"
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
	for heard := range int32(3) {
		t.Run(fmt.Sprint("heard=", heard), func(t *testing.T) { missTheRecoverysEnd(t, true, heard) })
	}
}

// tearARollback returns a shot that has been rolled back, and disks of its take's crew from the middle of that.
func tearARollback(ctx context.Context, c *Cluster, must func(error), render *client.Client) (shot *spreadShot, crew int, torn *backup) {
	shot, err := newSpreadShot(ctx, render, "/shot")
	must(err)
	take, err := render.FS().Resolve(ctx, "/shot/take")
	must(err)
	crew = int(realm.Ino(take.Ino).Shard()) % 3
	return shot, crew, backUpMidway(c, must, crew, func() error { return shot.rollBack(ctx, client.RestoreOptions{}) })
}

// backUpMidway copies a crew's disks while a rollback is switching, and some of their edits are still to come.
func backUpMidway(c *Cluster, must func(error), crew int, rollBack func() error) *backup {
	var edits atomic.Int32
	c.Net.SetHook(func(call simnet.Call) simnet.Fate {
		theirs := call.Request.Method == wire.Edits.ID && slices.Contains(Names(c.Metas[3*crew:][:3]), call.To)
		return simnet.Fate{DropRequest: theirs && edits.Add(1) > 1} // The first makes the copies.
	})
	done := make(chan error, 1)
	go func() { done <- rollBack() }()
	time.Sleep(3 * time.Second)
	torn := c.backUp(crew)
	c.Net.SetHook(nil)
	must(<-done)
	return torn
}

// deafen lets a crew ask for the timeline's events only so many more times, once a call of some method has been made.
func deafen(c *Cluster, crew []*Server, after uint16, heard int32) {
	var begun atomic.Bool
	var follows atomic.Int32
	c.Net.SetHook(func(call simnet.Call) simnet.Fate {
		begun.CompareAndSwap(false, call.Request.Method == after)
		deaf := begun.Load() && call.Request.Method == wire.Follow.ID && slices.Contains(Names(crew), call.From)
		return simnet.Fate{DropRequest: deaf && follows.Add(1) > heard}
	})
}

// The crew's disks are copied at each step of the repeat in turn. It goes back to them after the recovery has ended.
func TestACrewThatGoesBackIntoARepeatKeepsLaterSavesIfItHasAllOfIt(t *testing.T) {
	for heard := range int32(3) {
		t.Run(fmt.Sprint("heard=", heard), func(t *testing.T) {
			onThreeCrews(t, 2, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
				shot, crew, torn := tearARollback(ctx, c, must, render)
				deafen(c, torn.crew, wire.Edits.ID, heard)
				must(torn.restore(ctx))
				time.Sleep(10 * time.Second)
				old := c.backUp(crew)
				// Another shard hears of the repeat's end only once every edit is made.
				other := realm.Ino(shot.dir.Ino).Shard()
				standing, err := wire.Standing.Ask(ctx, c.Router, other, &pb.StandingRequest{Header: &pb.Header{Shard: uint32(other)}, TracesFrom: 2})
				must(err)
				hasAll := len(standing.Traces) == 1 && standing.Traces[0].Ended != 0
				t.Log("has all:", hasAll)
				c.Net.SetHook(nil)
				_, err = c.awaitRecovery(ctx)
				must(errors.Join(err, c.Connect("painter").FS().WriteFile(ctx, "/shot/later", []byte("later")), old.restore(ctx)))
				_, err = c.awaitRecovery(ctx)
				viewer := c.Connect("viewer").FS()
				if must(errors.Join(err, shot.isGood(ctx, viewer))); hasAll {
					must(holds(ctx, viewer, "/shot/later", "later"))
				}
			})
		})
	}
}

// The rollback cannot be repeated, so the shot is renamed. If the recovery ends though a crew has stopped
// hearing of it, somebody gives the shot its name back. That crew then recovers on its latest disks.
func TestACrewThatMissedARecoverysEndHasNothingSetAsideAgain(t *testing.T) {
	for heard := range int32(6) {
		t.Run(fmt.Sprint("heard=", heard), func(t *testing.T) {
			onThreeCrews(t, 2, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
				shot, crew, torn := tearARollback(ctx, c, must, render)
				must(render.FS().Rmdir(ctx, "/shot/.snap/"+shot.good.Name))
				deafen(c, torn.crew, wire.Survey.ID, heard)
				must(torn.restore(ctx))
				time.Sleep(10 * time.Second)
				limited, cancel := context.WithTimeout(ctx, 30*time.Second)
				defer cancel()
				renamed := false
				if status, err := c.status(limited); err == nil && status.Recovery != nil && status.Recovery.Over {
					// This takes effect, but its answer may wait for the deaf crew.
					_ = c.Connect("painter").FS().Rename(limited, fmt.Sprint("/shot.half-done-", status.Recovery.Era), "/shot", 0)
					looking, cancel := context.WithTimeout(ctx, 10*time.Second)
					defer cancel()
					_, err = c.Connect("editor").FS().Stat(looking, "/shot")
					renamed = err == nil
				}
				t.Log("renamed:", renamed)

				latest := c.backUp(crew)
				for _, server := range latest.crew {
					server.Stop()
				}
				c.Net.SetHook(nil)
				must(latest.restore(ctx))
				_, err := c.awaitRecovery(ctx)
				must(err)
				if _, err := c.Connect("viewer").FS().Stat(ctx, "/shot"); (err == nil) != renamed {
					t.Errorf("the shot's name was given back: %v, and now it gives %v", renamed, err)
				}
			})
		})
	}
}

// The timeline's crew and the deaf one both go back to just before the recovery's end. No group
// then knows that the deaf crew had all of its work, so the rollback may be repeated once more.
func TestASaveSurvivesATimelineThatGoesBackToBeforeARecoverysEnd(t *testing.T) {
	onThreeCrews(t, 2, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
		shot, crew, torn := tearARollback(ctx, c, must, render)
		deafen(c, torn.crew, wire.Edits.ID, 0)
		must(torn.restore(ctx))
		time.Sleep(10 * time.Second)
		timeline, deaf := c.backUp(0), c.backUp(crew)
		c.Net.SetHook(nil)
		_, err := c.awaitRecovery(ctx)
		must(errors.Join(err, c.Connect("painter").FS().WriteFile(ctx, "/shot/later", []byte("later"))))
		for _, server := range slices.Concat(timeline.crew, deaf.crew) {
			server.Stop()
		}
		must(errors.Join(timeline.restore(ctx), deaf.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		viewer := c.Connect("viewer").FS()
		must(errors.Join(err, shot.isGood(ctx, viewer)))
		kept := holds(ctx, viewer, "/shot/later", "later") == nil
		for _, job := range recovery.Stopped {
			kept = kept || holds(ctx, viewer, "/shot/.snap/"+job.Undo+"/later", "later") == nil
		}
		if !kept {
			t.Errorf("the save is neither in the shot nor in a snapshot that the recovery names: %+v", recovery.Stopped)
		}
	})
}
