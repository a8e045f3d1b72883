package sim

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These guard what only a whole farm showed. See journal/the-whole-farm.md.

func TestNewLeadersDoNotPutOffRepair(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		c.Stores[0].Kill()
		for range 3 {
			time.Sleep(placement.MinOutAfter / 3)
			leader := c.Router.Leader(realm.Timeline)
			c.Net.Pause(leader)
			time.Sleep(4 * time.Second)
			c.Net.Resume(leader)
		}
		time.Sleep(20 * time.Second)
		status, err := wire.TimelineStatus.Ask(ctx, c.Router, realm.Timeline, &pb.Empty{})
		if must(err); !slices.ContainsFunc(status.Map.Stores, (*pb.Store).GetOut) {
			t.Errorf("no store is out: %v", status.Map.Stores)
		}
	})
}

func TestManyWritersHearOfASnapshotInTurnsAndWithinASecond(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		var writers []*client.Client
		for i := range 100 {
			writers = append(writers, c.Connect(fmt.Sprint("render", i)))
			_, err := writers[i].FS().Open(ctx, fmt.Sprint(i), os.O_WRONLY|os.O_CREATE, 0o644)
			must(err)
		}
		must(writers[0].FS().Mkdir(ctx, ".snap/s", 0o755))
		time.Sleep(time.Second)
		var heard []int64
		for _, w := range writers {
			heard = append(heard, w.Counters().LastPushUnixNano)
		}
		if first, last := slices.Min(heard), slices.Max(heard); first == 0 || time.Duration(last-first) < 50*time.Millisecond {
			t.Errorf("the first writer heard at %d, and the last at %d", first, last)
		}
	})
}

func TestSmallSavesAmongManyStoresCostFewConnectionsAndNotices(t *testing.T) {
	directed(t, Options{Shards: 1, Stores: 16}, func(ctx context.Context, c *Cluster, must func(error)) {
		var written sync.Map
		var stores, notices atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			switch call.Request.Method {
			case wire.Notify.ID:
				notices.Add(1)
			case wire.Write.ID:
				if _, again := written.LoadOrStore(call.To, true); !again {
					stores.Add(1)
				}
			}
			return simnet.Fate{}
		})
		const saves = 30
		fs := c.Connect("render").FS()
		for i := range saves {
			must(fs.WriteFile(ctx, fmt.Sprint(i), []byte("frame")))
		}
		must(Await(ctx, c.Healthy))
		if stores.Load() != placement.Replicas {
			t.Errorf("%d small saves went to %d stores", saves, stores.Load())
		}
		// At one removal a tick, each store's notices go two at a time.
		notices.Store(0)
		for i := range saves {
			must(fs.Unlink(ctx, fmt.Sprint(i)))
			time.Sleep(250 * time.Millisecond)
		}
		must(Await(ctx, c.Tidy))
		if notices.Load() > 2*saves {
			t.Errorf("%d removals took %d calls", saves, notices.Load())
		}
	})
}

func TestShardThatIsDownDelaysOnlyItsOwnSnapshots(t *testing.T) {
	directed(t, Options{Metas: 9, Shards: 2}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		dirs := map[realm.Shard]string{}
		for _, dir := range []string{"a", "b"} {
			must(fs.Mkdir(ctx, dir, 0o755))
			ref, err := fs.Resolve(ctx, dir)
			must(err)
			dirs[realm.Ino(ref.Ino).Shard()] = dir
		}
		for _, meta := range c.Metas[6:] { // The crew of shard 2.
			meta.Kill()
		}
		soon, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		must(fs.Mkdir(soon, dirs[1]+"/.snap/s", 0o755))
		if fs.Mkdir(soon, dirs[2]+"/.snap/s", 0o755) == nil {
			t.Error("a snapshot was made without its shard")
		}
	})
}

