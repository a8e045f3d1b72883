package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// unfinished has client b take a snapshot, and reports whether that caught a file open.
func (w *world) unfinished(path string) bool {
	w.t.Helper()
	name := fmt.Sprint(".snap/", len(w.snapshotsOf("/")))
	w.mkdir(w.b, name)
	return w.stat(w.b, name+"/"+path).Writing
}

func (w *world) halfSaved(c *client.Client, path string) *client.File {
	w.t.Helper()
	f := w.open(c, path, create)
	w.write(f, 0, []byte("half"))
	w.ok(f.Sync(w.ctx))
	return f
}

func TestARollbackElsewhereLeavesOpenFilesUnfinished(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "victim", []byte("old"))
		w.mkdir(w.a, ".snap/old")
		victim, empty, synced := w.open(w.a, "victim", create), w.open(w.a, "empty", create), w.halfSaved(w.a, "synced")
		w.write(victim, 0, []byte("new"))
		w.ok(w.a.Sync(w.ctx))
		rollBack := func(c *client.Client, name string) client.Snapshot {
			undo, err := c.Rollback(w.ctx, client.Place{Dir: client.Root, Name: name}, w.snapshotsOf("/")[0], client.RestoreOptions{})
			w.ok(err)
			time.Sleep(5 * time.Second)
			w.equal("with nothing written", w.unfinished("empty"), true)
			w.equal("after an fsync", w.unfinished("synced"), true)
			return undo
		}
		w.equal("commits, which give up the void lease", w.cost(func() {
			undo := rollBack(w.b, "victim")
			w.equal("in the undo snapshot", w.stat(w.b, ".snap/"+undo.Name+"/victim").Writing, true)
		}).Commits, 1)
		w.within(0, func() { w.write(empty, 0, nil) }) // It has kept its lease.
		w.equal("the copy that came back", w.unfinished("victim"), false)
		w.fails(second(victim.WriteAt(w.ctx, []byte("x"), 0)), syscall.ESTALE)
		rollBack(w.a, "victim")
		w.ok(empty.Close(w.ctx))
		w.ok(synced.Close(w.ctx))
		time.Sleep(10 * time.Millisecond)
		w.equal("when closed", w.unfinished("empty") || w.unfinished("synced"), false)
	})
}

func TestAFileIsUnfinishedUntilEachWriterHasClosed(t *testing.T) {
	run(t, func(w *world) {
		first := w.open(w.a, "f", create)
		w.ok(w.halfSaved(w.b, "f").Close(w.ctx)) // It recalls the lease.
		w.equal("after a later writer's close", w.unfinished("f"), true)
		w.open(w.a, "f", os.O_RDONLY)
		w.ok(first.Close(w.ctx))
		w.equal("with only a reader left", w.unfinished("f"), false)
		w.halfSaved(w.a, "g")
		w.fence(w.a)
		w.equal("after a fence", w.unfinished("g"), true)
	})
}

func TestALateWordOfACloseSparesTheNextSave(t *testing.T) {
	run(t, func(w *world) {
		var late atomic.Pointer[pb.FinishedRequest]
		intercept(w, wire.Finished, func(request *pb.FinishedRequest, _ simnet.Call) simnet.Fate {
			late.Store(request)
			return simnet.Fate{}
		})
		w.ok(w.halfSaved(w.a, "f").Close(w.ctx))
		w.halfSaved(w.a, "f")
		w.ok(second(wire.Finished.Ask(w.ctx, w.Router, 1, late.Load())))
		w.equal("at once", w.unfinished("f"), true)
		time.Sleep(10 * time.Second)
		w.equal("later", w.unfinished("f"), true)
	})
}

func TestMarksOutliveALeaderAndSoDoesWordOfAClose(t *testing.T) {
	run(t, func(w *world) {
		w.halfSaved(w.a, "open")
		w.ok(w.halfSaved(w.a, "closed").Close(w.ctx))
		time.Sleep(5 * time.Millisecond) // The leader has heard, and has written nothing.
		w.equal("before the crash", w.stat(w.b, "closed").Writing, true)
		for _, meta := range w.Metas {
			meta.Kill()
		}
		for _, meta := range w.Metas {
			meta.Start()
		}
		time.Sleep(20 * time.Second)
		w.equal("open", w.unfinished("open"), true)
		w.equal("closed", w.unfinished("closed"), false)
	})
}

func TestAFileStaysUnfinishedWhenItsWriterIsFenced(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "shot")
		w.halfSaved(w.a, "shot/marked")
		w.open(w.a, "shot/leased", create)
		w.save(w.a, "shot/closed", []byte("whole"))
		w.ok(w.halfSaved(w.a, "shot/just closed").Close(w.ctx))
		time.Sleep(5 * time.Millisecond) // The leader has heard, and has written nothing.
		w.fence(w.a)
		time.Sleep(time.Minute)
		for name, want := range map[string]bool{"marked": true, "leased": true, "closed": false, "just closed": false} {
			w.equal(name, w.unfinished("shot/"+name), want)
		}
		w.ok(w.open(w.b, "shot/marked", os.O_WRONLY).Close(w.ctx))
		w.equal("after a close that wrote nothing", w.unfinished("shot/marked"), true)
		again := w.halfSaved(w.b, "shot/marked")
		w.equal("while it is written again", w.unfinished("shot/marked"), true)
		w.ok(again.Close(w.ctx))
		time.Sleep(time.Second)
		w.equal("once that is closed", w.unfinished("shot/marked"), false)
	})
}

