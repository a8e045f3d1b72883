package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
)

// TestStandIns is TestFaults with crews of three and five, whose members are given up for dead and come back:
// as processes that never stopped, or as the disks that they had.
func TestStandIns(t *testing.T) {
	forSeeds(t, 2, func(t *trial) error {
		return newFarm(t, func(f *farm, options *Options) {
			f.gentle, f.standingIn = false, true
			options.Metas = pick(f.random, 3, 5)
		}).run()
	})
}

// returns are drawn as often as all other faults together.
func returns(random *rand.Rand, n int) (kinds []faultKind) {
	for range n {
		kinds = append(kinds, pick(random,
			faultKind{"a meta returns after its stand-in", (*fault).standIn},
			faultKind{"a meta returns after its stand-in", (*fault).standIn},
			faultKind{"an old disk beside an empty one", (*fault).twoDisksOfFive},
		))
	}
	return kinds
}

// lag lets a minority of the metas fall behind for a while. It returns those that have kept up, without the victims.
func (f *fault) lag(ctx context.Context, victims []*Server) (holders []string) {
	others := slices.DeleteFunc(slices.Clone(f.Metas), func(s *Server) bool { return slices.Contains(victims, s) })
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	f.stir()
	f.sever(ctx, "<>", time.Second+upTo(f.random, time.Second), Names(others[:len(f.Metas)/2]), Names(f.Metas), f.mounts...)
	return Names(others[len(f.Metas)/2:])
}

func (f *fault) standIn(ctx context.Context) {
	server := pick(f.random, f.Metas...)
	f.destroyFor(ctx, server, 0, func() {
		original := server.Unplug()
		if original == nil {
			return
		}
		server.Start()
		f.last(ctx, time.Second, server.Name)
		holders := f.lag(ctx, []*Server{server})
		original.Plug()
		f.count("metas that returned after a stand-in", 1)
		f.stir()
		f.sever(ctx, "<>", 2*time.Second+upTo(f.random, 2*time.Second), holders, Names(f.Metas), f.mounts...)
	})
}

func (f *fault) twoDisksOfFive(ctx context.Context) {
	if len(f.Metas) < 5 {
		return
	}
	first := f.random.IntN(len(f.Metas))
	old, empty := f.Metas[first], f.Metas[(first+1)%len(f.Metas)]
	f.destroyFor(ctx, old, 0, func() {
		holders := f.lag(ctx, []*Server{old, empty})
		old.SwapDisk(f.backups[old].Copy())
		empty.SwapDisk(simdisk.New(DiskCapacity))
		f.count("old disks beside empty ones", 1)
		start := time.AfterFunc(time.Millisecond, func() { old.Start(); empty.Start() })
		defer start.Stop()
		f.stir()
		f.sever(ctx, "<>", 2*time.Second+upTo(f.random, 2*time.Second), holders, Names(f.Metas), f.mounts...)
	})
}
