package frames

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// mixtureByCounts goes by the rewrites, and then also by the removals.
func (s *survey) mixtureByCounts(t take, earlier []take) (Ranges, error) {
	rewritten, err := s.rewrittenLast(t, earlier)
	if len(rewritten) > 0 || err != nil || !slices.ContainsFunc(t.frames, func(m *member) bool { return m.Removals.Count > 0 }) {
		return rewritten, err
	}
	counted := make([]take, len(earlier))
	for i, then := range earlier {
		counted[i] = then.counting(func(_ int, m *member) uint32 { return m.Removals.Count })
	}
	removals := TellingRemovals(t.entries())
	return s.rewrittenLast(t.counting(func(i int, _ *member) uint32 { return removals[i] }), counted)
}

// mixtureByDirs is mixtureByCounts for the removals of the directories in which only some of the frames lie.
func (s *survey) mixtureByDirs(t take, earlier []take) (Ranges, error) {
	if t = s.countingDirs(t); !slices.ContainsFunc(t.frames, func(m *member) bool { return m.Removals.Count > 0 }) {
		return Ranges{}, nil
	}
	counted := make([]take, len(earlier))
	for i, then := range earlier {
		counted[i] = s.countingDirs(then)
	}
	if rewritten, err := s.mixtureByCounts(t, counted); len(rewritten) > 0 || err != nil {
		return rewritten, err
	}
	return s.mixtureByRounds(t, counted)
}

// countingDirs returns the take with the history of each frame's own directories in place of the frame's.
func (s *survey) countingDirs(t take) take {
	t = t.counting(func(int, *member) uint32 { return 0 })
	for _, m := range t.frames {
		m.Rewrites, m.Removals = 0, client.Removals{}
		for dir := path.Dir(m.path); dir != "." && !t.liesBelow(dir); dir = path.Dir(dir) {
			l := s.dirs[dir].now
			if t.snapshot.Sequence != 0 {
				l = s.dirs[dir].past.at(t.snapshot.Sequence)
			}
			if l == nil { // The snapshot was grafted below it.
				break
			}
			m.Removals.EarlierSize = max(m.Removals.EarlierSize, l.self.Removals.EarlierSize, l.self.ReplacedSize)
			if m.Removals.Count += l.self.Removals.Count; l.self.Removals.Time > m.Removals.Time {
				m.Removals.Time, m.Removals.Previous, m.ReplacedSize = l.self.Removals.Time, l.self.Removals.Previous, l.self.ReplacedSize
			}
		}
		// Only times order the directories of a copy.
		m.Mtime, m.WrittenIndex, m.Amendments = max(m.WrittenAt(), m.Removals.Time), 0, client.Amendments{}
	}
	return t
}

func (t take) liesBelow(dir string) bool {
	return strings.HasPrefix(t.frames[0].path, dir+"/") && strings.HasPrefix(t.frames[len(t.frames)-1].path, dir+"/")
}

// TellingRemovals returns how many removals count for each frame of a sequence. One does not if a frame with the fewest
// predecessors was written after it, since the take was not complete then: test frames were cleared out, or a task's output.
func TellingRemovals(frames []Entry) []uint32 {
	total := Entry.predecessors
	last := slices.MinFunc(frames, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(total(a), total(b)), cmp.Compare(b.WrittenIndex, a.WrittenIndex))
	})
	counts := make([]uint32, len(frames))
	for i, e := range frames {
		if counts[i] = e.Removals.Count; e.removedBefore(last) {
			counts[i] = total(last) - min(total(last), e.Rewrites)
		}
	}
	return counts
}

// removedBefore reports whether the last file that had e's name is known to have gone before another was written.
func (e Entry) removedBefore(other Entry) bool {
	if e.Removals.Index != 0 && realm.Ino(e.Ino).Shard() == realm.Ino(other.Ino).Shard() {
		return e.Removals.Index < other.WrittenIndex
	}
	return e.Removals.Time != 0 && e.Removals.Time < other.WrittenAt()
}

// counting returns the take with more rewrites for each frame.
func (t take) counting(more func(int, *member) uint32) take {
	t.frames = slices.Clone(t.frames)
	for i, m := range t.frames {
		t.frames[i] = new(*m)
		t.frames[i].Rewrites += more(i, m)
	}
	return t
}

// rewrittenLast judges a take that has all its frames, when no snapshot has the complete take before it.
// If frames were replaced after all the others had been written, the sequence was complete before,
// unless what they replaced was damaged.
func (s *survey) rewrittenLast(t take, earlier []take) (Ranges, error) {
	fewest := slices.MinFunc(t.frames, func(a, b *member) int { return cmp.Compare(a.Rewrites, b.Rewrites) }).Rewrites
	oldest := slices.MinFunc(t.frames, byAge)
	afresh := !slices.ContainsFunc(t.frames, func(m *member) bool { return m.Removals.Count > 0 && !m.removedBefore(oldest.Entry) })
	removed := func(m *member) bool {
		return m.Rewrites == 0 && (!afresh || m.Removals.Count == 0) && slices.ContainsFunc(earlier, m.hasPredecessorIn)
	}
	// If all the frames were removed, that was a whole take, and only the counts tell of a later one.
	inPart := slices.ContainsFunc(t.frames, func(m *member) bool { return m.Rewrites == 0 && !removed(m) })
	replaced := func(m *member) bool { return m.Rewrites > fewest || inPart && removed(m) }
	kept := slices.DeleteFunc(slices.Clone(t.frames), replaced)
	if slices.ContainsFunc(earlier, t.followsInFull) {
		return Ranges{}, nil
	}
	completed := slices.MaxFunc(kept, byAge)
	late := slices.DeleteFunc(slices.Clone(t.frames), func(m *member) bool { return byWriting(m, completed) < 0 || !replaced(m) })
	// Crashes cut few frames, and a few that are left say little about the sizes of the rest.
	usual, fewLate := sizesOf(kept), len(late) <= len(kept)
	for _, m := range slices.SortedFunc(slices.Values(late), byAge) {
		mended := m.Rewrites > 0 && m.ReplacedSize == 0 || fewLate && usual.suggestMending(m.ReplacedSize, m.Size)
		// A snapshot that has the replaced frame tells better than its size whether it was whole.
		if i := slices.IndexFunc(earlier, m.hasPredecessorIn); i >= 0 {
			var err error
			if mended, err = s.wasFaulty(earlier[i], m.number); err != nil {
				return nil, err
			}
		}
		// One that is further ahead may have been whole before it was damaged. Then it was a second take that crashed.
		if before := m.Removals.EarlierSize; mended && !t.trusting && m.Rewrites > fewest+1 && before > 0 && (!fewLate || !usual.suggestMending(before, m.Size)) {
			var err error
			if mended, err = s.neverWholeBeside(m, completed, t, earlier); err != nil {
				return nil, err
			}
		}
		if !mended { // The sequence was complete only after the frames that were mended before this one.
			return numbers(late, func(other *member) bool { return byWriting(other, m) >= 0 }), nil
		}
	}
	return Ranges{}, nil
}

