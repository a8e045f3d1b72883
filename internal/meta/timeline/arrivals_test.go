package timeline

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// An arrival that is too early lets an owner destroy what she has moved in, and one that is
// too late refuses her an honest rollback. The model keeps a position for each pair of directories.
func TestArrivalsAreExactAfterAnyMoves(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest, DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	u := update{Machine: &Machine{}, state: kv.NewState(db)}
	_ = u.Load(db)
	dirs := []uint64{uint64(realm.Root)}
	for i := range 7 {
		dirs = append(dirs, uint64(realm.DirIno(1, realm.Position(100+i))))
		u.placeDir(dirs[i+1], &pb.TimelineDir{}, dirs[i/2], nil)
	}
	random, since := rand.New(rand.NewPCG(1, 2)), map[[2]uint64]uint64{}
	for _, dir := range dirs {
		for _, top := range dirs {
			since[[2]uint64{dir, top}] = arrival(u.state, dir, top) // Nothing has moved yet.
		}
	}
	for range 500 {
		moved, parent := dirs[1+random.IntN(len(dirs)-1)], dirs[random.IntN(len(dirs))]
		if u.under(parent, moved) {
			continue
		}
		u.placeDir(moved, readDir(u.state, moved), parent, nil)
		for _, dir := range dirs {
			for _, top := range dirs {
				pair := [2]uint64{dir, top}
				if !u.under(dir, top) {
					since[pair] = uint64(realm.Forever)
				} else if since[pair] == uint64(realm.Forever) {
					since[pair] = u.next()
				}
				if got := arrival(u.state, dir, top); got != since[pair] {
					t.Fatalf("at %d, directory %d has been below %d since %d, not %d",
						u.next(), slices.Index(dirs, dir), slices.Index(dirs, top), since[pair], got)
				}
			}
		}
		u.totals.Position++
	}
}
