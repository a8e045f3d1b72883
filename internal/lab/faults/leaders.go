package faults

import (
	"math/rand/v2"
	"time"

	"github.com/realmfs/realmfs/internal/local"
)

// leaders takes one leader after another away, while mounts are silent for about as long as a lease lasts.
// So new leaders keep meeting leases that they have not granted. The stores are left alone.
func (p *play) leaders() {
	const length = 25 * time.Second
	end := time.Now().Add(length)
	strike := func(random *rand.Rand, node local.Node, role string, longest time.Duration, faults ...fault) {
		if _, free := p.claim([]local.Node{node}); free {
			defer p.release(node)
			p.noticeCrash(p.ctx, node)
			pick(random, faults)(blow{p.rig, p.ctx, random, node, role, time.Duration(random.Int64N(int64(longest)))})
		}
		sleep(p.ctx, time.Duration(random.Int64N(int64(2*time.Second))))
	}
	p.lane(func(random *rand.Rand) {
		for time.Now().Before(end) && p.ctx.Err() == nil {
			if node, found := p.leader(p.ctx, random.IntN(p.Layout.Shards+1)); found {
				strike(random, node, "leading meta", 2*time.Second, kill, kill, restart, restart, pause, cutFrom(local.Meta))
			}
			sleep(p.ctx, time.Second) // Leases are granted again.
		}
	})
	p.lane(func(random *rand.Rand) {
		for time.Now().Before(end) && p.ctx.Err() == nil {
			strike(random, pick(random, p.Nodes(local.Mount)), string(local.Mount), 1500*time.Millisecond, pause, pause, cutFrom(local.Meta))
		}
	})
}
