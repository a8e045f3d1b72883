package frames

import (
	"cmp"
	"slices"
)

// A patch overwrites only a part of a frame. It may be a stamp in the header, or a second take that skips the bytes which
// are the same, and its size does not tell which. So it makes no take whole, and it mixes one unless every frame gets it.

// WrittenAt is the mtime that a file had before it was amended.
func (e Entry) WrittenAt() int64 { return cmp.Or(e.Amendments.WrittenMtime, e.Mtime) }

// PatchedLast reports, for each frame of a complete take, whether it has had a patch since then that another lacks.
func PatchedLast(frames []Entry) []bool {
	patches := func(e Entry) uint32 { return e.Amendments.Patches }
	saves := func(e Entry) uint32 { return patches(e) + e.Rewrites }
	order := func(a, b Entry) int { return byWriting(&member{Entry: a}, &member{Entry: b}) }
	completed := slices.MinFunc(frames, func(a, b Entry) int { return cmp.Or(cmp.Compare(patches(a), patches(b)), order(b, a)) })
	late := make([]bool, len(frames))
	if !slices.ContainsFunc(frames, func(e Entry) bool { return saves(e) != saves(completed) }) {
		return late // A take has changed every byte of the others.
	}
	var kept []*member
	for i, e := range frames {
		copied := e.Amendments.PatchedIndex == 0 // A copy keeps no order of patches.
		late[i] = patches(e) > patches(completed) && (copied || order(e.asLastChanged(), completed) >= 0)
		if !late[i] {
			kept = append(kept, &member{Entry: e})
		}
	}
	usual := sizesOf(kept)
	for i, e := range frames {
		mended := patches(e) == patches(completed)+1 && len(frames) <= 2*len(kept) && usual.suggestMending(e.Amendments.UnpatchedSize, e.Size)
		late[i] = late[i] && !mended
	}
	return late
}

// asLastChanged returns an entry that byWriting places by its last patch.
func (e Entry) asLastChanged() Entry {
	e.WrittenIndex, e.Amendments.WrittenMtime = max(e.WrittenIndex, e.Amendments.PatchedIndex), 0
	return e
}

// savedOnceSince is followsInFull, for which a patch is a save too.
func (t take) savedOnceSince(earlier take) bool {
	first := slices.MinFunc(t.frames, func(a, b *member) int {
		return byWriting(&member{Entry: a.asLastChanged()}, &member{Entry: b.asLastChanged()})
	})
	return !slices.ContainsFunc(t.frames, func(m *member) bool {
		switch was := earlier.frame(m.number); {
		case was == nil:
			return m == first || m.Rewrites+m.Amendments.Patches > 0
		case m.predecessors() == was.predecessors():
			return m.Amendments.Patches != was.Amendments.Patches+1
		default:
			return m.predecessors() != was.predecessors()+1 || m.Amendments.Patches > 0
		}
	})
}

// mayBeWholeAfter reports whether uneven patches have been followed by one more of every frame: a stamp, or a whole take.
func (t take) mayBeWholeAfter(earlier take) bool {
	return len(earlier.frames) == len(t.frames) && t.savedOnceSince(earlier) && slices.Contains(PatchedLast(t.entries()), true)
}

// mixtureByPatches is that of an earlier take, if every frame has been saved once since. It is none if all those saves were large.
func (s *survey) mixtureByPatches(t take, earlier []take) (Ranges, error) {
	patched, err := s.patchedSinceComplete(t, earlier)
	i := slices.IndexFunc(earlier, func(then take) bool { return len(patched) > 0 && t.savedOnceSince(then) })
	if i < 0 {
		return patched, err
	} else if slices.ContainsFunc(t.frames, func(m *member) bool { return m.Amendments.WrittenMtime != 0 }) {
		return s.mixtureByPatches(earlier[i], earlier[:i])
	}
	return Ranges{}, nil
}

// patchedSinceComplete spares a frame that a snapshot shows to have needed its patch.
func (s *survey) patchedSinceComplete(t take, earlier []take) (Ranges, error) {
	patched := Ranges{}
	for i, late := range PatchedLast(t.entries()) {
		if !late {
			continue
		}
		m := t.frames[i]
		if then := slices.IndexFunc(earlier, m.isPatchedOnceSince); then >= 0 {
			if mended, err := s.wasFaulty(earlier[then], m.number); err != nil {
				return nil, err
			} else if mended {
				continue
			}
		}
		patched.add(m.number, m.number)
	}
	return patched, nil
}

func (m *member) isPatchedOnceSince(t take) bool {
	was := t.frame(m.number)
	return was != nil && was.Ino == m.Ino && was.Rewrites == m.Rewrites && was.Amendments.Patches+1 == m.Amendments.Patches
}

// amendedInto reports whether a later frame is one of the take's, with only small changes.
func (t take) amendedInto(m *member) bool {
	was := t.frame(m.number)
	return was != nil && m.Amendments.WrittenMtime != 0 &&
		(was.Ino == m.Ino && was.WrittenIndex == m.WrittenIndex && m.WrittenIndex != 0 ||
			was.WrittenAt() == m.WrittenAt() && (was.Ino != m.Ino || was.Rewrites == m.Rewrites))
}

// replacedBy reports whether a later frame has taken the place of all of one of the take's.
func (t take) replacedBy(m *member) bool {
	was := t.frame(m.number)
	if was == nil || t.holds(m) || t.amendedInto(m) {
		return false
	}
	sameFile := was.Ino == m.Ino || m.Amendments.WrittenMtime == 0 // A copy or a rollback gives it another inode.
	return !sameFile || was.Rewrites != m.Rewrites || was.Amendments.Patches >= m.Amendments.Patches
}
