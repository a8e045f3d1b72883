package wire

import (
	"context"
	"math/rand/v2"
	"time"
)

// tickPhase differs from process to process, so that a farm's machines do not all act at one instant.
var tickPhase = rand.N(time.Hour)

// AwaitTick sleeps for at most a period. All of a process's loops that use it wake together, if their periods
// divide each other. Waking up is most of what an idle process costs. It fails if the context ends first.
//
// Code that runs in the simulation must use Sleep, since a seed does not fix the phase.
func AwaitTick(ctx context.Context, period time.Duration) error {
	return Sleep(ctx, period-(time.Duration(time.Now().UnixNano())+tickPhase)%period)
}
