package transport

import (
	"context"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A launch can fill a meta's network before its processors, and saves then queue where the server cannot order them.
// So while very many clients read, a meta keeps timing a call to the rest of its crew. When that
// begins to wait, it spaces out the calls that are not urgent. Their clients wait for the answers, and so send less.

const (
	// launchReaders is how many connections must have read lately, for that to be worth its calls.
	launchReaders = 256
	timeEvery     = 10 * time.Millisecond
	// The time between two such calls is 0, or lies between these.
	minSpacing = 5 * time.Microsecond
	maxSpacing = 500 * time.Microsecond
)

// congestion turns round trips into a spacing. The zero value is ready.
type congestion struct {
	least   time.Duration // It creeps up, since the nearest member may be lost.
	spacing time.Duration
}

func (c *congestion) note(roundTrip time.Duration) {
	if c.least += c.least / 4096; c.least == 0 || roundTrip < c.least {
		c.least = roundTrip
	}
	if roundTrip > 2*c.least+time.Millisecond {
		c.spacing = min(max(c.spacing*3/2, minSpacing), maxSpacing)
	} else if c.spacing = c.spacing * 7 / 8; c.spacing < minSpacing {
		c.spacing = 0
	}
}

// steerSpacing returns when the launch is over.
func (l *backgroundLine) steerSpacing(ctx context.Context) {
	defer l.spacing.Store(0)
	for c := (congestion{}); l.readers.lately() >= launchReaders && wire.Sleep(ctx, timeEvery) == nil; {
		c.note(l.timeCrew(ctx))
		l.spacing.Store(int64(c.spacing))
	}
}

// timeCrew returns how long the first answer takes from the servers that this one sends memos to, or 0 if none comes.
func (n *Network) timeCrew(ctx context.Context) (roundTrip time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, longestRound)
	defer cancel()
	began := time.Now()
	answered := sync.OnceFunc(func() { roundTrip = time.Since(began); cancel() })
	var calls sync.WaitGroup
	n.mu.Lock()
	for to := range n.links {
		if to.memos {
			calls.Go(func() {
				if _, err := n.Call(ctx, to.address, wire.Request{Method: wire.ClockMethod}); err == nil { // A refusal will do.
					answered()
				}
			})
		}
	}
	n.mu.Unlock()
	calls.Wait()
	return roundTrip
}
