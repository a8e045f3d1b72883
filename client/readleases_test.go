package client_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// quiet is long enough after a change for a directory to be leased again.
const quiet = 2 * time.Second

// assets makes a directory of small files through b, and has a read them all.
func (w *world) assets(dir string, count int) (task func()) {
	w.ok(w.b.FS().MkdirAll(w.ctx, dir, 0o755))
	for i := range count {
		w.save(w.b, fmt.Sprint(dir, "/", i), []byte("old"))
	}
	time.Sleep(quiet)
	task = func() {
		for i := range count {
			w.fails(second(w.a.FS().Stat(w.ctx, fmt.Sprint(dir, "/missing", i))), syscall.ENOENT)
			w.holds(w.a, fmt.Sprint(dir, "/", i), []byte("old"))
		}
	}
	return task
}

func (w *world) atMost(what string, got, limit uint64) {
	w.t.Helper()
	if got > limit {
		w.t.Fatalf("%s: got %d, want at most %d", what, got, limit)
	}
}

func TestR17ATaskCostsFewCallsAndTheNextOneAlmostNone(t *testing.T) {
	run(t, func(w *world) {
		task := w.assets("show/assets/trees/oak", 100)
		w.atMost("reads for the first task", w.cost(task).MetaReads, 15)
		time.Sleep(3 * time.Minute)
		w.atMost("reads for a later task, which only renews", w.cost(task).MetaReads, 5)
	})
}

func TestR17EveryKindOfChangeIsSeenAtOnce(t *testing.T) {
	const dir = "show/assets"
	missing := func(path string) func(*world) {
		return func(w *world) { w.fails(second(w.a.FS().Stat(w.ctx, path)), syscall.ENOENT) }
	}
	renewed := func(path string) func(*world) { return func(w *world) { w.holds(w.a, path, []byte("new")) } }
	for name, c := range map[string]struct{ change, see func(*world) }{
		"create":             {func(w *world) { w.save(w.b, dir+"/missing0", []byte("new")) }, renewed(dir + "/missing0")},
		"overwrite":          {func(w *world) { w.save(w.b, dir+"/0", []byte("new")) }, renewed(dir + "/0")},
		"unlink":             {func(w *world) { w.ok(w.b.FS().Unlink(w.ctx, dir+"/0")) }, missing(dir + "/0")},
		"move the directory": {func(w *world) { w.ok(w.b.FS().Rename(w.ctx, dir, "moved", 0)) }, missing(dir + "/0")},
		"move an ancestor":   {func(w *world) { w.ok(w.b.FS().Rename(w.ctx, "show", "moved", 0)) }, missing(dir + "/0")},
		"chmod": {
			func(w *world) { w.ok(w.b.FS().SetAttr(w.ctx, dir, client.AttrChange{Mode: new(uint32(0o700))})) },
			func(w *world) { w.equal("mode", w.stat(w.a, dir).Mode&0o777, 0o700) },
		},
		"a write through another link":   {func(w *world) { w.save(w.b, "other/link", []byte("new")) }, renewed(dir + "/1")},
		"a write through the first link": {func(w *world) { w.save(w.b, dir+"/1", []byte("new")) }, renewed("other/link")},
		"removing another link": {
			func(w *world) { w.ok(w.b.FS().Unlink(w.ctx, "other/link")) },
			func(w *world) { w.equal("links", w.stat(w.a, dir+"/1").Links, 1) },
		},
		"rollback": {
			func(w *world) {
				snapshot, err := w.b.FindSnapshot(w.ctx, w.ref("show"), "empty")
				w.ok(err)
				w.ok(second(w.b.Rollback(w.ctx, client.Place{Dir: w.ref("show")}, snapshot, client.RestoreOptions{})))
			},
			missing(dir + "/0"),
		},
	} {
		for _, reachable := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", reachable), func(t *testing.T) {
				run(t, func(w *world) {
					w.ok(w.b.FS().MkdirAll(w.ctx, dir, 0o755))
					w.mkdir(w.b, "other")
					w.mkdir(w.b, "show/.snap/empty")
					task := w.assets(dir, 3)
					w.ok(w.b.FS().Link(w.ctx, dir+"/1", "other/link"))
					limit := 100 * time.Millisecond
					if !reachable {
						w.hideRecalls()
						limit += wire.LeaseTerm
					}
					time.Sleep(quiet)
					for range 2 {
						task()
						w.holds(w.a, "other/link", []byte("old"))
					}
					w.equal("reads under the leases", w.cost(task).MetaReads, 0)
					w.within(limit, func() { c.change(w) })
					w.Net.SetHook(nil)
					c.see(w)
				})
			})
		}
	}
}

