package frames

import (
	"cmp"
	"path"
	"slices"
	"time"
)

// A sequence is mixed if it was complete, and some of its frames but not all have since been
// written again. Earlier snapshots prove that. Without them, each file still counts how often
// its name was written anew. journal/mixed-takes.md has the cases behind these rules.

// take is the frames of a sequence at one time.
type take struct {
	// These are the first and the last snapshot that have it. They are zero for the tree that is being surveyed.
	snapshot, until Snapshot
	frames          []*member // Those in today's range.
	files           []*member // All, by the numbers that they had then.
	doubtful        bool      // It is a base that may be mixed itself.
	suspected       Ranges    // These are a doubtful base's newer frames, if a take may have been under way.
	trusting        bool      // Its crashed tasks are not taken for signs of a further take.
}

// inodes has the lowest number of each file.
func (t take) inodes() map[uint64]int64 {
	numbers := make(map[uint64]int64, len(t.files))
	for _, m := range slices.Backward(t.files) {
		if !m.pending {
			numbers[m.Ino] = m.number
		}
	}
	return numbers
}

func (t take) entries() []Entry {
	entries := make([]Entry, len(t.frames))
	for i, m := range t.frames {
		entries[i] = m.Entry
	}
	return entries
}

// shifted returns the take as it would be in another sequence.
func (t take) shifted(shift int64, wanted *Set) take {
	t.frames = nil
	for _, m := range t.files {
		if !m.pending && wanted.runs.Has(m.number+shift) {
			moved := *m
			moved.number += shift
			t.frames = append(t.frames, &moved)
		}
	}
	return t
}

// frame returns nil if the take lacks that frame.
func (t take) frame(number int64) *member {
	if i, found := slices.BinarySearchFunc(t.frames, number, func(m *member, n int64) int { return cmp.Compare(m.number, n) }); found {
		return t.frames[i]
	}
	return nil
}

// holds reports whether the take has a frame of another time, unchanged.
func (t take) holds(m *member) bool {
	own := t.frame(m.number)
	return own != nil && own.sameContents(m.Stat)
}

func (t take) lacks(m *member) bool { return !t.holds(m) }

// seemsComplete goes by the listing alone.
func (t take) seemsComplete(wanted *Set) bool {
	return slices.Equal(numbers(t.frames, (*member).seemsFinished), wanted.runs)
}

// wasComplete reports whether an earlier take had all its frames, by today's range, which may be nil, or by that of its time.
// If no snapshot keeps that, any run of frames without a gap may have been all.
func (s *survey) wasComplete(t take, wanted *Set) (bool, error) {
	if wanted != nil && t.seemsComplete(wanted) {
		return true, nil
	}
	unknown := s.Range != nil
	for _, snapshot := range slices.CompactFunc([]Snapshot{t.snapshot, t.until}, func(a, b Snapshot) bool { return a.Sequence == b.Sequence }) {
		kept, err := s.keptRange(snapshot, path.Dir(t.files[0].path))
		if err != nil || kept != nil && (take{frames: sequence{files: t.files}.within(kept)}).seemsComplete(kept) {
			return err == nil, err
		}
		unknown = unknown || kept == nil
	}
	return unknown && (isGapless(t.frames) || isGapless(t.files)) && !slices.ContainsFunc(t.files, func(m *member) bool { return m.pending }), nil
}

// isGapless reports whether there are several frames, all finished and evenly spaced.
func isGapless(frames []*member) bool {
	for i, m := range frames {
		if !m.seemsFinished() || i > 1 && m.number-frames[i-1].number != frames[1].number-frames[0].number {
			return false
		}
	}
	return len(frames) > 1
}

