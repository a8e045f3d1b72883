package oplog

import (
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// maxRuns is how many local commits in a row are cheaper than one across
// shards, which takes a prepare, a timeline entry and an apply.
const maxRuns = 3

// Span places a delta in its stretch: the serial numbers of its first and last
// writes, and the shard of its file.
type Span struct {
	Shard       realm.Shard
	First, Last uint64
}

// Split divides a stretch, whose spans ascend by First, into steps, and returns
// how many spans each step takes. It splits only where every write on one side
// came before every write on the other, and only if that leaves a few steps of
// one shard each.
func Split(spans []Span) []int {
	var steps []int
	var last uint64
	for i, span := range spans {
		if i == 0 || span.Shard != spans[i-1].Shard {
			if (i > 0 && span.First < last) || len(steps) == maxRuns {
				return []int{len(spans)}
			}
			steps = append(steps, 0)
		}
		steps[len(steps)-1]++
		last = max(last, span.Last)
	}
	return steps
}

// Traits are what decides when an entry of the log is committed.
type Traits struct {
	// Shard is where its step is offered, or 0 for a barrier, which has no step.
	Shard realm.Shard
	// Ordered says that its caller has moved on, so that nothing may overtake it.
	// One whose caller still waits is concurrent with all that follows.
	Ordered bool
	// Ready says that its data is staged.
	Ready bool
	// Crosses says that its step may need other shards. The timeline orders such
	// attempts by session, so no other commit may be in flight beside it.
	Crosses bool
	// Offered says that it is in a commit in flight.
	Offered bool
	// Bytes bounds the size of its step.
	Bytes int
}

// Entry is an element of the log.
type Entry interface{ Traits() Traits }

// Pick returns the entries of a commit that may start now, all for one shard that
// has none in flight. If the first of them crosses, nothing is in flight.
func Pick[E Entry](log []E) []E {
	var busy []realm.Shard
	for _, entry := range log {
		if traits := entry.Traits(); traits.Offered && traits.Crosses {
			return nil
		} else if traits.Offered && !slices.Contains(busy, traits.Shard) {
			busy = append(busy, traits.Shard)
		}
	}
	var batch []E
	var shard realm.Shard
	bytes := 0
	for _, entry := range log {
		traits := entry.Traits()
		fits := traits.Shard == shard && bytes+traits.Bytes <= wire.MaxCommitBytes && !traits.Crosses
		if len(batch) == 0 {
			fits = !slices.Contains(busy, traits.Shard) && (!traits.Crosses || len(busy) == 0)
		}
		if traits.Shard != 0 && traits.Ready && fits {
			batch, shard, bytes = append(batch, entry), traits.Shard, bytes+traits.Bytes
		} else if traits.Ordered {
			break
		}
		// One that crosses goes alone, or waits for its turn and must not starve.
		if traits.Crosses || len(batch) == wire.MaxSteps {
			break
		}
	}
	return batch
}
