package frames

import (
	"cmp"
	"path"
	"slices"
)

// state is the frames of a sequence at one time.
type state struct {
	// These are the first and the last snapshot that have it. They are zero for the tree that is being surveyed.
	snapshot, until Snapshot
	frames          []*member // Those in today's range.
	files           []*member // All, by the numbers that they had then.
}

// inodes has the lowest number of each file.
func (t state) inodes() map[uint64]int64 {
	numbers := make(map[uint64]int64, len(t.files))
	for _, m := range slices.Backward(t.files) {
		if !m.pending {
			numbers[m.Ino] = m.number
		}
	}
	return numbers
}

// shifted returns the state as it would be in another sequence.
func (t state) shifted(shift int64, wanted *Set) state {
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

// frame returns nil if the state lacks that frame.
func (t state) frame(number int64) *member {
	if i, found := slices.BinarySearchFunc(t.frames, number, func(m *member, n int64) int { return cmp.Compare(m.number, n) }); found {
		return t.frames[i]
	}
	return nil
}

// holds reports whether the state has a frame of another time, unchanged.
func (t state) holds(m *member) bool {
	own := t.frame(m.number)
	return own != nil && own.sameContents(m.Entry)
}

func (t state) lacks(m *member) bool { return !t.holds(m) }

// seemsComplete goes by the listing alone.
func (t state) seemsComplete(wanted *Set) bool {
	return slices.Equal(numbers(t.frames, (*member).seemsFinished), wanted.runs)
}

// wasComplete reports whether an earlier state had all its frames, by today's range, which may be nil, or by that of its time.
// If no snapshot keeps that, any run of frames without a gap may have been all.
func (s *survey) wasComplete(t state, wanted *Set) (bool, error) {
	if wanted != nil && t.seemsComplete(wanted) {
		return true, nil
	}
	unknown := s.Range != nil
	for _, snapshot := range slices.CompactFunc([]Snapshot{t.snapshot, t.until}, func(a, b Snapshot) bool { return a.Sequence == b.Sequence }) {
		kept, err := s.keptRange(snapshot, path.Dir(t.files[0].path))
		if err != nil || kept != nil && (state{frames: sequence{files: t.files}.within(kept)}).seemsComplete(kept) {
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
