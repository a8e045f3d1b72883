package mount

import (
	"maps"
	"sync"
	"time"
)

// walkPatience is how long a call counts as sent back, if its second walk leads to no request.
const walkPatience = 10 * time.Second

// expectedCalls has the calls from which a further request is expected. One that was
// answered ESTALE, say, is started again once. K is whatever tells calls apart.
type expectedCalls[K comparable] struct {
	mu    sync.Mutex
	since map[K]time.Time
}

func (r *expectedCalls[K]) add(call K) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.since == nil {
		r.since = map[K]time.Time{}
	}
	maps.DeleteFunc(r.since, func(_ K, at time.Time) bool { return time.Since(at) > walkPatience })
	r.since[call] = time.Now()
}

func (r *expectedCalls[K]) has(call K) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	at, found := r.since[call]
	return found && time.Since(at) <= walkPatience
}

func (r *expectedCalls[K]) remove(call K) (found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, found = r.since[call]
	delete(r.since, call)
	return found
}
