package shard

import (
	"context"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var errRevocationsUnknown = wire.Unavailable("since the recovery, the shard does not yet know which credentials are revoked")

// revocations says whether this node has those that a recovery may have lost. The timeline gets them back from the stores.
type revocations struct {
	knownIn atomic.Uint64 // An era.
	asking  atomic.Bool   // One caller at a time has the timeline asked.
}

// guardRevocations turns away whoever may be revoked. The timeline has vouched for those with a session of this era.
func (l *leader) guardRevocations(ctx context.Context, method uint16, session uint64) error {
	era, r := l.machine.era.Load(), &l.revocations
	if r.knownIn.Load() == era || session > era || method == wire.ShardStatus.ID || wire.Trusted(wire.Caller(ctx)) {
		return nil
	}
	if !r.asking.CompareAndSwap(false, true) {
		return errRevocationsUnknown
	}
	defer r.asking.Store(false)
	ctx, done := l.poll(ctx)
	defer done()
	status, err := wire.TimelineStatus.Ask(ctx, l.router, realm.Timeline, &pb.Empty{})
	if err == nil && status.Recovery.GetEra() == era && status.Recovery.GetStage() == pb.Recovery_OVER && status.RecoveryAwaits == "" {
		if _, err := l.router.Refresh(ctx); err == nil {
			r.knownIn.Store(era)
		}
	}
	return errRevocationsUnknown // This caller was let in before the network knew.
}
