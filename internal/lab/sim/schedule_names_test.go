package sim_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// A render node takes the names that a schedule will want. The schedule must take its snapshots all the same.
func TestScheduleCannotBeStoppedByARenderNode(t *testing.T) {
	t.Run("control", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { squat(t, "mine") }) })
	t.Run("names taken", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { squat(t, "auto") }) })
}

func squat(t *testing.T, prefix string) {
	const every, night = time.Minute, 5 * time.Minute
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	setup := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c := sim.Start(t, sim.Options{Stores: 3, Shards: 1})
	c.Net.SetHolder("boss", credential.Holder{Name: "boss", Serial: 1, Role: credential.Supervisor})
	c.Net.SetHolder("node", credential.Holder{Name: "node", Serial: 2, Role: credential.Render})
	boss, node := c.Connect("boss"), c.Connect("node")
	setup(boss.FS().Mkdir(ctx, "shot", 0o777))
	shot, err := boss.FS().Resolve(ctx, "shot")
	setup(err)
	_, err = boss.AddSchedule(ctx, shot, client.Schedule{Name: "auto", Every: every, Last: 12})
	setup(err)
	time.Sleep(time.Second)

	for at, end := time.Now(), time.Now().Add(night+every); at.Before(end); at = at.Add(time.Second) {
		// A refusal is fine.
		_, _ = node.CreateSnapshot(ctx, shot, prefix+at.UTC().Format("-2006-01-02-150405"), client.SnapshotOptions{})
	}
	setup(boss.FS().WriteFile(ctx, "shot/frame", []byte("a night's work")))
	time.Sleep(night)

	all, err := boss.Snapshots(ctx, shot)
	setup(err)
	saved := 0
	for _, snapshot := range all {
		if _, err := boss.FS().ReadFile(ctx, "shot/.snap/"+snapshot.Name+"/frame"); err == nil && snapshot.Scheduled {
			saved++
		}
	}
	t.Logf("after %v, %d of %d snapshots are the schedule's and have the frame; the cluster's health: %v", night, saved, len(all), c.Healthy(ctx))
	if saved < 3 {
		t.Errorf("a schedule that is due every %v has saved the frame %d times in %v", every, saved, night)
	}
}