// deafen keeps a client from acknowledging recalls. The poll that is under way still brings them.
func (w *world) deafen(name string) {
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropRequest: call.From == name && call.Request.Method == wire.Attend.ID}
	})
}

func TestR17AFileOpenedUnderALeaseOutlivesItsName(t *testing.T) {
	run(t, func(w *world) {
		w.assets("assets", 1)()
		time.Sleep(3 * wire.LongPoll) // That read's pin ends.
		w.stat(w.a, "assets/0")
		at := client.Place{Dir: w.ref("assets"), Name: "0"}
		w.deafen("a")
		var f *client.File
		var err error
		w.equal("reads for the open", w.cost(func() { f, err = w.a.Open(w.ctx, at, client.OpenOptions{}) }).MetaReads, 0)
		w.ok(err)
		w.ok(w.b.FS().Unlink(w.ctx, "assets/0"))
		time.Sleep(25 * time.Second)
		w.equal("the orphan exists", w.a.Exists(w.ctx, f.Node()), true)
		w.Net.SetHook(nil)
		w.ok(f.Close(w.ctx))
		w.ok(w.b.FS().RemoveAll(w.ctx, "assets"))
		w.tidy()
	})
}

func TestR17ASnapshotIsFetchedInBulkAndKept(t *testing.T) {
	run(t, func(w *world) {
		const files = 300
		w.assets("shot", files)
		w.mkdir(w.b, "shot/.snap/s")
		top := w.ref("shot/.snap/s")
		read := func() {
			for i := range files {
				f, err := w.a.Open(w.ctx, client.Place{Dir: top, Name: fmt.Sprint(i)}, client.OpenOptions{})
				w.ok(err)
				w.shows(f, []byte("old"))
				w.ok(f.Close(w.ctx))
			}
		}
		w.atMost("reads for the first time", w.cost(read).MetaReads, 3)
		time.Sleep(time.Minute)
		w.equal("reads for the second time", w.cost(read).MetaReads, 0)
	})
}

func TestR17ABusyReaderOfASnapshotAsksNoShardAndSeesItReplaced(t *testing.T) {
	run(t, func(w *world) {
		w.assets("shot", 1)
		w.mkdir(w.b, "shot/.snap/s")
		read := func() {
			for range 100 {
				w.holds(w.a, "shot/.snap/s/0", []byte("old"))
				time.Sleep(20 * time.Millisecond)
			}
		}
		read()
		asked := 0
		intercept(w, wire.Snapshots, func(*pb.SnapshotsRequest, simnet.Call) simnet.Fate {
			asked++
			return simnet.Fate{}
		})
		read()
		w.equal("lookups of the snapshot's name", asked, 0)
		w.save(w.b, "shot/0", []byte("new"))
		w.within(wire.LeaseTerm+50*time.Millisecond, func() { w.ok(w.b.FS().Rmdir(w.ctx, "shot/.snap/s")) })
		w.fails(second(w.a.FS().Stat(w.ctx, "shot/.snap/s")), syscall.ENOENT)
		w.within(50*time.Millisecond, func() { w.mkdir(w.b, "shot/.snap/s") })
		w.holds(w.a, "shot/.snap/s/0", []byte("new"))
	})
}

func TestR17AReaderThatDeletesASnapshotWaitsOnlyForOtherReaders(t *testing.T) {
	run(t, func(w *world) {
		w.assets("shot", 1)
		read := func(c *client.Client) {
			for range 10 {
				w.holds(c, "shot/.snap/s/0", []byte("old"))
				time.Sleep(5 * time.Millisecond)
			}
		}
		w.mkdir(w.a, "shot/.snap/s")
		read(w.a)
		w.within(50*time.Millisecond, func() { w.ok(w.a.FS().Rmdir(w.ctx, "shot/.snap/s")) })
		w.fails(second(w.a.FS().Stat(w.ctx, "shot/.snap/s")), syscall.ENOENT)

		w.mkdir(w.a, "shot/.snap/s")
		read(w.b)
		read(w.a)
		w.ok(w.a.FS().Rmdir(w.ctx, "shot/.snap/s"))
		w.fails(second(w.b.FS().Stat(w.ctx, "shot/.snap/s")), syscall.ENOENT)
	})
}
