package shard

import (
	"testing"

	"github.com/realmfs/realmfs/internal/level"
)

func TestRewritesAreCountedFromLevelTwo(t *testing.T) {
	for at, want := range map[level.Level]uint32{level.One: 0, level.Two: 2} {
		w := newWorldAt(t, at)
		w.write("frame")
		w.do(w.changing("frame", 0, 0))
		w.do(w.changing("frame", 0, 77))
		w.write("temporary")
		before, _ := w.Inode(w.ino("temporary"))
		w.do(w.renaming("temporary", "frame"))
		file, err := w.Inode(w.ino("frame"))
		if err != nil || file.Rewrites != want || (file.ReplacedSize == 77) != (want > 0) {
			t.Errorf("at level %d: got %v, %v", at, file, err)
		}
		if ordered := 0 < before.GetWrittenIndex() && before.WrittenIndex < file.GetWrittenIndex(); ordered != (want > 0) {
			t.Errorf("at level %d: %v was renamed to %v", at, before, file)
		}
	}
}
