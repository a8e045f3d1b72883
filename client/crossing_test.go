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

// holdDecisions keeps commits across shards undecided for a second, or only the first of them.
func (w *world) holdDecisions(onlyFirst bool) {
	decide, first := make(chan struct{}), make(chan struct{}, 1)
	first <- struct{}{}
	close(first)
	w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		if call.Request.Method == wire.Decide.ID {
			if _, isFirst := <-first; isFirst || !onlyFirst {
				fate.HoldRequest = decide
			}
		}
		return fate
	})
	time.AfterFunc(time.Second, func() { close(decide) })
}

func TestASaveDoesNotWaitForAnotherThreadsRenameAcrossShards(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.a, x+"/f", []byte("f"))
		w.holdDecisions(false)
		renaming := background(func() error { return w.a.FS().Rename(w.ctx, x+"/f", y+"/f", 0) })
		time.Sleep(100 * time.Millisecond) // Both shards have prepared.
		w.within(100*time.Millisecond, func() {
			w.save(w.a, x+"/g", []byte("g"))
			w.ok(w.a.FS().Unlink(w.ctx, x+"/g"))
		})
		w.ok(renaming())
		w.holds(w.b, y+"/f", []byte("f"))
	})
}

func TestADirectoryIsRemovedBesideAnotherThreadsRenameAcrossShards(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.a, x+"/f", []byte("f"))
		w.mkdir(w.a, x+"/tree")
		w.holdDecisions(true)
		renaming := background(func() error { return w.a.FS().Rename(w.ctx, x+"/f", y+"/f", 0) })
		time.Sleep(100 * time.Millisecond)
		tree := client.Place{Dir: w.stat(w.a, x).Node, Name: "tree"}
		w.within(100*time.Millisecond, func() { w.ok(w.a.Remove(w.ctx, tree, true)) })
		w.ok(renaming())
		w.holds(w.b, y+"/f", []byte("f"))
	})
}

func TestP2AMarkerWaitsForFramesThatAreCommittedAcrossShards(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		one, two := w.open(w.a, x+"/frame", create), w.open(w.a, y+"/frame", create)
		for offset := range 2 {
			w.write(one, offset, []byte("1"))
			w.write(two, offset, []byte("2"))
		}
		w.holdDecisions(true)
		dir := w.stat(w.a, x).Node
		var markers []func() error
		for _, mode := range []uint32{syscall.S_IFREG, syscall.S_IFDIR} {
			markers = append(markers, background(func() error {
				return second(w.a.Make(w.ctx, client.Place{Dir: dir, Name: fmt.Sprint(mode)}, client.Spec{Mode: mode | 0o755}))
			}))
		}
		time.Sleep(500 * time.Millisecond)
		for _, mode := range []uint32{syscall.S_IFREG, syscall.S_IFDIR} {
			w.fails(second(w.b.FS().Stat(w.ctx, fmt.Sprint(x, "/", mode))), syscall.ENOENT)
		}
		for _, marker := range markers {
			w.ok(marker())
		}
		w.holds(w.b, x+"/frame", []byte("11"))
		w.holds(w.b, y+"/frame", []byte("22"))
	})
}

// The shard must remember both answers, whichever commit it carries out last.
func TestACommitIsRepeatedBesideOneInAnotherLane(t *testing.T) {
	for name, lostIsLocal := range map[string]bool{"local": true, "crossing": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				x, y := w.twoShards()
				w.save(w.a, x+"/moved", nil)
				w.save(w.a, x+"/removed", nil)
				calls := map[bool]func() error{
					true:  func() error { return w.a.FS().Unlink(w.ctx, x+"/removed") },
					false: func() error { return w.a.FS().Rename(w.ctx, x+"/moved", y+"/moved", 0) },
				}
				lost := false
				intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) (fate simnet.Fate) {
					fate.DropReply = !lost && request.Local == lostIsLocal
					lost = lost || fate.DropReply
					return fate
				})
				first := background(calls[lostIsLocal])
				time.Sleep(100 * time.Millisecond)
				w.within(100*time.Millisecond, func() { w.ok(calls[!lostIsLocal]()) })
				w.ok(first())
				w.fails(second(w.b.FS().Stat(w.ctx, x+"/removed")), syscall.ENOENT)
				w.holds(w.b, y+"/moved", nil)
			})
		})
	}
}

// The removal's outcome has no record of the file, which is on the other shard.
func TestALateAnswerDoesNotHideAChangeInAnotherLane(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.a, x+"/f", nil)
		file := w.stat(w.a, x+"/f").Node
		link := client.Place{Dir: w.stat(w.a, y).Node, Name: "link"}
		reply := make(chan struct{})
		intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) (fate simnet.Fate) {
			if request.Steps[0].GetSetAttr() != nil {
				fate.HoldReply = reply
			}
			return fate
		})
		w.ok(second(w.a.Link(w.ctx, file, link)))
		w.stat(w.a, y+"/link")
		chmod := background(func() error { return second(w.a.SetAttr(w.ctx, file, client.AttrChange{Mode: new(uint32(0o600))})) })
		time.Sleep(50 * time.Millisecond)
		w.ok(w.a.Remove(w.ctx, link, false))
		close(reply)
		w.ok(chmod())
		attr, err := w.a.Stat(w.ctx, file, client.Recent)
		w.ok(err)
		w.equal("the links", attr.Links, uint32(1))
	})
}
