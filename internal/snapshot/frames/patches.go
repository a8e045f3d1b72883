package frames

import (
	"cmp"
	"slices"
)

// WrittenAt is the mtime that a file had before it was amended.
func (e Entry) WrittenAt() int64 { return cmp.Or(e.Amendments.WrittenMtime, e.Mtime) }

// PatchedAfter reports whether some of a file's bytes were replaced after another file had been written.
func (e Entry) PatchedAfter(other Entry) bool {
	if e.WrittenIndex == 0 { // It is a copy that only its mtime places.
		return e.Amendments.PatchedIndex != 0 && e.Mtime > other.WrittenAt()
	}
	patch := e
	patch.WrittenIndex, patch.Amendments.WrittenMtime = e.Amendments.PatchedIndex, 0
	return patch.WrittenIndex != 0 && byWriting(&member{Entry: patch}, &member{Entry: other}) > 0
}

// patchedLast returns the frames of a complete take that have been patched since it was complete, unless every
// frame has had a patch. A second take leaves no more than that, if it writes only the bytes that differ.
func (t take) patchedLast() Ranges {
	if !slices.ContainsFunc(t.frames, func(m *member) bool { return m.Amendments.WrittenMtime == 0 }) {
		return Ranges{}
	}
	completed := slices.MaxFunc(t.frames, byWriting)
	return numbers(t.frames, func(m *member) bool { return m.PatchedAfter(completed.Entry) })
}
