package client_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// In these tests client a holds read leases, and b changes what they cover.

func (w *world) misses(c *client.Client, path string) {
	w.t.Helper()
	w.fails(second(c.FS().Stat(w.ctx, path)), syscall.ENOENT)
}

func (w *world) shardOf(path string) realm.Shard {
	return realm.Ino(w.stat(w.b, path).Node.Ino).Shard()
}

// leaderOf returns the meta that leads a shard.
func (w *world) leaderOf(shard realm.Shard) *sim.Server {
	w.ok(sim.Await(w.ctx, w.Healthy)) // This makes the router learn of every leader.
	return w.Metas[slices.Index(sim.Names(w.Metas), w.Router.Leader(shard))]
}

// after returns a channel that is closed later.
func after(d time.Duration) <-chan struct{} {
	late := make(chan struct{})
	time.AfterFunc(d, func() { close(late) })
	return late
}

// hideRecalls loses the answers to a's polls, from its next one on.
func (w *world) hideRecalls() {
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropReply: call.From == "a" && call.Request.Method == wire.Attend.ID}
	})
}

func TestR17ReadsThatAreSlowerThanATermFinish(t *testing.T) {
	run(t, func(w *world) {
		w.assets("assets", 1)()
		missing := client.Place{Dir: w.ref("assets"), Name: "missing0"}
		time.Sleep(time.Second)
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From != "a" || call.Request.Method != wire.Renew.ID {
				return simnet.Fate{}
			}
			return simnet.Fate{HoldReply: after(2 * wire.LeaseTerm)}
		})
		ctx, cancel := context.WithTimeout(w.ctx, 3*wire.LeaseTerm)
		defer cancel()
		w.fails(second(w.a.Lookup(ctx, missing)), syscall.ENOENT)
	})
}

func TestR17ATermCountsFromTheRequest(t *testing.T) {
	run(t, func(w *world) {
		w.assets("assets", 1)
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From != "a" {
				return simnet.Fate{}
			}
			return simnet.Fate{HoldReply: after(4 * wire.LeaseTerm), DropReply: call.Request.Method == wire.Attend.ID}
		})
		looked := background(func() error { return second(w.a.FS().Stat(w.ctx, "new")) })
		time.Sleep(10 * time.Millisecond)
		w.mkdir(w.b, "new")
		w.fails(looked(), syscall.ENOENT)
		w.stat(w.a, "new")
	})
}

func TestR17AClockThatIsATenthSlowReadsNothingStale(t *testing.T) {
	runWith(t, sim.Options{Configure: func(config *client.Config) { config.ClockRate = 0.9 }}, func(w *world) {
		w.assets("assets", 1)
		w.hideRecalls()
		w.misses(w.a, "assets/new")
		w.ok(w.b.FS().Symlink(w.ctx, "target", "assets/new"))
		w.stat(w.a, "assets/new")
	})
}

func TestR17AClientSeesItsOwnChangesAndDoesNotWaitForItself(t *testing.T) {
	run(t, func(w *world) {
		w.hideRecalls()
		w.assets("assets", 2)()
		w.within(50*time.Millisecond, func() { w.ok(w.a.FS().Unlink(w.ctx, "assets/0")) })
		w.misses(w.a, "assets/0")
	})
}

// The leader cannot tell from the step which lease covers the file. The machine has to find that out.
func TestR17RemovingASecondLinkRecallsTheFirst(t *testing.T) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		w.assets("assets", 1)
		w.ok(w.b.FS().Link(w.ctx, "assets/0", "link"))
		time.Sleep(quiet)
		w.equal("links", w.stat(w.a, "assets/0").Links, 2)
		w.ok(w.b.FS().Unlink(w.ctx, "link"))
		w.equal("links", w.stat(w.a, "assets/0").Links, 1)
	})
}

func TestR17NoLeaseCoversAFileThatIsBeingWritten(t *testing.T) {
	run(t, func(w *world) {
		w.assets("assets", 1)
		f := w.open(w.b, "assets/0", os.O_WRONLY)
		w.write(f, 0, []byte("new"))
		time.Sleep(quiet)
		w.stat(w.a, "assets/0")
		w.write(f, 3, []byte("er"))
		w.within(50*time.Millisecond, func() { w.ok(f.Close(w.ctx)) })
		w.holds(w.a, "assets/0", []byte("newer"))
	})
}

