package frames

import (
	"path"
	"slices"
	"time"
)

// Nothing that a file system sees tells a retry from a second take. So a survey states the one fact that
// both have in common: a frame has been written again. journal/verdict-without-guesses.md has the reasons.

// isAfterSince takes the time at which some contents were written, or 0 for none.
func (s *survey) isAfterSince(written int64) bool {
	return written != 0 && (s.Since.IsZero() || time.Unix(0, written).After(s.Since))
}

func (e Entry) writtenAt() int64 { return e.History.WrittenAt(e.Mtime, e.Ctime) }

// oldFrames returns those that are not newer than Options.Since.
func (s *survey) oldFrames(now state, earlier []state) Ranges {
	return numbers(now.frames, func(m *member) bool {
		return !s.isAfterSince(m.writtenAt()) || slices.ContainsFunc(earlier, func(t state) bool { return t.holds(m) && !s.isNewIn(t, m.number) })
	})
}

// isNewIn reports whether a frame that an earlier snapshot has is newer than Options.Since.
func (s *survey) isNewIn(t state, number int64) bool {
	return t.snapshot.Sequence > s.SinceSnapshot && s.isAfterSince(t.frame(number).writtenAt())
}

// writtenAgain returns the frames that have taken the place of finished contents which were newer than
// Options.Since, by the record of each, by that of a directory on its path, or by an earlier snapshot.
func (s *survey) writtenAgain(now state, earlier []state) Ranges {
	// If a snapshot has all these frames, as after a rollback, then what came between has left nothing.
	if i := slices.IndexFunc(earlier, func(t state) bool { return !slices.ContainsFunc(now.frames, t.lacks) }); i >= 0 {
		earlier = earlier[:i]
	}
	// A touch below level 4 left no record. So where some frames had more saves than others, it may have made the rest seem new.
	mayBeTouched := slices.ContainsFunc(now.frames, func(m *member) bool { return m.History.Saves != now.frames[0].History.Saves })
	return numbers(now.frames, func(m *member) bool {
		// What a patch has kept may be older than Since. An open file may yet be overwritten in full.
		isPatched := m.History.Patched && !m.Writing && s.isAfterSince(m.writtenAt())
		return isPatched || mayBeTouched && m.History.Displaced != 0 || s.isAfterSince(s.displacedAlong(m)) ||
			slices.ContainsFunc(earlier, func(t state) bool { return s.hadOtherContents(t, m) })
	})
}

// displacedAlong returns the latest History.Displaced of a file and of the directories between it and the top.
func (s *survey) displacedAlong(m *member) int64 {
	latest := m.History.Displaced
	for dir := m.path; dir != "."; {
		dir = path.Dir(dir)
		latest = max(latest, s.dirs[dir].now.self.History.Displaced)
	}
	return latest
}

func (s *survey) hadOtherContents(t state, m *member) bool {
	was := t.frame(m.number)
	return was != nil && was.seemsFinished() && !was.sameContents(m.Entry) && s.isNewIn(t, m.number)
}