// neverWholeBeside reports whether a snapshot shows that a mended frame's last whole contents were not of t.
// Either they had gone before the others were completed, or they were part of a whole take which t follows.
func (s *survey) neverWholeBeside(m, completed *member, t take, earlier []take) (bool, error) {
	if i := slices.IndexFunc(earlier, func(then take) bool {
		was := then.frame(m.number)
		return was != nil && was.Rewrites+1 == m.Rewrites && byWriting(was, completed) < 0 && was.WrittenAt() <= completed.WrittenAt()
	}); i >= 0 {
		if !earlier[i].frame(m.number).seemsFinished() {
			return true, nil
		}
		return s.wasFaulty(earlier[i], m.number)
	}
	i := slices.IndexFunc(earlier, func(then take) bool {
		was := then.frame(m.number)
		return was != nil && was.Rewrites+2 == m.Rewrites && !slices.ContainsFunc(t.frames, func(other *member) bool {
			was := then.frame(other.number)
			return was == nil || !was.seemsFinished() || was.Rewrites >= other.Rewrites
		})
	})
	if i < 0 {
		return false, nil
	}
	rewritten, err := s.rewrittenLast(earlier[i], earlier[:i])
	return len(rewritten) == 0, err
}

// byWriting orders frames by when they were written. It goes by their writers' clocks only where no shard can tell.
func byWriting(a, b *member) int {
	unordered := func(m *member) bool {
		return m.WrittenIndex == 0 && (m.Rewrites+m.Removals.Count+m.Amendments.Patches > 0 || m.Amendments.WrittenMtime != 0)
	} // It is a copy.
	if a.WrittenIndex != b.WrittenIndex && !unordered(a) && !unordered(b) && realm.Ino(a.Ino).Shard() == realm.Ino(b.Ino).Shard() {
		return cmp.Compare(a.WrittenIndex, b.WrittenIndex)
	}
	return cmp.Compare(a.WrittenAt(), b.WrittenAt())
}

func byAge(a, b *member) int {
	return cmp.Or(byWriting(a, b), cmp.Compare(a.Rewrites, b.Rewrites))
}

// hasPredecessorIn reports whether a take has the frame that this one replaced. A file that was removed hands on no count.
func (m *member) hasPredecessorIn(t take) bool {
	was := t.frame(m.number)
	if was == nil || m.Rewrites == 0 {
		return was != nil && was.seemsFinished() && was.Mtime != m.Mtime && byWriting(was, m) < 0 && was.Ino != m.Ino
	}
	return was.Rewrites+1 == m.Rewrites && was.Size == m.ReplacedSize
}

// wasFaulty reads an earlier take, unless that has been done, and judges one of its frames.
func (s *survey) wasFaulty(t take, number int64) (bool, error) {
	was, err := t.frame(number), s.readEarlier(t)
	return was.damaged || was.unwritten || was.differsFrom(usualShape(t.frames)), err
}

// followsInFull reports whether every frame has been overwritten exactly once since an earlier take, or every one
// removed and written anew. Unequal counts then come from before that one. A frame that it lacks may be the rest of that
// same take, unless the next had begun before.
func (t take) followsInFull(earlier take) bool {
	first := slices.MinFunc(t.frames, byAge)
	return !slices.ContainsFunc(t.frames, func(m *member) bool {
		switch was := earlier.frame(m.number); {
		case was == nil:
			return m == first || m.Rewrites > 0
		case !was.seemsFinished() || was.sameContents(m.Stat):
			return true
		case first.Rewrites == 0:
			return m.Rewrites > 0
		default:
			return m.Rewrites != was.Rewrites+1
		}
	})
}

// sizes are the least and the greatest of some frames.
type sizes struct{ least, most uint64 }

func sizesOf(frames []*member) sizes {
	all := sizes{frames[0].Size, frames[0].Size}
	for _, m := range frames {
		all = all.with(m.Size)
	}
	return all
}

func (s sizes) with(size uint64) sizes { return sizes{min(s.least, size), max(s.most, size)} }

// suggestMending reports whether a frame was too small for these sizes, as when a task crashes, and now fits them.
// A frame of a fade is small both times, and a final frame among previews is too large.
func (s sizes) suggestMending(before, now uint64) bool {
	whole := s.least - min(2*(s.most-s.least), s.least/4)
	return before < whole && now > (before+whole)/2 && now <= s.most+s.most/4
}
