package reader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// readSmallFiles reads some of the one-byte files of a directory, and returns for how many it had to wait.
func (f *fixture) readSmallFiles(t *testing.T, files int, numbers []int) (waits int) {
	objects := make([]*pb.Object, files)
	for i := range objects {
		objects[i] = &pb.Object{Length: 1, Version: &pb.Version{Number: uint64(i)}}
	}
	for _, i := range numbers {
		file := File{CommittedSize: 1, Size: 1, Objects: &objectmap.Map{Size: 1}}
		file.Objects.Load(0, objects[i:i+1])
		if !f.hasWhole(objects[i]) {
			waits++
		}
		plan, _ := f.Plan(file, new(Pattern).Next(0, 1))
		f.AddNeighbours(plan, slices.Values(slices.Concat(objects[i+1:], objects[:i])[:192]))
		got := make([]byte, 1)
		if err := f.Read(t.Context(), plan, got); err != nil || got[0] != byte(i) {
			t.Fatalf("file %d holds %v: %v", i, got, err)
		}
	}
	synctest.Wait()
	return waits
}

func TestNeighboursSpareMostWaitsInAnyOrder(t *testing.T) {
	withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
		if waits := f.readSmallFiles(t, 200, rand.New(rand.NewPCG(1, 1)).Perm(200)); waits > 30 {
			t.Errorf("%d of 200 reads waited", waits)
		}
	})
}

func TestScatteredReadsFetchFewNeighbours(t *testing.T) {
	withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
		if f.readSmallFiles(t, 20000, rand.New(rand.NewPCG(1, 1)).Perm(20000)[:200]); f.fetched.Load() > 250 {
			t.Errorf("200 reads fetched %d files", f.fetched.Load())
		}
	})
}
