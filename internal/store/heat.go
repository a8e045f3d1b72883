package store

import (
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// A range of a version is hot once it has been read hotReads times in one hotWindow.
	hotReads  = 16
	hotWindow = 2 * time.Second
	// maxCounted bounds the ranges that are counted in one window.
	maxCounted = 1 << 14

	// The answers for hot ranges of up to maxHotAnswer are kept until the window ends, up to hotAnswerBytes
	// in all. For so few bytes, the index and the disk cost a store as much as the sending.
	maxHotAnswer   = 256 << 10
	hotAnswerBytes = 16 << 20
)

// heat counts the reads of the present window. The zero value is ready.
type heat struct {
	mu    sync.Mutex
	began time.Time
	reads map[rangeStart]int

	answers map[rangeStart]*hotAnswer
	bytes   int // Of the answers.
}

// rangeStart includes the offset, so that one client's scattered reads do not add up.
type rangeStart struct {
	id     engine.ID
	offset uint32
}

// hotAnswer is never changed.
type hotAnswer struct {
	asked engine.Range
	reply *pb.ReadReply
	data  []byte
}

// count notes a read, and reports whether what it reads is hot. It also returns the answer, if that is kept.
func (h *heat) count(id engine.ID, r engine.Range) (hot bool, kept *hotAnswer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ageLocked()
	key := rangeStart{id, r.Offset}
	h.reads[key]++
	if answer := h.answers[key]; answer != nil && answer.asked == r {
		kept = answer
	}
	return h.reads[key] >= hotReads, kept
}

// age begins a new window if it is time.
func (h *heat) age() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ageLocked()
}

func (h *heat) ageLocked() {
	if time.Since(h.began) >= hotWindow || len(h.reads) >= maxCounted {
		h.began, h.reads, h.answers, h.bytes = time.Now(), map[rangeStart]int{}, map[rangeStart]*hotAnswer{}, 0
	}
}

// keep copies the data. The caller must not change the reply afterwards.
func (h *heat) keep(id engine.ID, r engine.Range, reply *pb.ReadReply, data []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if key := (rangeStart{id, r.Offset}); h.answers[key] == nil && len(data) <= min(maxHotAnswer, hotAnswerBytes-h.bytes) {
		h.answers[key], h.bytes = &hotAnswer{r, reply, slices.Clone(data)}, h.bytes+len(data)
	}
}

// pooled returns a copy, which the transport puts back in the pool.
func pooled(data []byte) []byte {
	buffer := wire.TakeBuffer(len(data))
	copy(buffer, data)
	return buffer
}
