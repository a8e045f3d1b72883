package writelog_test

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/client/internal/writelog"
)

// promptRun is a run whose marker comes back at once.
type promptRun struct{ ended bool }

func (r *promptRun) FindEnd() { r.ended = true }

func (r *promptRun) Progress() writelog.Progress {
	if r.ended {
		return writelog.Returned
	}
	return writelog.Unclear
}

func (r *promptRun) LatestCall() (writelog.Progress, uint64) { return r.Progress(), 0 }

func (h *host) extend(f *file, r *promptRun) {
	p := writelog.Piece{Inode: f, Handle: f, Caller: 1, Call: r, More: true, Offset: writelog.Size(f)}
	h.PieceArrived(p)
	h.WritePiece(p, p.Offset, make([]byte, 1000), nil)
}

func TestAnOperationWaitsForTheCloseOfASmallFrame(t *testing.T) {
	run(t, func(h *host) {
		frame, next, r := newFile(1), newFile(2), new(promptRun)
		h.extend(frame, r)
		h.chmod(1)
		h.equal("the next frame waits", h.MustAwaitTurn(next, 2, true), true)
		h.extend(frame, r)
		h.equal("a marker was sent", r.ended, false)
		h.EndSplitWritesBy(1)
		h.Release(frame)
		h.equal("the next frame waits", h.MustAwaitTurn(next, 2, true), false)
		h.finish(0)
		h.equal("jobs, and steps in the commit", []int{len(h.jobs), len(h.commits[0].Steps)}, []int{1, 2})
	})
}

func TestATurnAlwaysEndsSoon(t *testing.T) {
	for name, meanwhile := range map[string]func(*host, *file, *promptRun){
		"its writer pauses":        func(h *host, _ *file, _ *promptRun) { h.pass(2500 * time.Microsecond) },
		"its writer begins a file": func(h *host, _ *file, _ *promptRun) { h.MustAwaitTurn(newFile(2), 1, true) },
		"an older file is written": func(h *host, _ *file, _ *promptRun) { h.MustAwaitTurn(newFile(2), 2, false) },
		"its writer never stops": func(h *host, f *file, r *promptRun) {
			for range 25 {
				h.pass(700 * time.Microsecond)
				h.extend(f, r)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(h *host) {
				frame, r := newFile(1), new(promptRun)
				h.extend(frame, r)
				h.chmod(1)
				meanwhile(h, frame, r)
				h.equal("the cut has begun", r.ended, true)
				h.equal("the next frame waits", h.MustAwaitTurn(newFile(3), 3, true), false)
			})
		})
	}
}

func TestFramesGetTheirTurnsInOrder(t *testing.T) {
	run(t, func(h *host) {
		frame, second, third, fourth := newFile(1), newFile(2), newFile(3), newFile(4)
		h.extend(frame, new(promptRun))
		for _, f := range []*file{second, third, fourth} {
			h.MustAwaitTurn(f, 0, true)
		}
		h.EndTurn(frame)
		h.equal("the third waits for the second", h.MustAwaitTurn(third, 0, true), true)
		h.LeaveLine(second)
		h.equal("the fourth waits for the third", h.MustAwaitTurn(fourth, 0, true), true)
		h.equal("the third waits for one that has left", h.MustAwaitTurn(third, 0, true), false)
		h.equal("the fourth waits for one that took no turn", h.MustAwaitTurn(fourth, 0, true), false)
	})
}

func TestATurnLastsLongerWhereCommitsAreSlow(t *testing.T) {
	run(t, func(h *host) {
		for i := range 20 {
			h.chmod(1)
			h.pass(time.Second)
			h.equal("error", h.answer(i, 0), nil)
		}
		next := newFile(2)
		h.extend(newFile(1), new(promptRun))
		h.pass(7 * time.Millisecond)
		h.equal("the next frame waits after 7 ms of silence", h.MustAwaitTurn(next, 2, true), true)
		h.pass(2 * time.Millisecond)
		h.equal("and after 9", h.MustAwaitTurn(next, 2, true), false)
	})
}
