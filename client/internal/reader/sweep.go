package reader

import "sync/atomic"

// maxRest bounds how many sweeps pass before a Source is asked about again.
const maxRest = 63

// Source is the state of a file through which data has been read. Each piece in memory names the last one.
type Source struct {
	Snapshot, Ino, Generation uint64

	isUsed atomic.Bool // Since the last sweep.
	// Only Sweep uses these. A source that is still there is asked about ever more rarely.
	rests, rest int
}

// Sweep drops the data in memory whose sources have gone, and have not been read since the last sweep.
// It shows up to limit sources to a function, which returns those that have gone. Calls must not overlap.
func (r *Reader) Sweep(limit int, whichHaveGone func([]*Source) []*Source) {
	bySource := map[*Source][]*cachedRange{}
	for _, piece := range r.memory.Pieces() {
		if source, ok := piece.Note.Load().(*Source); ok {
			bySource[source] = append(bySource[source], piece)
		}
	}
	var due []*Source
	for source := range bySource {
		switch {
		case source.isUsed.Swap(false):
		case source.rests > 0:
			source.rests--
		case len(due) < limit:
			source.rest = min(2*source.rest+1, maxRest)
			source.rests, due = source.rest, append(due, source)
		}
	}
	for _, source := range whichHaveGone(due) {
		for _, piece := range bySource[source] {
			if piece.Note.Load() == source { // Another file may have the same bytes.
				r.memory.Drop(piece)
			}
		}
	}
}
