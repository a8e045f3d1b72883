package stores

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const mib = 1 << 20

// poolOf returns a pool for so many groups, which share no stores.
func poolOf(t *testing.T, groups uint32, capacity uint64) *Pool {
	p, change := NewPool(t.Context(), &wire.Node{}, func() {}, nil, 0), &pb.MapChange{Position: 1}
	for id := range groups {
		group := &pb.Group{Id: id + 1}
		for i, domain := range []string{"a", "b", "c"} {
			store := &pb.Store{Id: 3*id + uint32(i) + 1, Domain: domain, Capacity: capacity}
			change.Stores, group.Members = append(change.Stores, store), append(group.Members, store.Id)
		}
		change.Groups = append(change.Groups, group)
	}
	p.Update(change, 0)
	return p
}

// place counts so many new objects by group.
func place(p *Pool, objects int, counts map[uint32]int) map[uint32]int {
	for range objects {
		counts[p.choose(p.current.Load(), nil, false, mib).Id]++
	}
	return counts
}

func TestFavouritesGrowWithWhatWasWrittenOfLate(t *testing.T) {
	for objects, want := range map[int]int{4: 1, 12: 2, 36: 5, 200: favourites} {
		synctest.Test(t, func(t *testing.T) {
			p, counts := poolOf(t, 64, 20<<40), map[uint32]int{}
			for range 3 {
				if place(p, objects, counts); len(counts) != want {
					t.Errorf("frames of %d MiB have gone to %d groups, not %d", objects, len(counts), want)
				}
				time.Sleep(10 * halfLife)
			}
			if got := len(place(p, 4, map[uint32]int{})); got != 1 {
				t.Errorf("after a rest, 4 MiB went to %d groups", got)
			}
		})
	}
}

func TestAClientLeavesAFavouriteThatFails(t *testing.T) {
	p := poolOf(t, 64, 20<<40)
	first := p.choose(p.current.Load(), nil, false, mib)
	p.judge(first.Members[0], false)
	if counts := place(p, 4, map[uint32]int{}); len(counts) != 1 || counts[first.Id] > 0 {
		t.Errorf("group %d has failed, and the objects went to %v", first.Id, counts)
	}
}

func TestNoGroupGetsMuchMoreThanAVisitAtAnyPace(t *testing.T) {
	const groups, visit = 64, 8
	for _, rest := range []time.Duration{0, halfLife / 8, 10 * halfLife} {
		synctest.Test(t, func(t *testing.T) {
			p, counts := poolOf(t, groups, visit*mib*visitOneIn), map[uint32]int{}
			for range groups * visit / 4 {
				place(p, 4, counts)
				time.Sleep(rest)
			}
			if most := slices.Max(slices.Collect(maps.Values(counts))); most > 4*visit || len(counts) < groups*7/8 {
				t.Errorf("with rests of %v, %d groups got up to %d MiB", rest, len(counts), most)
			}
		})
	}
}
