package store

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/store/engine"
)

// bell wakes one loop. Rings that it has yet to hear count as one.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// await reports whether an event came before the limit, and the context's end.
func await(ctx context.Context, event <-chan struct{}, limit time.Duration) bool {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-event:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

// slots bounds how many of something run at once.
type slots chan struct{}

func (s slots) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slots) give() { <-s }

// arrival is a version that calls are waiting for.
type arrival struct {
	done    chan struct{}
	waiters int
}

// awaitVersion reports whether a sound copy is here, or comes within the limit.
func (s *store) awaitVersion(ctx context.Context, id engine.ID, limit time.Duration) (bool, error) {
	if sound, err := s.engine.Sound(id); sound || err != nil || limit <= 0 {
		return sound, err
	}
	s.mu.Lock()
	a := s.arrivals[id]
	if a == nil {
		a = &arrival{done: make(chan struct{})}
		s.arrivals[id] = a
	}
	a.waiters++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if a.waiters--; a.waiters == 0 && s.arrivals[id] == a {
			delete(s.arrivals, id)
		}
	}()
	if sound, err := s.engine.Sound(id); sound || err != nil {
		return sound, err
	}
	return await(ctx, a.done, limit), nil
}

// arrived follows each write to the engine. Even a version that the store was
// told to keep is judged again, since its release may have come and gone.
func (s *store) arrived(id engine.ID) {
	s.ledger.stage(id)
	s.ledger.stillWanted(id, s.engine.Sound)
	s.mu.Lock()
	if a := s.arrivals[id]; a != nil {
		close(a.done)
		delete(s.arrivals, id)
	}
	s.mu.Unlock()
}
