package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// delayAnswers holds back, for a second from now, the answers to commits whose first step passes a test.
func (w *world) delayAnswers(late func(*pb.Step) bool) {
	reply := after(time.Second)
	intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) (fate simnet.Fate) {
		if late(request.Steps[0]) {
			fate.HoldReply = reply
		}
		return fate
	})
}

// meanwhile starts a call, and returns once that has gone as far as it can.
func meanwhile(do func() error) (wait func() error) {
	defer time.Sleep(100 * time.Millisecond)
	return background(do)
}

// The recall makes the first client release the new file, in a step that crosses shards.
func TestALateAnswerToACreateBringsBackNoLease(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		one, two := w.open(w.a, x+"/frame", create), w.open(w.a, y+"/frame", create)
		w.delayAnswers(func(step *pb.Step) bool { return step.GetMake() != nil })
		var log *client.File
		dir := w.ref(x)
		creating := meanwhile(func() (err error) {
			log, err = w.a.Open(w.ctx, client.Place{Dir: dir, Name: "log"}, client.OpenOptions{Flags: create, Mode: 0o644})
			return err
		})
		for offset := range 2 {
			w.write(one, offset, []byte("1"))
			w.write(two, offset, []byte("2"))
		}
		other := w.open(w.b, x+"/log", os.O_WRONLY)
		w.write(other, 0, []byte("b"))
		w.ok(other.Close(w.ctx))
		w.ok(creating())
		w.write(log, 1, []byte("a"))
		w.write(one, 2, []byte("1"))
		w.ok(errors.Join(log.Close(w.ctx), one.Close(w.ctx), two.Close(w.ctx)))
		w.holds(w.b, x+"/log", []byte("ba"))
		w.holds(w.b, x+"/frame", []byte("111"))
	})
}

// The removal's outcome has no record of the file, so only the name tells which one it changed.
func TestANameThatWasMadeBesideAnotherLaneIsKnownAtItsRemoval(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.a, x+"/f", nil)
		file, link := w.ref(x+"/f"), client.Place{Dir: w.ref(y), Name: "link"}
		w.delayAnswers(func(step *pb.Step) bool { return step.GetLink() != nil })
		linking := meanwhile(func() error { return second(w.a.Link(w.ctx, file, link)) })
		w.save(w.a, x+"/g", nil)
		w.ok(linking())
		w.ok(w.a.Remove(w.ctx, link, false))
		attr, err := w.a.Stat(w.ctx, file, client.Recent)
		w.ok(err)
		w.equal("the links", attr.Links, uint32(1))
	})
}

// The rename's record of the file is ahead of the write's, whose answer comes later.
func TestALateAnswerToAWriteDoesNotHideThatItsFileWasReplaced(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.b, x+"/source", nil)
		w.save(w.b, x+"/f", nil)
		w.ok(w.b.FS().Rename(w.ctx, x+"/f", y+"/f", 0))
		from, to := client.Place{Dir: w.ref(x), Name: "source"}, client.Place{Dir: w.ref(y), Name: "f"}
		f, err := w.a.OpenNode(w.ctx, w.stat(w.b, y+"/f").Node, client.OpenOptions{Flags: os.O_WRONLY})
		w.ok(err)
		w.write(f, 0, []byte("1"))
		w.ok(w.a.Sync(w.ctx))
		start, reply := after(200*time.Millisecond), after(300*time.Millisecond)
		intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) simnet.Fate {
			if request.Local {
				return simnet.Fate{HoldReply: reply}
			}
			return simnet.Fate{HoldRequest: start}
		})
		renaming := meanwhile(func() error { return w.a.Rename(w.ctx, from, to, 0) })
		w.write(f, 1, []byte("2"))
		w.ok(errors.Join(w.a.Sync(w.ctx), renaming()))
		attr, err := f.Stat(w.ctx, client.Recent)
		w.ok(err)
		w.equal("the links", attr.Links, uint32(0))
	})
}

func TestThreadsOfOneMountStopAtAQuotaOnNames(t *testing.T) {
	run(t, func(w *world) {
		const shot = "shows/heron/sq12/sh040" // All below it stays on its shard.
		for _, dir := range []string{"shows", "shows/heron", "shows/heron/sq12", shot} {
			w.mkdir(w.a, dir)
		}
		w.limit(shot, 0, 1)
		dir := w.ref(shot)
		w.holdDecisions(false)
		var makers []func() error
		for _, name := range []string{"a", "b", "c"} {
			makers = append(makers, meanwhile(func() error {
				return second(w.a.Make(w.ctx, client.Place{Dir: dir, Name: name}, client.Spec{Mode: syscall.S_IFDIR | 0o755}))
			}))
		}
		w.fails(second(w.a.Make(w.ctx, client.Place{Dir: dir, Name: "f"}, client.Spec{Mode: 0o644})), syscall.EDQUOT)
		w.ok(makers[0]())
		w.fails(makers[1](), syscall.EDQUOT)
		w.fails(makers[2](), syscall.EDQUOT)
		w.uses(shot, 0, 1)
	})
}

