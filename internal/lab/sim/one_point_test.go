package sim

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A render manager starts the second task once the first has saved. The second's crew has not heard of the snapshot yet.
func TestASnapshotHasNoResultWithoutTheFrameThatWasConfirmedBeforeIt(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("supervisor"), "/shot")
		must(err)
		first, second := c.Connect("first").FS(), c.Connect("second")
		frame, result := shot.dirOnCrew(0)+"/first", shot.dirOnCrew(1)+"/second"
		dir, err := second.FS().Resolve(ctx, shot.dirOnCrew(1))
		must(err)
		for _, near := range Names(c.Metas[:3]) {
			for _, far := range append(Names(c.Metas[3:]), "second") {
				c.Net.Cut(near, far)
			}
		}
		taken := make(chan error, 1)
		go func() {
			_, err := shot.render.CreateSnapshot(ctx, client.Root, "hourly", client.SnapshotOptions{})
			taken <- err
		}()
		time.Sleep(time.Second)
		limited, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if first.WriteFile(limited, frame, nil) == nil {
			_ = second.Rename(limited, client.Place{Dir: dir, Name: "frame"}, client.Place{Dir: dir, Name: "second"}, 0) // It may have to wait.
		}
		c.Net.Heal()
		must(<-taken)
		_, ofFrame := first.Stat(ctx, "/.snap/hourly"+frame)
		if _, ofResult := first.Stat(ctx, "/.snap/hourly"+result); ofResult == nil && ofFrame != nil {
			must(errors.Join(errors.New("the snapshot has only the later of two confirmed changes"), ofFrame))
		}
	})
}

func (c *Cluster) isOfSecondCrew(node string) bool { return slices.Contains(Names(c.Metas[3:]), node) }

// deafenSecondCrew lets it hear of no event for a long poll. Nor can the task bring it the position from a heartbeat.
func (c *Cluster) deafenSecondCrew() {
	late := make(chan struct{})
	time.AfterFunc(wire.LongPoll, func() { close(late) })
	c.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		if method := call.Request.Method; method == wire.Follow.ID && c.isOfSecondCrew(call.From) || method == wire.Heartbeat.ID && call.From == "task" {
			fate.HoldReply = late
		}
		return fate
	})
	c.Connect("bystander") // Its session ends the polls that began before the hook.
	time.Sleep(10 * time.Millisecond)
}

// A commit that the shard took before it had the snapshot would be in that.
func TestAShardThatLacksASnapshotTakesNoCommit(t *testing.T) {
	takers := map[string]func(context.Context, *Cluster, *client.Client) error{
		"snapshot": func(ctx context.Context, _ *Cluster, boss *client.Client) error {
			return boss.FS().Mkdir(ctx, "/.snap/hourly", 0o755)
		},
		"pin": func(ctx context.Context, _ *Cluster, boss *client.Client) error {
			_, _, err := boss.Pin(ctx, client.Root)
			return err
		},
		"schedule": func(ctx context.Context, _ *Cluster, boss *client.Client) error {
			_, err := boss.AddSchedule(ctx, client.Root, client.Schedule{Every: time.Hour, Last: 1})
			return err
		},
		"backup": func(ctx context.Context, c *Cluster, _ *client.Client) error {
			begin := &pb.BackupRequest_Begin_{Begin: &pb.BackupRequest_Begin{Nonce: 1}}
			_, err := wire.ChangeBackups.Ask(ctx, c.Router, realm.Timeline, &pb.BackupRequest{What: begin})
			return err
		},
	}
	for kind, take := range takers {
		t.Run(kind, func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				shot, err := newSpreadShot(ctx, c.Connect("supervisor"), "/shot")
				must(err)
				task := c.Connect("task")
				dir, err := task.FS().Resolve(ctx, shot.dirOnCrew(1))
				must(err)
				c.deafenSecondCrew()
				before := c.timelinePosition(ctx, must)
				taken := make(chan error, 1)
				go func() { taken <- take(ctx, c, shot.render) }()
				time.Sleep(300 * time.Millisecond)
				position := c.timelinePosition(ctx, must)
				if position == before {
					must(errors.New("nothing has entered the timeline"))
				}
				if kind == "schedule" { // Nobody repeats this request, so the next leader is told nothing.
					c.Metas[slices.Index(Names(c.Metas), c.shardLeader(ctx, dir, must))].Kill()
				}
				must(errors.Join(c.changesOnlyFrom(ctx, position, task, dir), <-taken))
			})
		})
	}
}

