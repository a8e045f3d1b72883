package writelog_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const mib = realm.ObjectSize

// host stands in for a client. It records what the log starts, and the test says when that ends.
type host struct {
	*writelog.Log
	t       *testing.T
	version uint64
	jobs    []*writelog.Job
	commits []*writelog.Commit
	due     chan func() // What timers want done. The test's goroutine does it, in place of a lock.
}

func run(t *testing.T, test func(*host)) {
	synctest.Test(t, func(t *testing.T) {
		h := &host{t: t, due: make(chan func(), 16)}
		h.Log = writelog.New(h, 64*mib)
		test(h)
	})
}

func (h *host) Stage(job *writelog.Job) func() { h.jobs = append(h.jobs, job); return func() {} }
func (h *host) Send(commit *writelog.Commit)   { h.commits = append(h.commits, commit) }
func (h *host) LastVersion() uint64            { return h.version }
func (h *host) Memory(int) []byte              { return nil }
func (h *host) Progressed()                    {}
func (h *host) SplitWriteEnded(writelog.Inode) {}

func (h *host) After(delay time.Duration, do func()) *time.Timer {
	return time.AfterFunc(delay, func() { h.due <- do })
}

// pass lets time go by.
func (h *host) pass(duration time.Duration) {
	for end := time.After(duration); ; {
		select {
		case do := <-h.due:
			do()
		case <-end:
			return
		}
	}
}

// finish ends a job with the next version number.
func (h *host) finish(job int) {
	h.version++
	h.Staged(h.jobs[job], &stores.Staged{Object: &pb.Object{Index: h.jobs[job].Write.Index, Version: &pb.Version{Number: h.version}}})
}

// answer gives a commit an outcome for each errno.
func (h *host) answer(commit int, errnos ...syscall.Errno) error {
	var outcomes []*pb.Outcome
	for _, errno := range errnos {
		outcomes = append(outcomes, &pb.Outcome{Errno: uint32(errno)})
	}
	err := h.Answered(h.commits[commit], outcomes, func(e *writelog.Entry, _ *pb.Step, _ *pb.Outcome) error {
		for _, ch := range e.Changes {
			ch.Inode.Record().Generation++
			ch.Inode.Record().Size = ch.Size
		}
		return nil
	})
	if err == nil {
		h.Dispatch()
	}
	return err
}

func (h *host) equal(what string, got, want any) {
	h.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		h.t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// file is an inode, and also its only handle.
type file struct {
	record  *pb.Inode
	changes writelog.Changes
}

func newFile(shard realm.Shard) *file {
	return &file{record: &pb.Inode{Ino: uint64(realm.FileIno(shard, 7))}}
}

func (f *file) Ino() realm.Ino                 { return realm.Ino(f.record.Ino) }
func (f *file) Record() *pb.Inode              { return f.record }
func (f *file) Uncommitted() *writelog.Changes { return &f.changes }

func (h *host) write(f *file, offset uint64, length int) {
	h.Write(f, f, offset, make([]byte, length), nil)
}

type chmod struct{ step *pb.Step }

func (c chmod) Step() *pb.Step { return c.step }

// chmod appends an operation on a shard.
func (h *host) chmod(shard realm.Shard) *writelog.Entry {
	e := writelog.NewOperation(chmod{&pb.Step{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: newFile(shard).record.Ino}}}}, false)
	h.Append(e)
	return e
}

func TestNothingOvertakesAWrite(t *testing.T) {
	run(t, func(h *host) {
		h.write(newFile(1), 0, 10)
		operation, barrier := h.chmod(2), writelog.NewBarrier()
		h.Append(barrier)
		h.equal("commits while the write is being staged", len(h.commits), 0)
		h.finish(0)
		h.equal("commits once it is staged", len(h.commits), 1)
		h.equal("the barrier is over", barrier.Over(), false)
		h.equal("error", h.answer(0, 0), nil)
		h.equal("the next commit's shard", h.commits[1].Shard, 2)
		h.equal("the barrier and the operation are over", []bool{barrier.Over(), operation.Over()}, []bool{true, false})
		h.equal("dirty bytes", h.DirtyBytes(), 0)
	})
}

func TestOnlyAnOperationWhoseCallerWaitsIsOvertaken(t *testing.T) {
	run(t, func(h *host) {
		first := h.chmod(1)
		h.chmod(2)
		h.equal("commits side by side", len(h.commits), 2)
		first.Orphan()
		h.chmod(3)
		h.equal("commits behind an orphan", len(h.commits), 2)
	})
}

func TestASplitWritePutsOffTheCutUntilItEnds(t *testing.T) {
	for name, end := range map[string]func(*host, writelog.Piece){
		"silence":         func(h *host, _ writelog.Piece) { h.pass(time.Second) },
		"its caller":      func(h *host, p writelog.Piece) { h.EndSplitWritesBy(p.Caller) },
		"another write":   func(h *host, p writelog.Piece) { p.Offset = 99; h.PieceArrived(p) },
		"a failed piece":  func(h *host, p writelog.Piece) { h.PieceAnswered(p, true) },
		"its final piece": func(h *host, p writelog.Piece) { p.More = false; h.PieceAnswered(p, false) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(h *host) {
				f, other := newFile(1), newFile(2)
				piece := writelog.Piece{Inode: f, Handle: f, Caller: 1, Bytes: 10, More: true}
				h.WritePiece(piece, 0, make([]byte, 10), nil)
				h.PieceAnswered(piece, false)
				h.chmod(1)
				h.EndSplitWritesBy(2)
				h.pass(50 * time.Millisecond)
				h.equal("the change is open", f.changes.Open(), true)
				h.equal("room for the next piece", h.HasRoom(f, f, true), true)
				h.equal("room for another split write", h.HasRoom(other, other, true), false)
				end(h, piece)
				h.equal("the change is open", f.changes.Open(), false)
			})
		})
	}
}

