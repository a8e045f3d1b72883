package sim

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// waitsForSecondCrew reports whether a snapshot and a pin of a directory do.
func (c *Cluster) waitsForSecondCrew(ctx context.Context, node *client.Client, path, name string, must func(error)) bool {
	dir, err := node.FS().Resolve(ctx, path)
	must(err)
	for _, meta := range Names(c.Metas[3:]) {
		c.Net.Pause(meta)
		defer c.Net.Resume(meta)
	}
	limited, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	_, ofSnapshot := node.CreateSnapshot(limited, dir, name, client.SnapshotOptions{Flush: time.Minute})
	_, _, ofPin := node.Pin(limited, dir)
	if limited.Err() == nil {
		must(errors.Join(ofSnapshot, ofPin))
	}
	return limited.Err() != nil
}

func TestASnapshotWaitsForAShardOnlyWhileThatHasAPartInIt(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		fs := node.FS()
		shot, far := dirsOnBothCrews(ctx, fs, must)
		must(fs.WriteFile(ctx, far+"/note", nil))
		expect := func(waits bool, after string, err error) {
			must(err)
			time.Sleep(5 * time.Second)
			if c.waitsForSecondCrew(ctx, node, shot, after, must) != waits {
				t.Errorf("after %s, waiting should be %v", after, waits)
			}
		}
		expect(true, "a move in", fs.Rename(ctx, far+"/note", shot+"/note", 0))
		expect(false, "a move out", fs.Rename(ctx, shot+"/note", far+"/note", 0))
		expect(true, "a link", fs.Link(ctx, far+"/note", shot+"/note"))
		expect(false, "an unlink", fs.Unlink(ctx, shot+"/note"))
		expect(true, "a directory's move", fs.Rename(ctx, far, shot+far, 0))
		dir, err := fs.Resolve(ctx, shot)
		must(err)
		full, err := node.CreateSnapshot(ctx, dir, "full", client.SnapshotOptions{})
		must(err)
		expect(false, "its removal", fs.RemoveAll(ctx, shot+far))
		changes, err := node.Diff(ctx, client.Place{Dir: dir}, full.Sequence, 0, client.DiffOptions{})
		if must(err); len(changes) == 0 {
			t.Error("a diff misses what has left")
		}
		_, err = node.Rollback(ctx, client.Place{Dir: dir}, full, client.RestoreOptions{})
		expect(true, "a rollback", err)
	})
}

func TestAShardThatReturnsJustAfterItsAnswerHasNotLeft(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		fs := node.FS()
		shot, far := dirsOnBothCrews(ctx, fs, must)
		asked, noteAsked := context.WithCancel(ctx)
		defer noteAsked()
		returned := make(chan struct{})
		c.dropCalls(wire.DirSizes.ID) // So the unlink itself does not learn of the leaving.
		must(errors.Join(fs.WriteFile(ctx, far+"/note", nil), fs.Link(ctx, far+"/note", shot+"/note"), fs.Unlink(ctx, shot+"/note")))
		c.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.DirSizes.ID && c.isOfSecondCrew(call.To) {
				noteAsked()
				fate.HoldReply = returned
			}
			return fate
		})
		<-asked.Done()
		time.Sleep(10 * time.Millisecond)
		must(fs.Link(ctx, far+"/note", shot+"/note"))
		close(returned)
		time.Sleep(time.Second)
		if !c.waitsForSecondCrew(ctx, node, shot, "review", must) {
			t.Error("the snapshot has done without a shard that has a part in it")
		}
	})
}

func TestASnapshotDoesWithoutAShardThatHasJustLeft(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		fs := node.FS()
		shot, far := dirsOnBothCrews(ctx, fs, must)
		must(errors.Join(fs.WriteFile(ctx, far+"/note", nil), fs.Link(ctx, far+"/note", shot+"/note"), fs.Unlink(ctx, shot+"/note")))
		if c.waitsForSecondCrew(ctx, node, shot, "review", must) {
			t.Error("the snapshot waits for a shard that holds nothing of it")
		}
	})
}