// The sweep that follows a large truncation lowers the count of allocated bytes, and recalls nothing.
func TestR17NoLeaseCoversAFileThatIsBeingSwept(t *testing.T) {
	run(t, func(w *world) {
		const objects = 600
		f := w.open(w.b, "sparse", create)
		for i := range objects {
			w.write(f, i<<20, []byte("x"))
		}
		time.Sleep(2 * quiet)
		w.ok(f.Truncate(w.ctx, 1))
		w.ok(f.Truncate(w.ctx, objects<<20))
		w.ok(f.Close(w.ctx))
		if w.stat(w.a, "sparse").Allocated == 1 {
			t.Fatal("the sweep was over before the first look")
		}
		time.Sleep(quiet)
		w.equal("allocated bytes", w.stat(w.a, "sparse").Allocated, 1)
	})
}

// A prepared change is applied at its decision, which recalls nothing.
func TestR17NothingIsLeasedBetweenAPrepareAndItsDecision(t *testing.T) {
	run(t, func(w *world) {
		w.assets("assets", 1)
		decided := after(quiet)
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method != wire.Decide.ID {
				return simnet.Fate{}
			}
			return simnet.Fate{HoldRequest: decided}
		})
		made := background(func() error { return w.b.FS().Mkdir(w.ctx, "assets/new", 0o755) })
		time.Sleep(quiet - 200*time.Millisecond)
		w.misses(w.a, "assets/other")
		w.equal("reads for a second miss", w.cost(func() { w.misses(w.a, "assets/other") }).MetaReads > 0, true)
		w.ok(made())
		w.stat(w.a, "assets/new")
	})
}

// holdEvents keeps the timeline's next events from a shard.
func (w *world) holdEvents(shard realm.Shard) (release func()) {
	gate, caught := make(chan struct{}), make(chan struct{}, 1)
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		var request pb.FollowRequest
		if call.Request.Method != wire.Follow.ID || proto.Unmarshal(call.Request.Message, &request) != nil || realm.Shard(request.Shard) != shard {
			return simnet.Fate{}
		}
		select {
		case caught <- struct{}{}:
		default:
		}
		return simnet.Fate{HoldReply: gate}
	})
	<-caught
	return func() { close(gate) }
}

func TestR17ARenameThatOneReaderHasSeenIsSeenByTheNext(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.b, x+"/f", nil)
		from, to := client.Place{Dir: w.ref(x), Name: "f"}, client.Place{Dir: w.ref(y), Name: "f"}
		seen := w.Connect("c")
		w.ok(second(seen.List(w.ctx, to.Dir, "", 0, false)))
		w.misses(w.a, x+"/other")
		release := w.holdEvents(w.shardOf(x))
		renamed := background(func() error { return w.b.Rename(w.ctx, from, to, 0) })
		time.Sleep(200 * time.Millisecond)
		page, err := seen.List(w.ctx, to.Dir, "", 0, false)
		w.ok(err)
		w.equal("names at the destination", len(page.Entries), 1)
		time.AfterFunc(100*time.Millisecond, release)
		w.fails(second(w.a.Lookup(w.ctx, from)), syscall.ENOENT)
		w.ok(renamed())
	})
}

func TestR17ADeposedLeaderRenewsNothing(t *testing.T) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		w.assets("assets", 1)()
		leader, gate := w.leaderOf(1), make(chan struct{})
		w.misses(w.a, "assets/new")
		w.Net.Partition([]string{leader.Name}, slices.DeleteFunc(sim.Names(w.Metas), func(name string) bool { return name == leader.Name }))
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From == "a" && call.To != leader.Name {
				return simnet.Fate{HoldRequest: gate}
			}
			return simnet.Fate{}
		})
		time.Sleep(wire.LeaseTerm)
		ctx, cancel := context.WithTimeout(w.ctx, wire.LeaseTerm)
		defer cancel()
		w.fails(second(w.a.FS().Stat(ctx, "assets/new")), syscall.EINTR)
		close(gate)
	})
}

