package sim

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// TestGrowth is TestFaults on a cluster with spares, and perhaps several crews,
// in which shards are added and seats change hands in the middle of the faults.
func TestGrowth(t *testing.T) {
	forSeeds(t, 2, func(t *trial) error {
		f := newFarm(t, growing)
		err := f.run()
		t.count("seats given out, the founders' included", int(f.Router.Cluster().Tenures))
		return err
	})
}

func growing(f *farm, options *Options) {
	f.gentle, f.growing = false, true
	shapes := [][3]int{{4, 3, 0}, {4, 3, 1}, {6, 3, 3}, {7, 3, 0}, {7, 3, 4}, {6, 5, 1}, {7, 5, 0}}
	shape := pick(f.random, shapes...)
	options.Metas, options.Seats, options.Joiners = shape[0], shape[1], shape[2]
	// A hasty cluster replaces nodes that are only cut off, and go on as if they were not.
	if f.hasty = f.random.IntN(2) == 0; f.hasty {
		options.ReplaceAfter = 2 * time.Second
	}
}

// growthFaults are drawn as often as all others together.
func growthFaults(random *rand.Rand, n int) (kinds []faultKind) {
	for range n {
		kinds = append(kinds, pick(random,
			faultKind{"add a shard", (*fault).addShard},
			faultKind{"remove a meta", (*fault).removeMeta},
			faultKind{"lose a meta for long", (*fault).loseMeta},
		))
	}
	return kinds
}

// addShard may fail while the timeline is away. That it gets done at all shows in the counts.
func (f *fault) addShard(ctx context.Context) {
	f.last(ctx, 0, "")
	if shard, crew, err := admin.AddShard(ctx, f.Net.Node("operator"), Names(f.Metas)); err == nil {
		f.note("shard %d is on %v", shard, crew)
		f.count("shards added", 1)
	}
	f.stir()
}

// removeMeta counts as a destruction, since the heir starts empty.
func (f *fault) removeMeta(ctx context.Context) {
	if !f.removing.CompareAndSwap(false, true) {
		return
	}
	defer f.removing.Store(false)
	if !f.hasty && !f.metaDamaged.CompareAndSwap(false, true) {
		return
	}
	server := pick(f.random, f.Metas...)
	f.last(ctx, 0, server.Name)
	err := admin.DrainMeta(ctx, f.Net.Node("operator"), Names(f.Metas), server.Name, true)
	f.note("removing %s: %v", server.Name, err)
	if err != nil {
		if ctx.Err() != nil || wire.Is(err, pb.Failure_MALFORMED) {
			f.t.Errorf("removing %s: %v", server.Name, err)
		}
		return // A late repeat of the request may yet succeed, so no disk is destroyed any more.
	}
	f.count("metas removed", 1)
	limited, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if !f.hasty && Await(limited, f.MetasHealthy) == nil {
		f.metaDamaged.Store(false)
	}
}

// loseMeta outlasts a hasty cluster's patience. The node then returns as it was.
func (f *fault) loseMeta(ctx context.Context) {
	server, span := pick(f.random, f.Metas...), 2*time.Second+upTo(f.random, 3*time.Second)
	switch f.random.IntN(3) {
	case 0:
		server.CutPower(f.someLoss())
		f.last(ctx, span, server.Name)
		server.Start()
	case 1:
		f.Net.Pause(server.Name)
		f.last(ctx, span, server.Name)
		f.Net.Resume(server.Name)
	default: // Clients still reach it, and so may some of its crew.
		var others []string
		for _, other := range f.Metas {
			if other != server && f.random.IntN(4) > 0 {
				others = append(others, other.Name)
			}
		}
		f.sever(ctx, f.someWay(), span, []string{server.Name}, others, f.mounts...)
	}
}
