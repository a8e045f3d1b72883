//go:build knownbugs

package records

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestOneChangeToAFileStaysWithinABudgetHoweverManyDirectoriesAreAboveIt(t *testing.T) {
	known.Bug(t, "one-search-is-never-split", func(t *testing.T) {
		const chains, depth, budget = 100, 2000, 8 << 20
		records, state := newRecords(t)
		w, dir := records.Write(state, 1), uint64(realm.Root)
		file := &pb.Inode{Ino: uint64(realm.FileIno(1, 1))}
		for range chains {
			parent := uint64(realm.Root)
			for range depth {
				dir++
				w.Move(&pb.Decision_Move{Dir: dir, Parent: parent})
				parent = dir
			}
			file.Parents = append(file.Parents, parent)
		}
		w.Put(file)
		w.CreateSnapshot(&pb.Snapshot{Dir: dir + 1, Sequence: 2})

		w = records.Write(state, 2)
		if w.Put(w.Edit(realm.Ino(file.Ino))); w.Work() > budget {
			t.Errorf("one change weighs %d", w.Work())
		}
	})
}
