package frames

import (
	"cmp"
	"math"
	"slices"
)

// Counts cannot show half a take that has evened them out, after a false start of the other frames.
// But each of its frames has then been saved twice since the oldest present one was.

// mixtureByRounds returns the frames that have been saved again after one round of saves had reached every frame. It
// returns none if that round itself saved a frame twice, since its tasks do so, and the last are then only ending.
func (*survey) mixtureByRounds(t take, _ []take) (Ranges, error) {
	began := t.oldestTime()
	twice := func(m *member) bool { return m.Removals.Previous > began }
	var completed int64
	for _, m := range t.frames {
		if m.predecessors() != t.frames[0].predecessors() { // The counts tell.
			return Ranges{}, nil
		} else if twice(m) {
			completed = max(completed, m.Removals.Previous)
		} else {
			completed = max(completed, m.WrittenAt())
		}
	}
	late := func(m *member) bool { return twice(m) && m.WrittenAt() > completed }
	if len(t.frames) <= 2 || slices.ContainsFunc(t.frames, func(m *member) bool { return twice(m) && !late(m) }) {
		return Ranges{}, nil
	}
	return numbers(t.frames, late), nil
}

// mixtureByMends is for a first take that was completed by mending some frames. If all the others have been saved since,
// the counts are even too. It returns those others.
func (*survey) mixtureByMends(t take, _ []take) (Ranges, error) {
	// A copy may count fewer removals than its original, but keeps their sizes.
	if slices.ContainsFunc(t.frames, func(m *member) bool { return m.predecessors() != 1 || m.Removals.EarlierSize > m.ReplacedSize }) {
		return Ranges{}, nil
	}
	grown := func(m *member) bool { return m.ReplacedSize < m.Size-m.Size/4 }
	frames := slices.SortedFunc(slices.Values(t.frames), byAge)
	first := slices.IndexFunc(frames, func(m *member) bool { return !grown(m) })
	if first <= 0 || slices.ContainsFunc(frames[first:], grown) {
		return Ranges{}, nil
	}
	then := sizes{least: math.MaxUint64}
	for _, m := range frames[first:] {
		then = then.with(m.ReplacedSize)
	}
	if slices.ContainsFunc(frames[:first], func(m *member) bool { return m.ReplacedSize > 0 && !then.suggestMending(m.ReplacedSize, m.Size) }) {
		return Ranges{}, nil
	}
	return numbers(t.frames, func(m *member) bool { return !grown(m) }), nil
}

func (t take) oldestTime() int64 {
	return slices.MinFunc(t.frames, func(a, b *member) int { return cmp.Compare(a.WrittenAt(), b.WrittenAt()) }).WrittenAt()
}

// predecessors counts the contents that a name has had before.
func (e Entry) predecessors() uint32 { return e.Rewrites + e.Removals.Count }
