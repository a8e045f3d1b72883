package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/placement"
)

// repairing is the promise that three copies come about whenever they can, and that
// the cluster is not called healthy meanwhile.
const repairing = history.Repair

// repairRounds are played only when Config.Rounds names them.
func repairRounds() []round {
	return []round{
		{"hung-store", 1, 90 * time.Second, (*play).hungStore},
		{"full-newcomers", 1, 20 * time.Second, (*play).fullNewcomers},
	}
}

// awaitReplaced waits until no group relies on a store that cannot work.
func (p *play) awaitReplaced(store local.Node, limit time.Duration) {
	p.await(p.ctx, repairing, limit, func(ctx context.Context) error {
		status, err := p.Status(ctx)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(status.Stores, func(s admin.StoreReport) bool { return s.Address == p.Address(store) })
		if i >= 0 && status.Stores[i].ID != 0 && status.Stores[i].Groups == 0 {
			return nil
		}
		if status.Healthy {
			p.alarm(repairing, "status says Healthy while groups rely on %s", store)
		}
		return fmt.Errorf("%s has not been replaced: %q", store, status.Problems)
	})
}

// hungStore freezes a store's disk until its groups are whole elsewhere. Half the time
// an operator drains it, and otherwise the cluster has to notice by itself.
func (p *play) hungStore() {
	store := pick(p.random, p.Nodes(local.Store))
	drain := p.random.IntN(2) == 0
	end := p.begin("hung disk of store", fmt.Sprint("until it is replaced; drained: ", drain), store)
	p.must(p.disks.hang(store, func() {
		sleep(p.ctx, 20*time.Second) // A disk may be slow for a while.
		if drain {
			p.insist("stores", "drain", store.String())
		}
		p.awaitReplaced(store, placement.MinOutAfter+healLimit)
	}))
	end()
	if drain {
		p.insist("stores", "undrain", store.String())
	}
}

// fullNewcomers loses a store. Once its groups have new members, and before those have
// copied anything, two of the other stores run out of room, and stay so. The three
// that are left have room for everything.
func (p *play) fullNewcomers() {
	stores := shuffled(p.random, p.Nodes(local.Store))
	lost, full := stores[0], stores[1:3]
	defer p.begin(history.FullPrefix+" of two newcomers", fmt.Sprint(full, " are full, and ", lost, " is lost"), stores...)()
	sleep(p.ctx, 3*time.Second) // So that even a new cluster's groups all have data.
	p.must(p.network.change(links(stores, stores), nil))
	p.must(p.Kill(lost))
	p.lane(func(*rand.Rand) { p.insist("stores", "drain", lost.String()) }) // That spares the wait until it is out.
	sleep(p.ctx, placement.DownAfter+2*time.Second)
	var replaced atomic.Bool
	for _, node := range full {
		p.setStarved(node, true)
		p.lane(func(*rand.Rand) { p.must(p.disks.fillWhile(node, func() bool { return !replaced.Load() })) })
	}
	sleep(p.ctx, 2*time.Second)
	p.must(p.network.change(nil, links(stores, stores)))
	p.awaitReplaced(lost, healLimit)
	replaced.Store(true)
	p.lanes.Wait()
	p.must(p.disks.wipe(lost))
	p.revive(p.ctx, lost)
	p.insist("stores", "undrain", lost.String())
}
