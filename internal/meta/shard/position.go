package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// watermark is a position that only rises, and that calls can wait for. Each call is woken
// once. If they waited for the state to change, every commit would wake them all, and any
// client could park thousands on a position that never comes.
type watermark struct {
	value atomic.Uint64

	mu      sync.Mutex
	waiters []waiter
}

type waiter struct {
	position uint64
	reached  chan struct{}
}

func (w *watermark) Load() uint64 { return w.value.Load() }

// Store wakes the calls that wait for this position or a lower one.
func (w *watermark) Store(position uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.value.Store(position)
	w.waiters = slices.DeleteFunc(w.waiters, func(other waiter) bool {
		if other.position <= position {
			close(other.reached)
		}
		return other.position <= position
	})
}

// await reports whether the position was reached before the context ended.
func (w *watermark) await(ctx context.Context, position uint64) bool {
	own := waiter{position, make(chan struct{})}
	w.mu.Lock()
	if w.Load() >= position {
		w.mu.Unlock()
		return true
	}
	w.waiters = append(w.waiters, own)
	w.mu.Unlock()
	select {
	case <-own.reached:
		return true
	case <-ctx.Done():
		w.mu.Lock()
		defer w.mu.Unlock()
		w.waiters = slices.DeleteFunc(w.waiters, func(other waiter) bool { return other == own })
		return false
	}
}
