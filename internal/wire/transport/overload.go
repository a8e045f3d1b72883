package transport

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// A server is behind if so many goroutines wait for each processor.
	runnablePerProcessor = 16
	// It is also behind if a new connection waits so long for the handshakes before it.
	slowAccept = 50 * time.Millisecond
	// behindFor is how long that counts, since such a queue comes and goes.
	behindFor = 2 * time.Second
	// With fewer callers than this, each is heard in time even by a server that is behind.
	manyCallers = 256
)

// runQueueRoom returns how many more goroutines may want a processor. It is negative if too many do.
func runQueueRoom() int {
	count := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(count)
	return runnablePerProcessor*runtime.GOMAXPROCS(0) - int(count[0].Value.Uint64())
}

// lag is when a server was last behind.
type lag struct{ at atomic.Pointer[time.Time] }

func (l *lag) note() { l.at.Store(new(time.Now())) }

func (l *lag) lately() bool {
	at := l.at.Load()
	return at != nil && time.Since(*at) < behindFor
}

// Overloaded implements wire.LoadReporter.
func (n *Network) Overloaded() bool {
	s := n.own.Load()
	if s == nil || s.callers.Load() < manyCallers {
		return false
	}
	if runQueueRoom() < 0 {
		s.budget.background.behind.note()
	}
	return s.budget.background.behind.lately()
}
