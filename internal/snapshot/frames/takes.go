package frames

import (
	"cmp"
	"slices"
	"time"
)

// A sequence is mixed if it was complete, and some of its frames but not all have since been
// written again. Earlier snapshots prove that. Without them, each file still counts how often
// its name was written anew. journal/mixed-takes.md has the cases behind these rules.

// take is the frames of a sequence at one time.
type take struct {
	snapshot Snapshot // It is zero for the tree that is being surveyed.
	frames   []*member
}

func takesOf(q sequence, wanted *Set, past history) (takes []take) {
	for _, m := range past.changes() {
		takes = append(takes, take{m.snapshot, m.sequence(q.path).within(wanted)})
	}
	return takes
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

// rewrittenFrames returns the newer frames of a mixed sequence, or none.
func (s *survey) rewrittenFrames(q sequence, wanted *Set, past history) (counted Ranges, err error) {
	now := take{frames: q.within(wanted)}
	takes := append(takesOf(q, wanted, past), now)
	// base is the complete, unmixed take that is being replaced. A snapshot from the middle of a
	// second render has every frame too, but must not become the base: its end would seem mixed.
	var base take
	baseRead := false
	for i, t := range takes {
		shares := slices.ContainsFunc(t.frames, base.holds)
		if shares && !baseRead && slices.ContainsFunc(t.frames, base.lacks) {
			whole, err := s.wasWhole(base, wanted)
			if err != nil {
				return nil, err
			}
			shares, baseRead = whole, true
		}
		if shares {
			continue
		}
		base, baseRead, counted = take{}, false, Ranges{}
		if t.seemsComplete(wanted) {
			if counted, err = s.rewrittenLast(t, takes[:i]); err != nil {
				return nil, err
			} else if len(counted) == 0 {
				base = t
			}
		}
	}
	if base.frames == nil {
		return counted, nil
	}
	return numbers(now.frames, base.lacks), nil
}

// wasWhole reads an earlier take. To mend a damaged frame mixes nothing.
func (s *survey) wasWhole(t take, wanted *Set) (bool, error) {
	err := s.excuse(t.snapshot, s.read(t.snapshot, t.frames))
	return describe(sequence{files: t.frames}, wanted).Faults() == "", err
}

// oldFrames returns those that are not newer than Options.Since.
func (s *survey) oldFrames(q sequence, wanted *Set, past history) Ranges {
	if s.Since.IsZero() {
		return Ranges{}
	}
	then := slices.DeleteFunc(takesOf(q, wanted, past), func(t take) bool { return t.snapshot.Sequence > s.SinceSnapshot })
	return numbers(q.within(wanted), func(m *member) bool {
		// A program can set the mtime, and a chmod moves the ctime, so both must be later.
		return !time.Unix(0, min(m.Mtime, m.Ctime)).After(s.Since) || slices.ContainsFunc(then, func(t take) bool { return t.holds(m) })
	})
}
