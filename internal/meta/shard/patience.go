package shard

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A caller that has seen a later position must wait for the shard to catch up (R3). So a shard with callers takes each
// event at once. One without lets the timeline hold back those that do not concern it (timeline/patient.go).
// The commits that events cost thus grow with the calls, and not with the number of shards.

const (
	// maxEagerShards is up to how many shards none is patient, since that would save little.
	maxEagerShards = 8
	// eagerPerCall is how many deliveries of events a shard takes at once after a client's call.
	eagerPerCall = 2
)

type patience struct {
	eager  atomic.Int32 // How many of those are left.
	urging atomic.Int32 // How many calls need events now.

	mu     sync.Mutex
	giveUp context.CancelFunc // Ends the patient request that is under way.
}

func (p *patience) noteCall() {
	if p.eager.Load() < eagerPerCall {
		p.eager.Store(eagerPerCall)
	}
}

// urge has events come at once, until done is called.
func (p *patience) urge() (done func()) {
	p.urging.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.giveUp != nil {
		p.giveUp()
	}
	return func() { p.urging.Add(-1) }
}

// begin reports whether the next request may be patient. If so, urge calls giveUp.
func (p *patience) begin(giveUp context.CancelFunc) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.giveUp = nil; p.urging.Load() == 0 && p.eager.Load() == 0 {
		p.giveUp = giveUp
	}
	return p.giveUp != nil
}

// askForEvents is patient where it can be, and asks again when that ends.
func (l *leader) askForEvents(request *pb.FollowRequest) (*pb.Events, error) {
	ctx, giveUp := context.WithCancel(l.ctx)
	defer giveUp()
	if l.router.Cluster().GetShards() > maxEagerShards && l.patience.begin(giveUp) {
		l.group.View(func(pebble.Reader) { request.Patient = len(l.machine.prepared) == 0 })
	}
	news, err := wire.Follow.Ask(ctx, l.router, realm.Timeline, request)
	if err != nil && ctx.Err() != nil {
		request.Patient = false
		news, err = wire.Follow.Ask(l.ctx, l.router, realm.Timeline, request)
	}
	if len(news.GetEvents()) > 0 && l.patience.eager.Load() > 0 {
		l.patience.eager.Add(-1)
	}
	return news, err
}