func TestR17ANewLeaderWaitsOutTheOldLeases(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, HandOverLimit: time.Second}, func(w *world) {
		w.assets("assets", 1)
		leader := w.leaderOf(1)
		w.hideRecalls()
		w.misses(w.a, "assets/new")
		w.within(wire.LeaseTerm/2, leader.Stop)
		w.ok(w.b.FS().Symlink(w.ctx, "target", "assets/new"))
		w.stat(w.a, "assets/new")
	})
}

// No lease covers a file that is being written. The leader heard from its majority a moment ago by
// its own clock, which is all that one on a paused virtual machine knows.
func TestR17ACutOffLeaderAnswersNoRead(t *testing.T) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		w.write(w.open(w.b, "log", create), 0, []byte("one"))
		leader := w.leaderOf(1)
		w.stat(w.a, "log")
		w.Net.Partition([]string{leader.Name}, slices.DeleteFunc(sim.Names(w.Metas), func(name string) bool { return name == leader.Name }))
		ctx, cancel := context.WithTimeout(w.ctx, 200*time.Millisecond)
		defer cancel()
		w.fails(second(w.a.FS().Stat(ctx, "log")), syscall.EINTR)
	})
}

// The client reports to the new leader, and only then opens a file under a lease of the old one.
func TestR17AFileOpenedUnderAnOldLeadersLeaseOutlivesItsName(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, HandOverLimit: time.Second}, func(w *world) {
		w.assets("assets", 1)
		leader := w.leaderOf(1)
		w.open(w.b, "other", create) // Both clients now poll the shard.
		w.holds(w.a, "assets/0", []byte("old"))
		at := client.Place{Dir: w.ref("assets"), Name: "0"}
		var opened atomic.Bool
		gate := make(chan struct{})
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From == "a" && call.Request.Method == wire.Attend.ID && opened.Load() {
				return simnet.Fate{HoldRequest: gate}
			}
			return simnet.Fate{}
		})
		late := after(wire.ClientTerm - 20*time.Millisecond)
		leader.Stop()
		<-late
		opened.Store(true)
		f, err := w.a.Open(w.ctx, at, client.OpenOptions{})
		w.ok(err)
		w.ok(w.b.FS().Unlink(w.ctx, "assets/0"))
		time.Sleep(20 * time.Second)
		close(gate)
		w.equal("the orphan exists", w.a.Exists(w.ctx, f.Node()), true)
	})
}

func TestR17ACloneRecallsItsTargetsDirectory(t *testing.T) {
	run(t, func(w *world) {
		w.assets("assets", 1)
		w.mkdir(w.b, "assets/.snap/s")
		dir := w.ref("assets")
		snapshot, err := w.b.FindSnapshot(w.ctx, dir, "s")
		w.ok(err)
		w.misses(w.a, "assets/copy")
		w.ok(w.b.Clone(w.ctx, client.Place{Dir: dir}, snapshot, client.Place{Dir: dir, Name: "copy"}, client.RestoreOptions{}))
		w.holds(w.a, "assets/copy/0", []byte("old"))
	})
}

func TestR17ASnapshotWaitsForNoHolder(t *testing.T) {
	for name, meanwhile := range map[string]func(*world, client.Snapshot) error{
		"alone":           func(*world, client.Snapshot) error { return nil },
		"beside a create": func(w *world, _ client.Snapshot) error { return w.b.FS().WriteFile(w.ctx, "show/assets/new", nil) },
		"beside a mkdir":  func(w *world, _ client.Snapshot) error { return w.b.FS().Mkdir(w.ctx, "show/assets/new", 0o755) },
		"beside a rollback": func(w *world, to client.Snapshot) error {
			return second(w.b.Rollback(w.ctx, client.Place{Dir: client.Node{Ino: to.Dir}}, to, client.RestoreOptions{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				w.ok(w.b.FS().MkdirAll(w.ctx, "show/assets", 0o755))
				empty, err := w.b.CreateSnapshot(w.ctx, w.ref("show"), "empty", client.SnapshotOptions{})
				w.ok(err)
				supervisor := w.Connect("supervisor")
				w.assets("show/assets", 3)()
				w.Net.Pause("a")
				changed := background(func() error { return meanwhile(w, empty) })
				for i := range 30 {
					w.within(20*time.Millisecond, func() { w.mkdir(supervisor, fmt.Sprint(".snap/", i)) })
					time.Sleep(30 * time.Millisecond)
				}
				w.ok(changed())
				w.Net.Resume("a")
			})
		})
	}
}

