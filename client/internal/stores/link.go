package stores

import (
	"slices"
	"time"
)

// linkSpeed is a lower bound on the speed of this client's link, from its latest large writes.
// Pool.mu guards it, and the zero value is ready.
type linkSpeed struct {
	bytesPerSecond [16]float64
	writes         int
}

// note takes the time until a store confirmed a write, less the time for which the store had the bytes.
func (l *linkSpeed) note(bytes int, took time.Duration) {
	l.bytesPerSecond[l.writes%len(l.bytesPerSecond)] = float64(bytes) / took.Seconds()
	l.writes++
}

// carries reports whether the link has been seen to take so many bytes within a time.
func (l *linkSpeed) carries(bytes int, within time.Duration) bool {
	return float64(bytes) <= slices.Max(l.bytesPerSecond[:])*within.Seconds()
}
