package oplog

import (
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// MaxRuns is how many local commits in a row are cheaper than one across
// shards, which takes a prepare, a timeline entry and an apply.
const MaxRuns = 3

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
			if (i > 0 && span.First < last) || len(steps) == MaxRuns {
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
	// Crosses says that its step may need other shards. Such a step has a commit
	// and a lane of its own.
	Crosses bool
	// Offered says that it is in a commit in flight.
	Offered bool
	// Bytes bounds the size of its step.
	Bytes int
}

// Entry is an element of the log.
type Entry interface{ Traits() Traits }

// flight is what a log has in flight.
type flight struct {
	shards   []realm.Shard // Each has a local commit. Those all share one lane.
	crossing int           // How many of the other lanes are taken.
}

func flightOf[E Entry](log []E) (f flight) {
	for _, entry := range log {
		switch traits := entry.Traits(); {
		case !traits.Offered:
		case traits.Crosses:
			f.crossing++
		case !slices.Contains(f.shards, traits.Shard):
			f.shards = append(f.shards, traits.Shard)
		}
	}
	return f
}

// admits reports whether a commit may start with an entry. Writes that cross wait for the local commits:
// they may give up a lease that one of those has won, whose answer would then bring it back.
func (f flight) admits(traits Traits) bool {
	if traits.Crosses {
		return !traits.Offered && f.crossing < wire.Lanes-1 && (!traits.Ordered || len(f.shards) == 0)
	}
	return !slices.Contains(f.shards, traits.Shard)
}

// Pick returns the entries of a commit that may start now. They are either one entry that
// crosses, or entries for one shard that has no local commit in flight.
func Pick[E Entry](log []E) []E {
	inFlight := flightOf(log)
	var batch []E
	var shard realm.Shard
	bytes := 0
	for _, entry := range log {
		traits := entry.Traits()
		fits := traits.Shard == shard && bytes+traits.Bytes <= wire.MaxCommitBytes && !traits.Crosses
		if len(batch) == 0 {
			fits = inFlight.admits(traits)
		}
		if traits.Shard != 0 && traits.Ready && fits {
			batch, shard, bytes = append(batch, entry), traits.Shard, bytes+traits.Bytes
		} else if traits.Ordered {
			break
		}
		if traits.Crosses && fits || len(batch) == wire.MaxSteps {
			break
		}
	}
	return batch
}
