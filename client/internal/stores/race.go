package stores

import (
	"context"
	"sync/atomic"
	"time"
)

// A write that runs out of patience moves, but the stores that it leaves may only be slow,
// or the client itself: when a farm starts, every write first has to dial. Starting afresh
// then throws away what is nearly done, and adds to the load. So a small write goes on where
// it was, too, and the first version to have a quorum is taken.
const (
	// maxRaceBytes keeps a write from competing with itself for the client's link.
	maxRaceBytes = 128 << 10
	// raceLimit is how long a write goes on at stores that it has left.
	raceLimit = 5 * time.Second
)

// race is the attempts of one write that are still under way behind the latest.
type race struct {
	winner atomic.Pointer[Staged]
	stop   context.CancelFunc // Nil until one has entered.
}

// enter lets an attempt go on. Later ones must use the context that it returns,
// which ends when there is a winner.
func (r *race) enter(ctx context.Context, out *sending) context.Context {
	if r.stop == nil {
		ctx, r.stop = context.WithCancel(ctx)
	}
	out.pool.calls.Go(func() {
		if out.conclude(out.quorum(ctx, raceLimit)) == nil {
			out.staged.Abandoned = true
			r.winner.CompareAndSwap(nil, out.staged)
			r.stop()
		}
	})
	return ctx
}

func (r *race) end() {
	if r.stop != nil {
		r.stop()
	}
}
