package shard

import (
	"context"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/meta/rounds"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A snapshot's point in time is its entry into the timeline, and no commit that arrives later may get into it (R2). So the
// timeline alerts the leader beforehand. While it is on alert, the leader asks the timeline for its position before each
// commit, and catches up with that. A new leader starts on alert, since it does not know what the last one was told.

// alert is on while raised is above lifted.
type alert struct {
	raised    atomic.Uint64
	lifted    atomic.Uint64 // What raised was, before the last question that found no snapshot to come.
	floor     atomic.Uint64 // The position in the last answer. No commit may fall before it.
	questions *rounds.Queue
}

func (a *alert) isOn() bool { return a.raised.Load() > a.lifted.Load() }

// inheritAlert needs a View.
func (l *leader) inheritAlert() {
	l.alert.questions = rounds.New()
	if !l.machine.outdated.Load() { // No timeline has counted on an alert of a shard that is yet to be raised.
		l.alert.raised.Add(1)
		l.reviewAlert()
	}
}

// raiseAlert asks the majority, because a successor might have lifted its own first alert already.
func (l *leader) raiseAlert(ctx context.Context, _ *pb.AlertRequest) (*pb.Empty, error) {
	_, err := l.read(ctx, 0, func(records.Reader) error {
		l.alert.raised.Add(1)
		return nil
	})
	return &pb.Empty{}, err
}

// reviewAlert has an alert lifted early, so that no commit needs the timeline after that.
func (l *leader) reviewAlert() {
	if l.alert.isOn() {
		l.alert.questions.Join()
	}
}

func (l *leader) askWhatImpends() error {
	raised := l.alert.raised.Load()
	reply, err := wire.Impending.Ask(l.ctx, l.router, realm.Timeline, &pb.ImpendingRequest{Shard: uint32(l.machine.id)})
	if err != nil {
		return err
	}
	l.alert.floor.Store(reply.Position)
	if !reply.Snapshots {
		l.alert.lifted.Store(raised)
	}
	return nil
}

// awaitSnapshots returns once the shard has applied each of its snapshots that was in the timeline before the call.
func (l *leader) awaitSnapshots(ctx context.Context) error {
	if l.alert.isOn() {
		poll, done := l.poll(ctx)
		defer done()
		select {
		case <-l.alert.questions.Join():
		case <-poll.Done():
			return wire.Unavailable("the timeline has not told shard %d whether a snapshot has been taken", l.machine.id)
		}
	}
	return l.catchUp(ctx, l.alert.floor.Load())
}
