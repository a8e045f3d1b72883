package wire

import (
	"math/rand/v2"
	"time"
)

// UntilOwnMoment returns how long it is until a node's next turn to do what all nodes do once in every period.
// Each number has its own moment in the period. Nodes that started together, or that all waited for the
// same leader, would otherwise stay in step, and every save would meet their burst once in a while.
func UntilOwnMoment(number uint64, period time.Duration, now time.Time) time.Duration {
	own := rand.NewPCG(number, 0).Uint64() >> 1
	return period - time.Duration((own+uint64(now.UnixNano()))%uint64(period))
}
