package shard

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A leader that a majority has followed since some moment knows that any successor is elected
// after that moment. A successor serves nothing until takeOverTime after its election. So for a
// little less than that, the leader is current without asking again, and a read costs one round
// trip instead of two. Like read leases, this needs clocks that keep running. It therefore serves
// only the clients that use read leases.
const (
	quorumTime   = 100 * time.Millisecond
	takeOverTime = quorumTime * 5 / 4
)

// quorum holds the latest moment since which a majority is known to have followed this leader.
type quorum struct{ since atomic.Pointer[time.Time] }

// confirm notes that a barrier or a proposal which began at the given time has succeeded. If two
// calls race, the earlier time may win, which is merely cautious.
func (q *quorum) confirm(began time.Time) {
	if known := q.since.Load(); known == nil || began.After(*known) {
		q.since.Store(&began)
	}
}

func (q *quorum) isFresh() bool {
	since := q.since.Load()
	return since != nil && wire.IsWithin(quorumTime, *since, time.Now())
}

// barrier returns once this node's state has all that was committed before the call. It also makes
// sure that it is still this leadership, whose pins and leases count.
func (l *leader) barrier(ctx context.Context) error {
	began := time.Now()
	if err := l.group.Barrier(ctx); err != nil {
		return err
	}
	if l.ctx.Err() != nil {
		return wire.Unavailable("the leader of shard %d has changed", l.machine.id)
	}
	l.quorum.confirm(began)
	return nil
}