func TestOnlyAFreshStartFinishesAFileBeforeItsEarlierWriterIsFenced(t *testing.T) {
	run(t, func(w *world) {
		w.halfSaved(w.a, "patched")
		w.halfSaved(w.a, "replaced")
		resumed := w.halfSaved(w.a, "resumed")
		w.ok(w.halfSaved(w.b, "patched").Close(w.ctx))
		w.save(w.b, "replaced", []byte("whole"))
		w.save(w.b, "resumed", []byte("whole"))
		w.write(resumed, 4, []byte("more"))
		w.ok(w.a.Sync(w.ctx))
		rival := w.open(w.b, "resumed", os.O_WRONLY)
		w.ok(rival.AwaitOtherWriter(w.ctx)) // The first writer is left with a mark.
		w.ok(rival.Close(w.ctx))
		w.fence(w.a)
		time.Sleep(time.Second)
		for name, want := range map[string]bool{"patched": true, "replaced": false, "resumed": true} {
			w.equal(name, w.unfinished(name), want)
		}
	})
}

func TestAFailedTaskLeavesUnfinishedOnlyWhatItHasBegun(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.b, "opened", []byte("whole"))
		origin := client.Origin{Tasks: []*client.Task{new(client.Task)}}
		files := map[string]*client.File{"begun": w.halfSaved(w.a, "begun"), "opened": w.open(w.a, "opened", os.O_WRONLY)}
		origin.Fail()
		for name, f := range files {
			w.fails(second(f.WriteAt(client.WithOrigin(w.ctx, &origin), []byte("rest"), 4)), syscall.EIO)
			w.ok(f.Close(w.ctx))
			time.Sleep(time.Second)
			w.equal(name, w.unfinished(name), name == "begun")
		}
	})
}

func TestOnlyFinishedContentsCountAsDisplaced(t *testing.T) {
	run(t, func(w *world) {
		restarted := w.halfSaved(w.a, "restarted")
		w.ok(restarted.Truncate(w.ctx, 0))
		w.write(restarted, 0, []byte("whole"))
		w.ok(restarted.Close(w.ctx))
		w.halfSaved(w.a, "half saved")
		w.save(w.a, "untouched", []byte("first"))
		time.Sleep(time.Second)
		w.write(w.open(w.a, "untouched", create), 0, []byte("never committed"))
		w.fence(w.a)
		time.Sleep(time.Second)
		for name, want := range map[string]bool{"half saved": false, "untouched": true} {
			w.equal(name+" is abandoned", w.stat(w.b, name).Abandoned(), true)
			w.save(w.b, name, []byte("retry"))
			w.equal(name, w.stat(w.b, name).History().Displaced != 0, want)
		}
		w.equal("restarted", w.stat(w.b, "restarted").History(), client.History{})
	})
}

func TestACopyOfAnUnfinishedFileIsUnfinished(t *testing.T) {
	run(t, func(w *world) {
		f := w.halfSaved(w.a, "f")
		w.mkdir(w.b, ".snap/half")
		w.write(f, 4, []byte("rest"))
		w.ok(f.Close(w.ctx))
		w.ok(second(w.b.Rollback(w.ctx, client.Place{Dir: client.Root, Name: "f"}, w.snapshotsOf("/")[0], client.RestoreOptions{})))
		w.holds(w.b, "f", []byte("half"))
		w.equal("the copy", w.unfinished("f"), true)
	})
}

func TestAClientThatStopsRightAfterACloseLeavesItsFileFinished(t *testing.T) {
	run(t, func(w *world) {
		w.halfSaved(w.a, "open")
		w.ok(w.halfSaved(w.a, "closed").Close(w.ctx))
		w.ok(w.a.Close(w.ctx))
		w.a = w.Connect("c")
		time.Sleep(time.Second)
		w.equal("open", w.unfinished("open"), true)
		w.equal("closed", w.unfinished("closed"), false)
	})
}

