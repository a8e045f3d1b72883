package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// TestLeasesWithoutTerms is TestLeases in which three of the four readers trust no clock. Their
// reads come in walks, and each must be as new as all that was complete when its walk began.
func TestLeasesWithoutTerms(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error { return newLibrary(t, "reader0", "reader2", "reader3").run() })
}

// walk is a series of a patron's reads.
type walk struct {
	client.Walk
	began uint64 // By library.events.
	ends  time.Time
}

// continueWalk returns the context of a patron's next read, and the event at which that counts as begun.
func (r *patron) continueWalk(ctx context.Context, s *shelf) (_ context.Context, from uint64) {
	if r.client.TrustsClocks() {
		return ctx, r.events.Add(1)
	}
	if time.Now().After(r.series.ends) || r.random.IntN(6) == 0 {
		began := r.events.Add(1)
		r.series = walk{r.client.BeginWalk(s.top), began, time.Now().Add(2 * wire.LeaseTerm)}
	}
	return r.series.Context(ctx), r.series.began
}
