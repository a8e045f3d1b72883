package writelog_test

import (
	"testing"

	"github.com/realmfs/realmfs/client/internal/writelog"
)

// halfQueuedFrame returns a file whose first piece is being committed, and whose second is in the open stretch.
func (h *host) halfQueuedFrame() *file {
	frame := newFile(1)
	h.write(frame, 0, 1000)
	h.Append(writelog.NewBarrier())
	h.finish(0)
	h.write(frame, 1000, 1000)
	return frame
}

func TestCallsShareTheNextCutWhileAPieceOfAFrameIsQueued(t *testing.T) {
	run(t, func(h *host) {
		frame := h.halfQueuedFrame()
		var barriers []*writelog.Entry
		for range 10 {
			barriers = append(barriers, writelog.NewBarrier())
			h.Append(barriers[len(barriers)-1])
			h.write(frame, writelog.Size(frame), 1000)
		}
		h.chmod(2)
		h.Release(frame)
		h.equal("error", h.answer(0, 0), nil)
		h.equal("jobs and commits", []int{len(h.jobs), len(h.commits)}, []int{2, 1})
		h.equal("the first barrier is over", barriers[0].Over(), false)
		h.finish(1)
		h.equal("releases", len(h.commits[1].Steps[0].GetChanges().Releases), 1)
		h.equal("error", h.answer(1, 0), nil)
		h.equal("the last barrier is over", barriers[9].Over(), true)
		h.equal("the operation's shard, and dirty bytes", []any{h.commits[2].Shard, h.DirtyBytes()}, []int{2, 0})
	})
}

func TestNoLaterWriteSharesTheCutOfAnOperationWhoseCallerHasGone(t *testing.T) {
	run(t, func(h *host) {
		frame := h.halfQueuedFrame()
		h.Orphan(h.chmod(2))
		h.write(frame, 2000, 1000)
		h.equal("error", h.answer(0, 0), nil)
		h.finish(1)
		h.equal("the size before the operation", h.commits[1].Steps[0].GetChanges().Files[0].Size, 2000)
	})
}