// Neither a release without writes nor the word of a close has a caller who waits for it.
func TestAClientThatStopsWaitsUntilItsClosesAreKnown(t *testing.T) {
	// Each writes a file and closes it, and calls hold before the part that is to be late.
	for name, leave := range map[string]func(w *world, hold func()){
		"the release": func(w *world, hold func()) {
			f := w.open(w.a, "f", create)
			w.write(f, 0, []byte("whole"))
			other := w.open(w.a, "f", os.O_WRONLY) // It keeps the lease.
			w.ok(f.Close(w.ctx))
			hold()
			w.ok(other.Close(w.ctx))
		},
		"a release that leaves a mark": func(w *world, hold func()) {
			f := w.open(w.a, "f", create)
			hold()
			rival := w.open(w.b, "f", os.O_WRONLY)
			go func() { w.ok(errors.Join(rival.AwaitOtherWriter(w.ctx), rival.Close(w.ctx))) }()
			time.Sleep(100 * time.Millisecond)
			w.ok(f.Close(w.ctx))
		},
		"the word": func(w *world, hold func()) {
			f := w.halfSaved(w.a, "f")
			hold()
			w.ok(f.Close(w.ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				leave(w, func() {
					arrival := after(3 * time.Second)
					w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
						if call.From == "a" && slices.Contains([]uint16{wire.Commit.ID, wire.Finished.ID, wire.Attend.ID}, call.Request.Method) {
							fate.HoldRequest = arrival
						}
						return fate
					})
				})
				w.ok(w.a.Close(w.ctx))
				w.a = w.Connect("c")
				time.Sleep(5 * time.Second)
				w.equal("unfinished", w.unfinished("f"), false)
			})
		})
	}
}

func TestAFileThatAStoppingClientCutsOffStaysUnfinished(t *testing.T) {
	run(t, func(w *world) {
		marked, leased, slow := w.halfSaved(w.a, "marked"), w.open(w.a, "leased", create), w.halfSaved(w.a, "slow")
		w.write(leased, 0, []byte("half"))
		arrival := after(time.Second)
		intercept(w, wire.Finished, func(*pb.FinishedRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: arrival} })
		w.ok(slow.Close(w.ctx))
		stopped := make(chan error)
		go func() { stopped <- w.a.Close(w.ctx) }()
		time.Sleep(100 * time.Millisecond)
		for _, f := range []*client.File{marked, leased} {
			w.equal("a write is refused", second(f.WriteAt(w.ctx, []byte("rest"), 4)) != nil, true)
			_ = f.Release(w.ctx) // Its program has given up.
		}
		w.ok(<-stopped)
		w.a = w.Connect("c")
		time.Sleep(5 * time.Second)
		for name, want := range map[string]bool{"marked": true, "leased": true, "slow": false} {
			w.equal(name, w.unfinished(name), want)
		}
	})
}

func TestAFileWhoseWriterDiesAsItsClientStopsStaysUnfinished(t *testing.T) {
	run(t, func(w *world) {
		f, slow := w.halfSaved(w.a, "frame"), w.halfSaved(w.a, "slow")
		ended, cancel := context.WithCancel(w.ctx)
		cancel()
		w.Net.Pause("a")
		time.Sleep(15 * time.Second) // Changes now wait for a heartbeat.
		f.Abandon(ended, func(string) bool { return true })
		_, _ = f.Release(ended), slow.Release(ended) // The client waits for the word of the second.
		time.AfterFunc(100*time.Millisecond, func() { w.Net.Resume("a") })
		w.ok(w.a.Close(w.ctx))
		w.a = w.Connect("c")
		time.Sleep(5 * time.Second)
		w.equal("unfinished", w.unfinished("frame"), true)
	})
}

func TestAFileWhoseWriterDiesInAnOutageStaysUnfinished(t *testing.T) {
	run(t, func(w *world) {
		f := w.halfSaved(w.a, "frame")
		w.Net.Pause("a")
		dying, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		f.Abandon(dying, func(string) bool { return true })
		w.ok(f.Release(w.ctx))
		w.Net.Resume("a")
		for range 50 {
			w.equal("unfinished", w.unfinished("frame"), true)
			time.Sleep(100 * time.Millisecond)
		}
		w.save(w.b, "frame", []byte("whole"))
		w.equal("once it has been written again", w.unfinished("frame"), false)
	})
}

// Otherwise the copy would differ from the live tree, and the next transfer would take that for somebody's change.
func TestACopyHasItsReceiversClosesWhateverBecomesOfTheWord(t *testing.T) {
	for name, fate := range map[string]simnet.Fate{"lost": {DropRequest: true}, "told to a leader that crashes": {}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				f := w.halfSaved(w.a, "f")
				time.Sleep(100 * time.Millisecond)
				intercept(w, wire.Finished, func(*pb.FinishedRequest, simnet.Call) simnet.Fate { return fate })
				w.ok(f.Close(w.ctx))
				if time.Sleep(5 * time.Millisecond); !fate.DropRequest {
					late := after(2 * time.Second)
					intercept(w, wire.Attend, func(*pb.AttendRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: late} })
					w.leaderOf(1).Kill()
				}
				w.ok(second(w.a.CreateSnapshot(w.ctx, client.Root, "copy", client.SnapshotOptions{Origin: 7})))
				w.equal("unfinished", w.stat(w.b, ".snap/copy/f").Writing, false)
			})
		})
	}
}
