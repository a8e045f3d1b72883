package oplog

import (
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
	// Shard is where its step is offered, or 0 for a mark, which has no step.
	Shard realm.Shard
	// Ordered says that its caller has moved on, so that nothing may overtake it.
	// One whose caller still waits is concurrent with all that follows.
	Ordered bool
	// Ready says that its data is staged.
	Ready bool
	// Bytes bounds the size of its step.
	Bytes int
}

// Entry is an element of the log.
type Entry interface{ Traits() Traits }

// Pick returns the entries of the next commit, all for the shard of the oldest.
func Pick[E Entry](log []E) []E {
	var batch []E
	var shard realm.Shard
	bytes := 0
	for _, entry := range log {
		traits := entry.Traits()
		if shard == 0 {
			shard = traits.Shard
		}
		fits := len(batch) == 0 || bytes+traits.Bytes <= wire.MaxCommitBytes
		if shard != 0 && traits.Shard == shard && traits.Ready && fits {
			batch, bytes = append(batch, entry), bytes+traits.Bytes
		} else if traits.Ordered {
			break
		}
		if len(batch) == wire.MaxSteps {
			break
		}
	}
	return batch
}
