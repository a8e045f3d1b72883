// Package rounds lets many callers share one call to another node, where each needs a call that began after
// it asked. It keeps nothing that must survive a crash.
package rounds

import (
	"context"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// Queue makes one call at a time. Those who join during a round share the next.
type Queue struct {
	wanted chan struct{}

	mu    sync.Mutex
	next  chan struct{} // Nil until somebody joins.
	began time.Time     // Of the round that is under way, or zero.
}

// New returns a queue that needs a goroutine in Run.
func New() *Queue { return &Queue{wanted: make(chan struct{}, 1)} }

// Join returns a channel that is closed once a call that begins later has succeeded. That may never happen.
func (q *Queue) Join() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = make(chan struct{})
		q.wanted <- struct{}{} // There is room, since Run takes this before it takes the round.
	}
	return q.next
}

// Age returns for how long the present round has gone on, or 0 if there is none.
func (q *Queue) Age() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.began.IsZero() {
		return 0
	}
	return time.Since(q.began)
}

// Run makes the calls until the context ends. It repeats each until it succeeds.
func (q *Queue) Run(ctx context.Context, call func() error) {
	for {
		select {
		case <-q.wanted:
		case <-ctx.Done():
			return
		}
		q.mu.Lock()
		done := q.next
		q.next, q.began = nil, time.Now()
		q.mu.Unlock()
		for backoff := (wire.Backoff{}); call() != nil; {
			if backoff.Wait(ctx) != nil {
				return
			}
		}
		q.mu.Lock()
		q.began = time.Time{}
		q.mu.Unlock()
		close(done)
	}
}