// rewrittenFrames returns the newer frames of a mixed sequence, or none.
func (s *survey) rewrittenFrames(now take, wanted *Set, earlier []take) (Ranges, error) {
	// bases are the complete takes that no snapshot shows to be mixed. A snapshot from the middle of a second
	// render has every frame too, but must not be one: the end of that render would seem mixed.
	var bases []take
	for i, t := range earlier {
		complete, err := s.wasComplete(t, wanted)
		if err != nil {
			return nil, err
		} else if !complete || len(t.frames) == 0 {
			continue
		}
		rewritten, known, err := s.mixtureByBases(t, bases)
		if err == nil && !known {
			t, err = s.withDoubts(t, earlier[:i])
		}
		if err != nil {
			return nil, err
		}
		if t.doubtful = t.doubtful || len(rewritten) > 0; i > 0 && t.doubtful && t.mayBeWholeAfter(earlier[i-1]) {
			t.suspected = nil
		} else if len(rewritten) > 0 {
			continue
		}
		bases = append(bases, t)
	}
	if rewritten, known, err := s.mixtureByBases(now, bases); known || err != nil || !now.seemsComplete(wanted) {
		return rewritten, err
	}
	return s.mixtureByFiles(now, earlier)
}

// withDoubts notes what an earlier take's own files say against it. That is a guess, so it still counts against later takes.
func (s *survey) withDoubts(t take, earlier []take) (take, error) {
	rewritten, err := s.mixtureByFiles(t, earlier)
	if t.doubtful = len(rewritten) > 0; t.doubtful && err == nil {
		t.trusting = true
		if t.suspected, err = s.mixtureByFiles(t, earlier); len(t.suspected) > 0 {
			t.suspected = rewritten // If a take was under way, the frames that crashed in it are among the newer.
		}
	}
	return t, err
}

// mayEnd reports whether a take can be the end of one that was under way in a base: none of the older frames is left.
func (t take) mayEnd(base take) bool {
	return len(base.suspected) > 0 && !slices.ContainsFunc(t.frames, func(m *member) bool { return base.holds(m) && !base.suspected.Has(m.number) })
}

// mixtureByBases holds a take against every base, since a rollback can bring back the frames of any. They may not know.
func (s *survey) mixtureByBases(t take, bases []take) (_ Ranges, known bool, _ error) {
	for _, base := range bases {
		if t.mayEnd(base) {
			continue
		}
		isNewer := base.lacks
		if !slices.ContainsFunc(t.frames, base.holds) {
			if isNewer = base.replacedBy; !slices.ContainsFunc(t.frames, base.amendedInto) {
				continue
			}
		}
		replaces := func(m *member) bool { return base.frame(m.number) != nil && isNewer(m) }
		if !slices.ContainsFunc(t.frames, replaces) {
			known = known || !base.doubtful && !slices.ContainsFunc(t.frames, base.lacks)
		} else if whole, err := s.wasWhole(base); whole || err != nil {
			return numbers(t.frames, isNewer), true, err
		}
	}
	return Ranges{}, known, nil
}

// mixtureByFiles guesses from what the frames of a complete take note of their predecessors.
func (s *survey) mixtureByFiles(t take, earlier []take) (Ranges, error) {
	for _, mixture := range []func(take, []take) (Ranges, error){s.mixtureByCounts, s.mixtureByRounds, s.mixtureByMends, s.mixtureByPatches, s.mixtureByDirs} {
		if rewritten, err := mixture(t, earlier); len(rewritten) > 0 || err != nil {
			return rewritten, err
		}
	}
	return Ranges{}, nil
}

func (s *survey) readEarlier(t take) error {
	return s.excuse(t.snapshot, path.Dir(t.files[0].path), s.read(t.snapshot, t.frames))
}

// wasWhole reads an earlier take. To mend a damaged frame mixes nothing.
func (s *survey) wasWhole(t take) (bool, error) {
	err := s.readEarlier(t)
	shape := usualShape(t.frames)
	return !slices.ContainsFunc(t.frames, func(m *member) bool { return m.damaged || m.unwritten || m.differsFrom(shape) }), err
}

// oldFrames returns those that are not newer than Options.Since.
func (s *survey) oldFrames(now take, earlier []take) Ranges {
	if s.Since.IsZero() {
		return Ranges{}
	}
	then := slices.DeleteFunc(slices.Clone(earlier), func(t take) bool { return t.snapshot.Sequence > s.SinceSnapshot })
	return numbers(now.frames, func(m *member) bool {
		// A program can set the mtime, and a chmod moves the ctime, so both must be later.
		return !time.Unix(0, min(m.Mtime, m.Ctime)).After(s.Since) || slices.ContainsFunc(then, func(t take) bool { return t.holds(m) })
	})
}
