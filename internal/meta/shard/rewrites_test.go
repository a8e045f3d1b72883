package shard

import (
	"testing"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/pb"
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

func TestARemovedFileHandsOnItsCountFromLevelThree(t *testing.T) {
	for at, once := range map[level.Level]uint32{level.Two: 0, level.Three: 1} {
		w := newWorldAt(t, at)
		expect := func(what string, removals uint32) {
			t.Helper()
			file, err := w.Inode(w.ino("frame"))
			if err != nil || file.Removals != removals || file.ReplacedSize != uint64(min(removals, 1)) || (file.RemovedIndex != 0) != (removals > 0) {
				t.Errorf("at level %d, %s: got %v, %v", at, what, file, err)
			}
		}
		w.write("frame")
		w.do(w.renaming("frame", "frame.old"))
		w.do(w.renaming("frame.old", "frame"))
		expect("put aside and back", 0)
		w.do(w.removing("frame"))
		w.write("frame")
		expect("removed and written", once)
		w.do(w.renaming("frame", "frame.bak"))
		for range 2 {
			w.write("temporary")
			w.do(w.renaming("temporary", "frame"))
			w.do(w.removing("frame"))
		}
		w.write("frame")
		expect("put aside, and twice saved by a rename and removed", 4*once)
		w.write("work")
		w.do(w.removing("frame"))
		w.do(&pb.Step{Op: &pb.Step_Link{Link: &pb.Link{Ino: uint64(w.ino("work")), Place: w.place("frame")}}})
		expect("published by a link", 5*once)
	}
}

func TestAShardForgetsItsOldestVacancy(t *testing.T) {
	w := newWorldAt(t, level.Three)
	w.write("first")
	w.write("second")
	m := w.shards[w.ino("first").Shard()]
	w.do(w.removing("first"))
	m.totals.Vacancies += maxVacancies - 1
	w.do(w.removing("second"))
	for name, want := range map[string]uint32{"first": 0, "second": 1} {
		w.write(name)
		if file, err := w.Inode(w.ino(name)); err != nil || file.Removals != want {
			t.Errorf("%s: got %v, %v", name, file, err)
		}
	}
}
