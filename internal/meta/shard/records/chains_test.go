package records

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// One command has many positions, and searches before and after each change, so that stale findings show.
func TestTheSharedSearchFindsWhatAFilesOwnSearchDoes(t *testing.T) {
	const dirs, files = 10, 4
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		anyDir := func() uint64 { return uint64(realm.Root) + random.Uint64N(dirs) }
		records, state := newRecords(t)
		w := records.Write(state, 1)
		for i := range uint64(dirs - 1) {
			w.Move(&pb.Decision_Move{Dir: uint64(realm.Root) + i + 1, Parent: uint64(realm.Root) + random.Uint64N(i+1)})
		}
		var snapshots []realm.Position
		for range 200 {
			switch dir, other := anyDir(), anyDir(); random.IntN(6) {
			case 0:
				if !w.Under(realm.Ino(other), realm.Ino(dir)) {
					w.Move(&pb.Decision_Move{Dir: dir, Parent: other})
				}
			case 1:
				w.Now++
				w.CreateSnapshot(&pb.Snapshot{Dir: dir, Sequence: uint64(w.Now)})
				snapshots = append(snapshots, w.Now)
			case 2:
				if len(snapshots) > 3 {
					i := random.IntN(len(snapshots))
					w.DeleteSnapshot(snapshots[i])
					snapshots = slices.Delete(snapshots, i, i+1)
				}
			case 3:
				w.Put(&pb.Inode{Ino: uint64(realm.FileIno(1, 1+random.Uint64N(files))), Parents: []uint64{dir, other}})
			case 4:
				w.Now++
			}
			for i := range uint64(files) {
				if v := w.live(inodeKind, idOf(realm.FileIno(1, 1+i))); v != nil {
					inode := decode[pb.Inode](v)
					if got, want := w.liveHolder(inode, v), w.inodeHolder(inode, w.until(v)); got != want {
						t.Fatalf("seed %d: the holder is %d, not %d", seed, got, want)
					}
				}
			}
		}
	}
}
