package writelog_test

import (
	"testing"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
)

// save writes a file and closes it, and returns the barrier for which the close waits.
func (h *host) save(f *file) *writelog.Entry {
	h.write(f, 0, 10)
	h.Release(f)
	barrier := writelog.NewBarrier()
	h.Append(barrier)
	return barrier
}

func TestWritesThatPileUpOnSeveralShardsShareOneStep(t *testing.T) {
	run(t, func(h *host) {
		var closes []*writelog.Entry
		again := newFile(2)
		for _, f := range []*file{newFile(1), again, newFile(1), newFile(2), newFile(3), again, newFile(1)} {
			closes = append(closes, h.save(f))
		}
		for job := range h.jobs {
			h.finish(job)
		}
		h.equal("the first commit's files", len(h.commits[0].Entries[0].Changes), 1)
		h.equal("error", h.answer(0, 0), nil)

		joined := h.commits[1].Steps[0].GetChanges()
		h.equal("commits", len(h.commits), 2)
		h.equal("the files and releases before the second save of one", []int{len(joined.Files), len(joined.Releases)}, []int{4, 4})
		h.equal("the commit is local", h.commits[1].Local, false)
		h.equal("a close is over before its commit", closes[1].Over(), false)
		h.equal("error", h.answer(1, 0), nil)
		h.equal("the last close of those, and the next, are over", []bool{closes[4].Over(), closes[5].Over()}, []bool{true, false})
	})
}

func TestWritesAreNotJoinedPastOneThatIsNotStaged(t *testing.T) {
	run(t, func(h *host) {
		for i := range realm.Shard(8) {
			h.save(newFile(1 + i%2))
		}
		for _, job := range []int{7, 6, 5, 4, 2, 1, 0} {
			h.finish(job)
		}
		h.equal("the first commit's files", len(h.commits[0].Entries[0].Changes), 1)
		h.equal("the commit is local", h.commits[0].Local, true)
	})
}