func (c *Cluster) timelinePosition(ctx context.Context, must func(error)) uint64 {
	status, err := wire.TimelineStatus.Ask(ctx, c.Router, realm.Timeline, &pb.Empty{})
	must(err)
	return status.Position
}

func (c *Cluster) statusOfShard(ctx context.Context, dir client.Node) (*pb.ShardStatus, error) {
	shard := realm.Ino(dir.Ino).Shard()
	return wire.ShardStatus.Ask(ctx, c.Router, shard, &pb.ShardStatusRequest{Header: &pb.Header{Shard: uint32(shard)}})
}

func (c *Cluster) shardLeader(ctx context.Context, dir client.Node, must func(error)) string {
	_, err := c.statusOfShard(ctx, dir)
	must(err)
	return c.Router.Leader(realm.Ino(dir.Ino).Shard())
}

// changesOnlyFrom changes a directory, and fails if its shard has done that before it reached a position.
func (c *Cluster) changesOnlyFrom(ctx context.Context, position uint64, task *client.Client, dir client.Node) error {
	if _, err := task.SetAttr(ctx, dir, client.AttrChange{Mode: new(uint32(0o700))}); err != nil {
		return err
	}
	status, err := c.statusOfShard(ctx, dir)
	if err == nil && status.Position < position {
		err = errors.New("a change has fallen before a snapshot that was in the timeline when the change was issued")
	}
	return err
}

// The shot gains a shard after the timeline has chosen whom to alert.
func TestASnapshotIsOnePointOnAShardThatHasJustJoinedItsDirectory(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		boss, task := c.Connect("supervisor").FS(), c.Connect("task")
		near, far := dirsOnBothCrews(ctx, task.FS(), must)
		dir, err := task.FS().Resolve(ctx, far)
		must(err)
		var deaf atomic.Bool
		moved := make(chan struct{})
		c.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Alert.ID {
				fate.HoldReply = moved
			} else if call.Request.Method == wire.Follow.ID && c.isOfSecondCrew(call.From) && deaf.CompareAndSwap(true, false) {
				late := make(chan struct{})
				time.AfterFunc(time.Second, func() { close(late) })
				fate.HoldReply = late
			}
			return fate
		})
		taken := make(chan error, 1)
		go func() { taken <- boss.Mkdir(ctx, near+"/.snap/review", 0o755) }()
		time.Sleep(50 * time.Millisecond)
		deaf.Store(true) // From the poll after the one that brings the move.
		must(task.FS().Rename(ctx, far, near+far, 0))
		close(moved)
		time.Sleep(500 * time.Millisecond)
		must(errors.Join(c.changesOnlyFrom(ctx, c.timelinePosition(ctx, must), task, dir), <-taken))
	})
}

// dirsOnBothCrews makes two directories, of which near is on the timeline's crew.
func dirsOnBothCrews(ctx context.Context, fs *client.FS, must func(error)) (near, far string) {
	near, far = "/a", "/b"
	must(errors.Join(fs.MkdirAll(ctx, near, 0o755), fs.Mkdir(ctx, far, 0o755)))
	dir, err := fs.Resolve(ctx, near)
	if must(err); realm.Ino(dir.Ino).Shard()%2 == 1 {
		return far, near
	}
	return near, far
}

