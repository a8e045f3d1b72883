package frames

import (
	"cmp"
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
// A predecessor that was only small is no sign of that, since shots fade in.
func (s *survey) mixtureByMends(t take, earlier []take) (Ranges, error) {
	// A copy may count fewer removals than its original, but keeps their sizes.
	if t.trusting || slices.ContainsFunc(t.frames, func(m *member) bool { return m.predecessors() != 1 || m.Removals.EarlierSize > m.ReplacedSize }) {
		return Ranges{}, nil
	}
	var lastMended, firstOther *member
	for _, m := range slices.SortedFunc(slices.Values(t.frames), byAge) {
		mended := m.ReplacedSize == 0
		if i := slices.IndexFunc(earlier, m.hasPredecessorIn); i >= 0 && m.ReplacedSize < m.Size-m.Size/4 {
			var err error
			if mended, err = s.wasFaulty(earlier[i], m.number); err != nil {
				return nil, err
			}
		}
		switch {
		case mended && firstOther == nil:
			lastMended = m
		case mended || lastMended == nil:
			return Ranges{}, nil
		default:
			firstOther = cmp.Or(firstOther, m)
		}
	}
	return numbers(t.frames, func(m *member) bool { return firstOther != nil && byAge(m, firstOther) >= 0 }), nil
}

func (t take) oldestTime() int64 {
	return slices.MinFunc(t.frames, func(a, b *member) int { return cmp.Compare(a.WrittenAt(), b.WrittenAt()) }).WrittenAt()
}

// predecessors counts the contents that a name has had before.
func (e Entry) predecessors() uint32 { return e.Rewrites + e.Removals.Count }
