package wire

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A call can be late for two reasons. Its peer may be dead, paused or waiting for a disk, and then the
// caller should turn elsewhere. Or it may be in line: behind other bytes on a slow link, or behind other
// calls at a server that paces its caller. Giving up then throws away a place in the line, and the repeat
// makes the line longer, until every call is late. So limits count only the time for which a call has not moved.

const (
	// lookEvery is how often a call that is late is looked at.
	lookEvery = 100 * time.Millisecond
	// A call that has moved may stall for a quarter of its time in line, within these bounds, whatever its
	// limit. TCP needs over 200 ms to repeat a packet that a full link has dropped, and twice that the next time.
	minStall = 400 * time.Millisecond
	maxStall = 4 * time.Second
)

// Line knows when the calls that are made with one context have last moved. It is safe for concurrent use.
type Line struct {
	outer *Line // It follows these calls too.
	began time.Time

	mu     sync.Mutex
	places []Place
	moved  time.Time // The latest that a Place has told of.
}

// A Place is one call's place in line, as its Network knows it.
type Place interface {
	// Moved returns when the call, or whatever it waits behind, has last moved. It
	// returns zero if the call waits for nothing but its handler.
	Moved() time.Time
}

type lineKey struct{}

// WithLine returns a context whose calls the line follows.
func WithLine(ctx context.Context) (context.Context, *Line) {
	l := &Line{outer: LineOf(ctx), began: time.Now()}
	return l.Follow(ctx), l
}

// Follow returns another context whose calls the line follows.
func (l *Line) Follow(ctx context.Context) context.Context {
	return context.WithValue(ctx, lineKey{}, l)
}

// LineOf returns the line that follows a context's calls, or nil.
func LineOf(ctx context.Context) *Line {
	l, _ := ctx.Value(lineKey{}).(*Line)
	return l
}

// Join makes the line follow a call until Leave. A nil line does nothing.
func (l *Line) Join(p Place) {
	for ; l != nil; l = l.outer {
		l.mu.Lock()
		l.places = append(l.places, p)
		l.mu.Unlock()
	}
}

// Leave undoes Join.
func (l *Line) Leave(p Place) {
	for ; l != nil; l = l.outer {
		l.mu.Lock()
		l.places = slices.DeleteFunc(l.places, func(other Place) bool { return other == p })
		l.mu.Unlock()
	}
}

// look returns when a call was last seen to move, or zero. What happens between two looks may go unseen.
func (l *Line) look() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.places {
		if moved := p.Moved(); moved.After(l.moved) {
			l.moved = moved
		}
	}
	return l.moved
}

// MovedWithin reports whether a call has moved so lately.
func (l *Line) MovedWithin(d time.Duration) bool { return time.Since(l.look()) < d }

// CarriedWithin is MovedWithin for the calls that are under way, without those that only wait for room in a Flow.
func (l *Line) CarriedWithin(d time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.places, func(p Place) bool {
		_, waits := p.(forRoom)
		return !waits && time.Since(p.Moved()) < d
	})
}

// Grace returns how long to wait before asking again, or 0 if no call has moved within the limit.
func (l *Line) Grace(limit time.Duration) time.Duration {
	moved := l.look()
	if moved.IsZero() {
		return 0
	}
	stall := min(max(moved.Sub(l.began)/4, minStall), maxStall)
	return min(max(max(limit, stall)-time.Since(moved), 0), lookEvery)
}

// AfterSilence is time.AfterFunc, but puts f off until no call has moved within the limit.
func (l *Line) AfterSilence(limit time.Duration, f func()) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer // Nil once stopped.
	earliest := time.Now().Add(limit)
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(min(limit, lookEvery), func() {
		mu.Lock()
		defer mu.Unlock()
		if timer == nil {
			return
		}
		if wait := max(l.Grace(limit), min(time.Until(earliest), lookEvery)); wait > 0 {
			timer.Reset(wait)
		} else {
			f()
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			timer.Stop()
			timer = nil
		}
	}
}

// WithSilenceLimit is context.WithTimeout for calls that may have to wait in line.
// At the limit, the context's cause is context.DeadlineExceeded.
func WithSilenceLimit(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	ctx, line := WithLine(ctx)
	stop := line.AfterSilence(limit, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() { stop(); cancel(nil) }
}
