package writelog

import (
	"slices"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/wire"
)

// Writes must commit in order, and a local commit stays on one shard. When many threads
// close files on different shards, each file would therefore wait for a round trip of its
// own. So writes that have piled up become one step across shards, which commits a
// longer prefix of the log at once.

// joinWrites looks at the oldest writes, as long as they are ready and not in flight. It joins
// them if they would otherwise take more commits in a row than are worth it.
func (l *Log) joinWrites() {
	var pile pile
	for _, e := range l.queue {
		if e.ordered() && !pile.add(e) {
			break
		}
	}
	if pile.commits <= oplog.MaxRuns {
		return
	}
	first, rest := pile.entries[0], pile.entries[1:]
	first.Changes = slices.Clone(first.Changes) // It may share its array with the next entry.
	for _, e := range rest {
		first.Changes, first.Releases = append(first.Changes, e.Changes...), append(first.Releases, e.Releases...)
		first.bytes, first.releasesWeight = first.bytes+e.bytes, first.releasesWeight+e.releasesWeight
		first.refusals = max(first.refusals, e.refusals)
	}
	first.crosses = true
	// The entries in between have callers who still wait, so writes may overtake them.
	l.queue = slices.DeleteFunc(l.queue, func(e *Entry) bool { return slices.Contains(rest, e) })
}

// pile is consecutive entries of writes that fit in one step.
type pile struct {
	entries []*Entry
	commits int // That they would take in turn. One across shards counts as several.

	files, bytes, weight int
}

func (p *pile) add(e *Entry) (added bool) {
	if e.offered || len(e.Changes) == 0 || !e.Traits().Ready {
		return false
	}
	files, bytes, weight := p.files+len(e.Changes)+len(e.Releases), p.bytes+e.bytes, p.weight+e.releasesWeight
	for _, ch := range e.Changes {
		// A step has one change for each file, and that builds on what is committed.
		if (*ch.Inode.Uncommitted())[0] != ch {
			return false
		}
		weight += wire.InodeWeight(ch.Inode.Record())
	}
	if files > maxStepFiles || bytes > wire.MaxCommitBytes/2 || weight > maxStepInodes {
		return false
	}
	switch {
	case e.crosses:
		p.commits += oplog.MaxRuns
	case len(p.entries) == 0 || p.entries[len(p.entries)-1].crosses || p.entries[len(p.entries)-1].shard != e.shard:
		p.commits++
	}
	p.entries, p.files, p.bytes, p.weight = append(p.entries, e), files, bytes, weight
	return true
}