func TestASnapshotDoesWithoutAShardThatARollbackHasJustTakenOut(t *testing.T) {
	known.Bug(t, "meta-snapshot-waits-for-a-shard-it-has-left", func(t *testing.T) {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			node := c.Connect("node")
			fs := node.FS()
			shot, far := dirsOnBothCrews(ctx, fs, must)
			dir, err := fs.Resolve(ctx, shot)
			must(err)
			empty, err := node.CreateSnapshot(ctx, dir, "empty", client.SnapshotOptions{})
			must(errors.Join(err, fs.WriteFile(ctx, far+"/note", nil), fs.Link(ctx, far+"/note", shot+"/note")))
			_, err = node.Rollback(ctx, client.Place{Dir: dir}, empty, client.RestoreOptions{})
			must(err)
			if c.waitsForSecondCrew(ctx, node, shot, "review", must) {
				t.Error("the snapshot waits for a shard that holds nothing of it")
			}
		})
	})
}

// The shard's old disks still have the file in the shot, so by its history the file would be in the snapshot.
func TestASnapshotIsNotWholeOnceAShardHasLostItsLeaving(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("node").FS()
		shot, far := dirsOnBothCrews(ctx, fs, must)
		must(errors.Join(fs.WriteFile(ctx, far+"/note", nil), fs.Rename(ctx, far+"/note", shot+"/note", 0)))
		old := c.backUp(1)
		must(fs.Rename(ctx, shot+"/note", far+"/note", 0))
		time.Sleep(10 * time.Second)
		must(errors.Join(fs.Mkdir(ctx, shot+"/.snap/good", 0o755), old.restore(ctx)))
		if _, err := c.Connect("viewer").FS().Stat(ctx, shot+"/.snap/good"); !errors.Is(err, syscall.ENOENT) {
			t.Errorf("the snapshot's name gives %v", err)
		}
	})
}

func TestAnOlderPinKeepsNoNewOneWaitingForAShardThatHasLeft(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		fs := node.FS()
		shot, far := dirsOnBothCrews(ctx, fs, must)
		dir, err := fs.Resolve(ctx, shot)
		must(errors.Join(err, fs.WriteFile(ctx, far+"/note", nil), fs.Link(ctx, far+"/note", shot+"/note")))
		older, _, err := node.Pin(ctx, dir)
		must(errors.Join(err, fs.Unlink(ctx, shot+"/note")))
		time.Sleep(5 * time.Second)
		if c.waitsForSecondCrew(ctx, node, shot, "review", must) {
			t.Error("the pin waits")
		}
		newer, _, err := node.Pin(ctx, dir)
		if must(err); newer == older {
			t.Error("the older pin is shared")
		}
	})
}

func TestAScheduleGoesOnWithoutAShardThatHasLeft(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		fs := node.FS()
		shot, far := dirsOnBothCrews(ctx, fs, must)
		dir, err := fs.Resolve(ctx, shot)
		must(errors.Join(err, fs.WriteFile(ctx, far+"/note", nil), fs.Link(ctx, far+"/note", shot+"/note"), fs.Unlink(ctx, shot+"/note")))
		time.Sleep(5 * time.Second)
		resumed := c.pauseSecondCrew(20 * time.Second)
		_, err = node.AddSchedule(ctx, dir, client.Schedule{Every: 2 * time.Second, Last: 100})
		must(err)
		time.Sleep(time.Until(resumed))
		taken, err := fs.ReadDir(ctx, shot+"/.snap")
		if must(err); len(taken) < 9 {
			t.Errorf("the schedule took %d of 10 snapshots", len(taken))
		}
	})
}

func TestNoSnapshotExpiresWhileAShardThatHasLeftIsDown(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		fs := node.FS()
		shot, far := dirsOnBothCrews(ctx, fs, must)
		dir, err := fs.Resolve(ctx, shot)
		must(errors.Join(err, fs.WriteFile(ctx, far+"/note", nil), fs.Link(ctx, far+"/note", shot+"/note"), fs.Unlink(ctx, shot+"/note")))
		_, err = node.AddSchedule(ctx, dir, client.Schedule{Every: 2 * time.Second, Last: 1})
		must(err)
		time.Sleep(time.Until(time.Now().Truncate(2 * time.Second).Add(7 * time.Second)))
		whole, err := fs.ReadDir(ctx, shot+"/.snap")
		must(err)
		resumed := c.pauseSecondCrew(31 * time.Second)
		for _, meta := range c.Metas[:3] { // A new leader does not know how far that shard had come.
			meta.Kill()
			meta.Start()
			time.Sleep(6 * time.Second)
		}
		time.Sleep(time.Until(resumed) - time.Second)
		taken, err := node.Snapshots(ctx, dir) // A path would wait for the root's shard.
		if must(err); len(taken) < 10 || taken[0].Name != whole[len(whole)-1].Name {
			t.Errorf("after %v the schedule has %v", whole, taken)
		}
	})
}
