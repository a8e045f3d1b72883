package diskcache

import (
	"sync"
	"sync/atomic"
	"time"
)

// pauseWanted is how long no work on the disk begins after a TryPause.
const pauseWanted = 100 * time.Millisecond

// gate is passed by all work on the disk. The zero value is open.
type gate struct {
	busy   sync.RWMutex
	wanted atomic.Pointer[time.Time]
}

// enter must not be nested.
func (g *gate) enter() (leave func()) {
	for at := g.wanted.Load(); at != nil && time.Since(*at) < pauseWanted; at = g.wanted.Load() {
		time.Sleep(backlogPoll)
	}
	g.busy.RLock()
	return g.busy.RUnlock
}

// TryPause keeps the cache off its disk until Resume, unless a call is under way there. An exec would wait
// for that one. Repeated tries succeed unless the disk hangs. It may be called on nil, as may Resume.
func (c *Cache) TryPause() bool {
	if c == nil {
		return true
	}
	c.gate.wanted.Store(new(time.Now()))
	return c.gate.busy.TryLock()
}

// Resume ends a pause.
func (c *Cache) Resume() {
	if c != nil {
		c.gate.wanted.Store(nil)
		c.gate.busy.Unlock()
	}
}
