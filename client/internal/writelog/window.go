package writelog

import (
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

const (
	minWindow     = 3 << 20
	initialWindow = 8 << 20
	maxWindow     = 32 << 20
	// A job may queue behind the window for drainTime. If nobody has waited behind it for aloneAfter, loneDrainTime applies.
	drainTime     = 8 * time.Millisecond
	loneDrainTime = 100 * time.Millisecond
	aloneAfter    = time.Second
)

// window bounds the bytes that are being staged. Every close waits for all that was written before it,
// so the window is only as large as it takes to keep the link and the disks busy.
type window struct {
	bytes int64 // Stays between minWindow and maxWindow.
	// fastest is the least time that a whole object has taken since staging last paused, or 0. No smaller window would save that part.
	fastest time.Duration
	// waitedFor is when a caller last had to wait for at least minWindow.
	waitedFor time.Time
	// distance is the latest Job.Distance. A job may take it once for its way, and once more in the queue.
	distance time.Duration
}

// staged steers the window by how long a job took. The unstaged bytes include the job's.
func (w *window) staged(bytes, unstaged int64, took time.Duration) {
	if bytes == realm.ObjectSize && (w.fastest == 0 || took < w.fastest) {
		w.fastest = took
	}
	limit, growth := w.fastest+loneDrainTime, bytes
	if time.Since(w.waitedFor) < aloneAfter {
		limit, growth = drainTime+2*w.distance, bytes/4
	}
	switch {
	case unstaged < w.bytes/2:
	case took > limit:
		w.bytes = max(w.bytes-bytes/2, minWindow)
	default:
		w.bytes = min(w.bytes+growth, maxWindow)
	}
	if unstaged == bytes {
		w.fastest = 0
	}
}