func TestSnapshotsThatWaitForACrewHoldUpNobodyOnAnother(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		near, _ := dirsOnBothCrews(ctx, node.FS(), must)
		dir, err := node.FS().Resolve(ctx, near)
		must(err)
		for _, meta := range Names(c.Metas[3:]) {
			c.Net.Isolate(meta)
		}
		waiting := make(chan error, 2)
		go func() {
			_, err := node.CreateSnapshot(ctx, client.Root, "hourly", client.SnapshotOptions{})
			waiting <- err
		}()
		go func() {
			_, _, err := node.Pin(ctx, client.Root)
			waiting <- err
		}()
		for _, name := range []string{"first", "second", "third"} {
			time.Sleep(time.Second)
			limited, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
			_, ofChange := node.SetAttr(limited, dir, client.AttrChange{Mode: new(uint32(0o700))})
			_, ofSnapshot := node.CreateSnapshot(limited, dir, name, client.SnapshotOptions{})
			_, _, ofPin := node.Pin(limited, dir)
			cancel()
			must(errors.Join(ofChange, ofSnapshot, ofPin))
		}
		c.Net.Heal()
		must(errors.Join(<-waiting, <-waiting))
	})
}

func TestAShardNeedsNoTimelineOnceASnapshotHasReturned(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		_, far := dirsOnBothCrews(ctx, node.FS(), must)
		must(node.FS().Mkdir(ctx, "/.snap/hourly", 0o755))
		time.Sleep(time.Second)
		for _, meta := range Names(c.Metas[:3]) {
			c.Net.Isolate(meta)
		}
		defer c.Net.Heal()
		limited, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		must(node.FS().WriteFile(limited, far+"/frame", []byte("saved")))
	})
}

// pauseSecondCrew returns when the crew will resume.
func (c *Cluster) pauseSecondCrew(pause time.Duration) time.Time {
	for _, meta := range Names(c.Metas[3:]) {
		c.Net.Pause(meta)
		time.AfterFunc(pause, func() { c.Net.Resume(meta) })
	}
	return time.Now().Add(pause)
}

func TestASnapshotThatHasWaitedHasTheDateOfItsContents(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 10 * time.Second} {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			node := c.Connect("node")
			dirsOnBothCrews(ctx, node.FS(), must)
			resumed := c.pauseSecondCrew(pause)
			made, err := node.CreateSnapshot(ctx, client.Root, "hourly", client.SnapshotOptions{})
			if must(err); made.Created.Before(resumed) {
				t.Errorf("the snapshot's date is %v too early", resumed.Sub(made.Created))
			}
		})
	}
}

func TestARollbackWaitsUnfrozenForAShardOfItsUndoSnapshot(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node, task := c.Connect("node"), c.Connect("task")
		near, _ := dirsOnBothCrews(ctx, node.FS(), must)
		shot, err := task.FS().Resolve(ctx, near)
		must(err)
		good, err := node.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
		must(err)
		answers := make(chan struct{})
		c.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			const relay = 3 // After a while, a call is tried through another node.
			if method := call.Request.Method; method == wire.Alert.ID && c.isOfSecondCrew(call.To) || method == relay {
				fate.HoldRequest = answers
			}
			return fate
		})
		time.AfterFunc(5*time.Second, func() {
			defer close(answers)
			if _, err := task.SetAttr(ctx, shot, client.AttrChange{Mode: new(uint32(0o700))}); err != nil {
				t.Errorf("a change during the wait gives %v", err)
			}
		})
		undo, err := node.Rollback(ctx, client.Place{Dir: shot}, good, client.RestoreOptions{})
		<-answers
		if must(err); undo.Dir != good.Dir {
			t.Error("the undo snapshot is not beside the one that was restored")
		}
	})
}

// The task has not heard of the snapshot, and neither has its crew. Only the taker's wait for that crew shows it to them.
func TestASnapshotThatHasReturnedIsThereForEverybody(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("supervisor"), "/shot")
		must(err)
		task, dir := c.Connect("task").FS(), shot.dirOnCrew(1)
		must(task.WriteFile(ctx, dir+"/before", nil))
		c.deafenSecondCrew()
		_, err = shot.render.CreateSnapshot(ctx, client.Root, "hourly", client.SnapshotOptions{})
		must(err)
		_, err = task.Stat(ctx, "/.snap/hourly"+dir+"/before")
		must(errors.Join(err, task.WriteFile(ctx, dir+"/after", nil)))
		if _, err := task.Stat(ctx, "/.snap/hourly"+dir+"/after"); !errors.Is(err, syscall.ENOENT) {
			must(errors.Join(errors.New("a file that was made after the snapshot had returned is in it"), err))
		}
	})
}
