package engine

import "sync/atomic"

// pendingReads counts the reads of the disk that are under way, in two batches. New reads
// join the younger batch, so the older one empties unless one of its reads hangs.
type pendingReads struct {
	younger atomic.Uint32
	counts  [2]atomic.Int64
}

// begin returns the count from which the caller takes one when its read has ended.
func (p *pendingReads) begin() *atomic.Int64 {
	count := &p.counts[p.younger.Load()]
	count.Add(1)
	return count
}

// ReadsLinger reports whether a read of the disk has been under way since before the last
// call that said no. Only one goroutine may call it.
func (e *Engine) ReadsLinger() bool {
	older := 1 - e.reading.younger.Load()
	if e.reading.counts[older].Load() > 0 {
		return true
	}
	e.reading.younger.Store(older)
	return false
}