// The file that is renamed keeps a link within the quota, so the answer tells of the room there.
func TestALateAnswerInAnotherLaneBringsBackNoRoomInAQuota(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.a, x+"/old", nil)
		w.ok(second(w.a.Link(w.ctx, w.ref(x+"/old"), client.Place{Dir: w.ref(x), Name: "link"})))
		w.limit(x, 3*mib, 0)
		f := w.open(w.a, x+"/f", create)
		w.delayAnswers(func(step *pb.Step) bool { return step.GetRename() != nil })
		w.fillQuotaBeside(f, meanwhile(func() error { return w.a.FS().Rename(w.ctx, x+"/old", y+"/old", 0) }))
	})
}

func TestALateLeaseBringsBackNoRoomInAQuota(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "shot")
		w.save(w.b, "shot/old", nil)
		w.limit("shot", 3*mib, 0)
		f, old, reply := w.open(w.a, "shot/f", create), w.open(w.a, "shot/old", os.O_WRONLY), after(time.Second)
		intercept(w, wire.Acquire, func(*pb.AcquireRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldReply: reply} })
		w.fillQuotaBeside(f, meanwhile(func() error { return second(old.Append(w.ctx, []byte("x"))) }))
	})
}

// fillQuotaBeside takes 2 MiB of a quota of 3 before another call has returned, and tries for 2 more afterwards.
func (w *world) fillQuotaBeside(f *client.File, other func() error) {
	w.t.Helper()
	w.write(f, 0, noise(1, 2*mib))
	w.ok(errors.Join(w.a.Sync(w.ctx), other()))
	w.fails(second(f.Append(w.ctx, noise(2, 2*mib))), syscall.EDQUOT)
}

// delayRoom holds back, for a second from now, the answers to questions about quotas.
func (w *world) delayRoom() {
	reply := after(time.Second)
	intercept(w, wire.Quotas, func(*pb.QuotasRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldReply: reply} })
}

func TestALateAnswerToAQuestionBringsBackNoRoomInAQuota(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "shot")
		w.limit("shot", 3*mib, 0)
		f, large := w.open(w.a, "shot/f", create), w.open(w.a, "shot/large", create)
		w.delayRoom()
		growing := meanwhile(func() error { return large.Truncate(w.ctx, 4*mib) })
		w.fillQuotaBeside(f, func() error { w.fails(growing(), syscall.EDQUOT); return nil })
	})
}

// The answer includes a commit that was made after the question had been sent.
func TestACommitBesideAQuestionIsNotCountedTwiceInAQuota(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "shot")
		w.limit("shot", 4*mib, 0)
		w.save(w.b, "shot/old", noise(1, 2*mib))
		f, large := w.open(w.a, "shot/f", create), w.open(w.a, "shot/large", create)
		w.ok(w.b.Remove(w.ctx, client.Place{Dir: w.ref("shot"), Name: "old"}, false))
		w.write(f, 0, noise(2, mib))
		start := after(time.Second)
		intercept(w, wire.Quotas, func(*pb.QuotasRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: start} })
		growing := meanwhile(func() error { return large.Truncate(w.ctx, 3*mib) })
		w.ok(errors.Join(w.a.Sync(w.ctx), growing()))
		w.fails(second(f.Append(w.ctx, []byte("x"))), syscall.EDQUOT)
	})
}

// The rename's answer is late, and its record of the file lacks what has been done since.
func TestALateAnswerToARenameUndoesNoLaterChange(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		f := w.open(w.a, x+"/f", create)
		w.write(f, 0, []byte("1"))
		w.delayAnswers(func(step *pb.Step) bool { return step.GetRename() != nil })
		renaming := meanwhile(func() error { return w.a.FS().Rename(w.ctx, x+"/f", y+"/f", 0) })
		w.ok(second(w.a.SetAttr(w.ctx, f.Node(), client.AttrChange{Mode: new(uint32(0o600))})))
		w.write(f, 1, []byte("2"))
		w.ok(f.Sync(w.ctx))
		w.write(f, 2, []byte("3"))
		w.ok(renaming())
		attr, err := f.Stat(w.ctx, client.Recent)
		w.ok(err)
		w.equal("the mode and the size", []uint64{uint64(attr.Mode & 0o777), attr.Size}, []uint64{0o600, 3})
		w.ok(f.Close(w.ctx))
		w.holds(w.b, y+"/f", []byte("123"))
	})
}

// The link's answer leaves a wrong hint of what the name leads to.
func TestALateAnswerToALinkBringsBackNoName(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.a, x+"/f", []byte("old"))
		file, link := w.ref(x+"/f"), client.Place{Dir: w.ref(y), Name: "link"}
		w.delayAnswers(func(step *pb.Step) bool { return step.GetLink() != nil })
		linking := meanwhile(func() error { return second(w.a.Link(w.ctx, file, link)) })
		w.ok(w.a.Remove(w.ctx, link, false))
		w.ok(linking())
		w.fails(second(w.a.Lookup(w.ctx, link)), syscall.ENOENT)
		w.save(w.a, y+"/link", []byte("new"))
		w.holds(w.a, x+"/f", []byte("old"))
	})
}
