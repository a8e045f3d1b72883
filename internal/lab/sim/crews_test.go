package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// directed runs a directed test, in which must ends it at an error.
func directed(t *testing.T, options Options, play func(ctx context.Context, c *Cluster, must func(error))) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		play(ctx, Start(t, options), func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		})
	})
}

func holds(ctx context.Context, fs *client.FS, path, want string) error {
	data, err := fs.ReadFile(ctx, path)
	if err == nil && string(data) != want {
		err = fmt.Errorf("%s holds %q, not %q", path, data, want)
	}
	return err
}

func TestNewShardBeginsAgainWhenTheTimelinesLeaderDies(t *testing.T) {
	directed(t, Options{Metas: 6, Joiners: 3, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		long := func(i int) string { return fmt.Sprintf("/%0250d", i) }
		const dirs = 600 // Three pages.
		for i := range dirs {
			must(fs.Mkdir(ctx, long(i), 0o755))
		}
		must(fs.Mkdir(ctx, "/.snap/old", 0o755))

		// The shard gets one page, with a directory that is gone by its second attempt.
		var held atomic.Bool
		leader := make(chan string, 1)
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			request := &pb.FollowRequest{}
			if call.Request.Method != wire.Follow.ID || proto.Unmarshal(call.Request.Message, request) != nil || request.Seeded == nil {
				return simnet.Fate{}
			}
			if held.CompareAndSwap(false, true) {
				leader <- call.To
			}
			return simnet.Fate{DropRequest: true}
		})
		added := make(chan error)
		go func() { _, _, err := admin.AddShard(ctx, c.Net.Node("operator"), Names(c.Metas)); added <- err }()
		name := <-leader
		gone, err := fs.Resolve(ctx, long(0))
		must(errors.Join(err, fs.Rmdir(ctx, long(0))))
		victim := c.Metas[name[len(name)-1]-'0']
		victim.Kill()
		c.Net.SetHook(nil)
		must(<-added)
		victim.Start()

		// One of these is on the new shard, which must know the tree above it.
		for _, dir := range []string{"/a", "/b"} {
			must(fs.Mkdir(ctx, long(dirs-1)+dir, 0o755))
			must(fs.WriteFile(ctx, long(dirs-1)+dir+"/frame", []byte("old")))
		}
		must(fs.Mkdir(ctx, "/.snap/new", 0o755))
		must(fs.Rmdir(ctx, "/.snap/old"))
		for _, dir := range []string{"/a", "/b"} {
			must(fs.WriteFile(ctx, long(dirs-1)+dir+"/frame", []byte("new")))
			must(holds(ctx, c.Connect("viewer"+dir).FS(), "/.snap/new"+long(dirs-1)+dir+"/frame", "old"))
		}
		status, err := wire.ShardStatus.Ask(ctx, c.Router, 2, &pb.ShardStatusRequest{Header: &pb.Header{Shard: 2}})
		if must(err); status.Inodes != 2 {
			t.Errorf("the new shard has %d inodes, not 2", status.Inodes)
		}
		holders, err := wire.Snapshots.Ask(ctx, c.Router, 2, &pb.SnapshotsRequest{Header: &pb.Header{Shard: 2}, Dir: gone.Ino})
		if must(err); len(holders.Snapshots) > 0 {
			t.Errorf("the new shard still has the removed directory in its tree, under %v", holders.Snapshots)
		}
		must(Await(ctx, c.Tidy))
	})
}

func TestR15CrewThatLosesEveryDiskDoesNotBeginAfresh(t *testing.T) {
	directed(t, Options{Metas: 6, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		must(c.Connect("render").FS().WriteFile(ctx, "/frame", []byte("kept")))
		crew, disks := c.Metas[3:], []*simdisk.Disk{}
		for _, server := range crew {
			server.Kill()
			disks = append(disks, server.Disk())
			server.SwapDisk(simdisk.New(DiskCapacity))
		}
		// At first they cannot even hear that they are not new.
		c.Net.Partition(Names(crew), Names(c.Metas[:3]))
		for _, server := range crew {
			server.Start()
		}
		time.Sleep(5 * time.Second)
		c.Net.Heal()
		time.Sleep(10 * time.Second)
		for _, server := range crew {
			status, err := replica.Status.Call(ctx, c.Router.Node, server.Name, &pb.Empty{})
			if must(err); !status.Recovering || !strings.Contains(status.Awaits, "an operator") {
				t.Errorf("%s should wait for an operator: %v", server.Name, status)
			}
		}
		for i, server := range crew {
			server.SwapDisk(disks[i])
			server.Start()
		}
		must(holds(ctx, c.Connect("viewer").FS(), "/frame", "kept"))
	})
}

func TestR14NobodyIsFencedWhileAnotherCrewHoldsUpItsLog(t *testing.T) {
	// Meta k is the only host of group k. The root is on shard 1, and /far on 2.
	directed(t, Options{Metas: 3, Seats: 1, Shards: 2}, func(ctx context.Context, c *Cluster, must func(error)) {
		holder, rival := c.Connect("holder").FS(), c.Connect("rival").FS()
		must(holder.Mkdir(ctx, "/far", 0o755))
		var files []*client.File
		for _, path := range []string{"/far/first", "/wanted"} {
			file, err := holder.Open(ctx, path, os.O_CREATE|os.O_WRONLY, 0o644)
			must(err)
			files = append(files, file)
		}
		c.Metas[2].Kill()
		for _, file := range files {
			_, err := file.WriteAt(ctx, []byte("holder"), 0)
			must(err)
		}
		done := make(chan error)
		go func() { done <- rival.WriteFile(ctx, "/wanted", []byte("rival")) }()
		time.Sleep(wire.FenceAfter + 15*time.Second)
		c.Metas[2].Start()
		must(errors.Join(<-done, files[0].Close(ctx), files[1].Close(ctx)))
		must(holds(ctx, rival, "/far/first", "holder"))
	})
}

func TestSnapshotOutlastsAPausedLeaderInAnIdleCluster(t *testing.T) {
	directed(t, Options{Metas: 6, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		for i := range 6 {
			time.Sleep(5*time.Second + time.Duration(i)*370*time.Millisecond)
			leader := c.Metas[i%2*3].Name // The timeline's, and the shard's.
			c.Net.Pause(leader)
			began := time.Now()
			must(fs.Mkdir(ctx, fmt.Sprint("/.snap/", i), 0o755))
			if took := time.Since(began); took > 1500*time.Millisecond {
				t.Errorf("with %s paused, a snapshot took %v", leader, took)
			}
			c.Net.Resume(leader)
		}
	})
}