func TestAVersionThatALaterChangeNeedsIsNotSettled(t *testing.T) {
	run(t, func(h *host) {
		h.write(newFile(1), 0, 10)
		h.Cut()
		h.write(newFile(2), mib, mib) // It is staged early, and gets the lower number.
		h.finish(1)
		h.finish(0)
		h.equal("settled", h.commits[0].Steps[0].GetChanges().Settled, 1)
		h.equal("error", h.answer(0, 0), nil)
		h.Cut()
		h.equal("settled", h.commits[1].Steps[0].GetChanges().Settled, 3)
		h.equal("error", h.answer(1, 0), nil)
		h.pass(time.Second)
		h.equal("shards told of the floor afterwards", h.commits[2].Steps[0].GetChanges().SettleOn, []int{1})
	})
}

func TestAStepWithoutHoldersIsOfferedAgainOnlyOnceItIsRestaged(t *testing.T) {
	run(t, func(h *host) {
		h.write(newFile(1), mib, 2*mib)
		h.Cut()
		h.finish(0)
		h.finish(1)
		h.equal("error", h.answer(0, syscall.EAGAIN), nil)
		h.equal("refusals and commits", []int{h.commits[0].Refusals(), len(h.commits)}, []int{1, 1})
		h.equal("restaged", h.Restage(h.commits[0], func(s *pb.Staged) bool { return s.Object.Index == 1 }), 1)
		h.finish(2)
		objects := h.commits[1].Steps[0].GetChanges().Files[0].Objects
		h.equal("versions", []uint64{objects[0].Object.Version.Number, objects[1].Object.Version.Number}, []int{1, 3})
	})
}

func TestTheWindowHoldsBackOnlyFilesThatAreStaging(t *testing.T) {
	run(t, func(h *host) {
		stream, frame := newFile(1), newFile(2)
		for index := uint64(1); h.HasRoom(stream, stream, false); index++ {
			h.write(stream, index*mib, mib)
		}
		h.equal("objects in the window", len(h.jobs), 8)
		h.equal("room for a frame", h.HasRoom(frame, frame, false), true)
		h.finish(0)
		h.equal("room for the stream", h.HasRoom(stream, stream, false), true)
	})
}

func TestAnEndedLogTellsWhatMayHaveBeenApplied(t *testing.T) {
	run(t, func(h *host) {
		f, unknown, unsent := newFile(1), errors.New("unknown"), errors.New("unsent")
		inFlight := h.chmod(1)
		h.write(f, 0, 10)
		waiting := h.chmod(2)
		h.End(unknown, unsent)
		h.Staged(h.jobs[0], nil)
		h.equal("error of a late answer", h.answer(0, 0), nil)
		h.equal("errors", []error{inFlight.Err(), waiting.Err()}, []error{unknown, unsent})
		h.equal("changes, dirty bytes and commits", []int{len(f.changes), int(h.DirtyBytes()), len(h.commits)}, []int{0, 0, 1})
	})
}

func TestOnlyAStreamThatIsAloneGetsTheWholeWindow(t *testing.T) {
	run(t, func(h *host) {
		stream, finished := newFile(1), 0
		h.Log = writelog.New(h, 1<<40)
		object := [][]byte{make([]byte, mib)}
		round := func(meanwhile func()) (objects int) { // Each takes as long as a spinning disk's sync.
			for h.HasRoom(stream, stream, false) {
				h.Write(stream, stream, uint64(len(h.jobs)+1)*mib, object[0], object)
			}
			meanwhile()
			h.pass(20 * time.Millisecond)
			for objects = len(h.jobs) - finished; finished < len(h.jobs); finished++ {
				h.finish(finished)
			}
			return objects
		}
		after := func(rounds int, meanwhile func()) (objects int) {
			for range rounds {
				objects = round(meanwhile)
			}
			return objects
		}
		h.equal("objects in the window of a lone stream", after(10, func() {}), 32)
		h.equal("objects in the window beside other calls", after(10, func() { h.chmod(2) }), 3)
	})
}

// unclearRun is a run whose marker is still on its way.
type unclearRun struct{}

func (unclearRun) FindEnd()                                {}
func (unclearRun) Progress() writelog.Progress             { return writelog.Unclear }
func (unclearRun) LatestCall() (writelog.Progress, uint64) { return writelog.Unclear, 0 }

func TestACloseStagesAheadUnlessTheWriteGoesOn(t *testing.T) {
	for patience, jobs := range map[time.Duration]int{0: 1, time.Second: 0} {
		run(t, func(h *host) {
			f := newFile(1)
			h.WritePiece(writelog.Piece{Inode: f, Handle: f, Call: unclearRun{}, More: true, Patience: patience}, 0, make([]byte, 1000), nil)
			h.KeepsLease(f, false)
			h.EndTurn(f)
			h.Append(writelog.NewBarrier())
			h.equal("jobs", len(h.jobs), jobs)
		})
	}
}
