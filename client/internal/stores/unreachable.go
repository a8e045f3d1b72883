package stores

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Only a client can notice a firewall that lets the servers reach a store, but not the farm. So once
// a store that is up has kept failing, the pool calls it by itself, and tells the timeline until it answers.

// unreachableAfter is much longer than the map takes to show a dead store as down.
const unreachableAfter = 20 * time.Second

// failing is a store's present run of failures.
type failing struct{ first, last time.Time }

func (f failing) isLong() bool { return f.last.Sub(f.first) >= unreachableAfter }

func (p *Pool) noteFailureLocked(store uint32) {
	run, known := p.failing[store]
	if run.last = time.Now(); !known || p.Map().Store(store).GetDown() {
		run.first = run.last
	}
	if p.failing[store] = run; run.isLong() && !p.watching && p.Unreachable != nil {
		p.watching = true
		p.calls.Go(p.watchFailing)
	}
}

func (p *Pool) watchFailing() {
	for stores := p.longFailing(); len(stores) > 0 && p.ctx.Err() == nil; stores = p.longFailing() {
		round, cancel := context.WithTimeout(p.ctx, wire.UnreachableEvery)
		p.Unreachable(p.ctx, p.silentAmong(round, stores))
		<-round.Done()
		cancel()
	}
	p.Unreachable(p.ctx, nil)
}

// longFailing returns the stores to watch. If there are none, the watch is over.
func (p *Pool) longFailing() (stores []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, run := range p.failing {
		if store := p.Map().Store(id); store == nil || store.Down {
			delete(p.failing, id)
		} else if run.isLong() {
			stores = append(stores, id)
		}
	}
	p.watching = len(stores) > 0
	slices.Sort(stores)
	return stores[:min(len(stores), wire.MaxUnreachable)]
}

// silentAmong calls some stores. A refusal is an answer too.
func (p *Pool) silentAmong(ctx context.Context, stores []uint32) (silent []uint32) {
	var calls sync.WaitGroup
	for _, store := range stores {
		calls.Go(func() {
			_, err := wire.StoreStatus.Call(ctx, p.node, p.Map().Store(store).GetAddress(), &pb.Empty{})
			p.mu.Lock()
			defer p.mu.Unlock()
			if err != nil && ctx.Err() != nil || wire.Is(err, pb.Failure_UNAVAILABLE) && !errors.Is(err, wire.ErrOverloaded) {
				silent = append(silent, store)
			} else {
				delete(p.failing, store)
			}
		})
	}
	calls.Wait()
	slices.Sort(silent)
	return silent
}