func TestOneBrokenLinkToALeaderFencesNobody(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		for _, meta := range c.Metas {
			var cut atomic.Bool
			var direct atomic.Int32
			cut.Store(true)
			c.Net.SetHook(func(call simnet.Call) simnet.Fate {
				onLink := call.From == "render" && call.To == meta.Name
				if onLink && !cut.Load() && call.Request.Method != wire.Leader.ID {
					direct.Add(1)
				}
				return simnet.Fate{DropRequest: onLink && cut.Load()}
			})
			for i := range 50 {
				soon, cancel := context.WithTimeout(ctx, 5*time.Second)
				must(render.FS().WriteFile(soon, "frame", []byte{byte(i)}))
				cancel()
				time.Sleep(time.Second)
				cut.Store(i < 40)
			}
			leads := meta.Name == c.Router.Leader(realm.Timeline)
			if lost := render.Counters().SessionsLost; lost > 0 || leads && direct.Load() == 0 {
				t.Errorf("cut off from %s, it lost %d sessions, and then made %d direct calls", meta.Name, lost, direct.Load())
			}
		}
	})
}

func TestASmallWriteToSlowStoresIsNotStartedAfreshAgainAndAgain(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		const slowness = 1700 * time.Millisecond
		fs := c.Connect("render").FS()
		c.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Write.ID {
				held := make(chan struct{})
				time.AfterFunc(slowness, func() { close(held) })
				fate.HoldRequest = held
			}
			return fate
		})
		began := time.Now()
		must(fs.WriteFile(ctx, "frame", []byte("take 1")))
		if took := time.Since(began); took > slowness+200*time.Millisecond {
			t.Errorf("the save took %v", took)
		}
		if data, err := c.Connect("review").FS().ReadFile(ctx, "frame"); err != nil || string(data) != "take 1" {
			t.Errorf("read %q, %v", data, err)
		}
		must(Await(ctx, c.Tidy))
	})
}

// launch has a crowd open one asset twice at once, and returns what each read the second time.
func launch(ctx context.Context, readers []*client.Client, between func()) (read []string) {
	read = make([]string, len(readers)*400) // More than may read at once, so that each is told.
	for _, step := range []func(){between, func() {}} {
		var opens sync.WaitGroup
		for i := range read {
			opens.Go(func() {
				data, err := readers[i%len(readers)].FS().ReadFile(ctx, "asset")
				read[i] = fmt.Sprint(string(data), " ", err)
			})
		}
		opens.Wait()
		step()
	}
	return slices.Compact(read)
}

func TestALaunchSeesTheLatestClose(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		writer := c.Connect("artist").FS()
		must(writer.WriteFile(ctx, "asset", []byte("old")))
		var readers []*client.Client
		for i := range 2 {
			readers = append(readers, c.Connect(fmt.Sprint("render", i)))
		}
		read := launch(ctx, readers, func() { must(writer.WriteFile(ctx, "asset", []byte("newer"))) })
		var calls atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Lookup.ID || call.Request.Method == wire.Stat.ID {
				calls.Add(1)
			}
			return simnet.Fate{}
		})
		read = slices.Compact(append(read, launch(ctx, readers, func() {})...))
		if !slices.Equal(read, []string{"newer <nil>"}) || calls.Load() > 100 {
			t.Errorf("1,600 more opens took %d calls, and they read %q", calls.Load(), read)
		}
		// Whichever member stops, readers go round it.
		for _, meta := range c.Metas {
			soon, cancel := context.WithTimeout(ctx, 4*time.Second)
			read := launch(soon, readers, func() {
				must(writer.WriteFile(ctx, "asset", []byte(meta.Name)))
				c.Net.Pause(meta.Name)
			})
			cancel()
			c.Net.Resume(meta.Name)
			if must(Await(ctx, c.Healthy)); !slices.Equal(read, []string{meta.Name + " <nil>"}) {
				t.Errorf("with %s paused they read %q", meta.Name, read)
			}
		}
	})
}