// A snapshot holds all that its own client has written, and those writes share a log with the change.
func TestR17AChangeThatWaitsForAHolderHoldsUpNeitherItsClientsSnapshotNorItsClose(t *testing.T) {
	for name, change := range map[string]func(w *world, dir, other string) error{
		"create": func(w *world, dir, _ string) error { return w.b.FS().WriteFile(w.ctx, dir+"/new", nil) },
		"mkdir":  func(w *world, dir, _ string) error { return w.b.FS().Mkdir(w.ctx, dir+"/new", 0o755) },
		"a rename from another shard": func(w *world, dir, other string) error {
			return w.b.FS().Rename(w.ctx, other+"/source", dir+"/new", 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				dir, other := w.twoShards()
				w.save(w.b, other+"/source", nil)
				w.save(w.b, dir+"/frame", nil)
				frame := w.open(w.b, dir+"/frame", os.O_WRONLY)
				w.write(frame, 0, []byte("draft"))
				w.assets(dir, 3)()
				w.Net.Pause("a")
				changed := background(func() error { return change(w, dir, other) })
				time.Sleep(50 * time.Millisecond)
				w.write(frame, 0, []byte("final"))
				w.within(20*time.Millisecond, func() { w.mkdir(w.b, ".snap/s") })
				w.write(frame, 0, []byte("later"))
				w.within(20*time.Millisecond, func() { w.ok(frame.Close(w.ctx)) })
				w.within(wire.LeaseTerm, func() { w.ok(changed()) })
				w.Net.Resume("a")
				w.holds(w.a, ".snap/s/"+dir+"/frame", []byte("final"))
				w.misses(w.a, ".snap/s/"+dir+"/new")
				w.stat(w.a, dir+"/new")
			})
		})
	}
}

func TestR17AScheduleWaitsForNoReaderOfWhatExpires(t *testing.T) {
	run(t, func(w *world) {
		const every = 10 * time.Second
		w.assets("shot", 1)
		w.ok(second(w.b.AddSchedule(w.ctx, w.ref("shot"), client.Schedule{Every: every, Last: 1})))
		time.Sleep(time.Until(time.Now().Truncate(every).Add(every + every/2)))
		old := w.snapshotsOf("shot")[0]
		for due := time.Now().Add(every/2 + 300*time.Millisecond); time.Now().Before(due); time.Sleep(10 * time.Millisecond) {
			w.stat(w.a, "shot/.snap/"+old.Name)
		}
		w.equal("snapshots just after the slot has begun", len(w.snapshotsOf("shot")), 2)
		time.Sleep(wire.LeaseTerm)
		w.misses(w.a, "shot/.snap/"+old.Name)
	})
}

func TestR17AnExpiryWaitsForNoReaderInAnotherDirectory(t *testing.T) {
	run(t, func(w *world) {
		const every = 10 * time.Second
		w.assets("shot1", 1)
		w.assets("shot2", 1)
		w.ok(second(w.b.AddSchedule(w.ctx, client.Root, client.Schedule{Pattern: "shot*", Every: every, Last: 1})))
		time.Sleep(time.Until(time.Now().Truncate(every).Add(every + every/2)))
		read, unread := w.snapshotsOf("shot1")[0], w.snapshotsOf("shot2")[0]
		for due := time.Now().Add(every/2 + 300*time.Millisecond); time.Now().Before(due); time.Sleep(10 * time.Millisecond) {
			w.stat(w.a, "shot1/.snap/"+read.Name)
		}
		w.misses(w.a, "shot2/.snap/"+unread.Name)
	})
}
