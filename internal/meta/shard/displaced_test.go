package shard

import (
	"testing"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// saveAt commits a change at a time, as a mount of level 3 does. Unless it is edited, that truncates and writes.
func (w *world) saveAt(path string, time int64, edits ...func(*pb.FileChange)) {
	step := w.changing(path, 0, 2, 0)
	change := step.GetChanges().Files[0]
	step.Time, step.DatesPredecessors, change.Mtime = time, true, time
	for _, edit := range edits {
		edit(change)
	}
	w.do(step)
}

func TestTheCountsOfLevelThreeDateWhatWasDisplaced(t *testing.T) {
	w := newWorldAt(t, level.Three)
	inPlace := func(change *pb.FileChange) { change.Cut, change.Rewrites = nil, true }
	patch := func(change *pb.FileChange) { change.Cut, change.MorePatches = nil, 1 }
	remove := func(path string) {
		step := w.removing(path)
		step.DatesPredecessors = true
		w.do(step)
	}
	for _, name := range []string{"once", "twice", "in place", "patched", "removed", "vacant", "retried"} {
		w.saveAt(name, 1000)
	}
	w.saveAt("twice", 2000)
	w.saveAt("in place", 2000, inPlace)
	w.saveAt("patched", 2000, patch)
	remove("removed")
	w.saveAt("removed", 2000)
	remove("vacant")
	w.do(&pb.Step{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: uint64(w.ino("retried")), Abandoned: new(true)}}})
	w.saveAt("retried", 2000)

	w.onTimeline(raiseTo(level.Four))
	w.advance(1, 2, 3)
	w.saveAt("vacant", 3000)
	expect := func(name string, want wire.History) {
		t.Helper()
		if file, err := w.Inode(w.ino(name)); err != nil || wire.HistoryOf(file) != want {
			t.Errorf("%s: got %v, %v, want %+v", name, file, err, want)
		}
	}
	for name, want := range map[string]wire.History{
		"once": {Saves: 1}, "retried": {Saves: 2}, "twice": {Displaced: 1000, Saves: 2}, "removed": {Displaced: 1000, Saves: 2}, "vacant": {Displaced: 1000},
		"in place": {Displaced: 2000, Saves: 2}, "patched": {Patched: true, Saves: 1},
	} {
		expect(name, want)
		w.saveAt(name, 4000)
		w.saveAt(name, 5000)
		expect(name, wire.History{Displaced: 4000})
	}
}
