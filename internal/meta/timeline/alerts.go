package timeline

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/rounds"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The shards apply a snapshot at different times. To make it one point in time all the same, the leader first puts them on
// alert (R2, and shard/alert.go). It lists those that have answered in the command. The machine takes no snapshot,
// pin or cut of a backup that has any other shard, and the caller then tries again.

// alerts is what the leader has told the shards to expect.
type alerts struct {
	mu      sync.Mutex
	byShard map[uint32]*shardAlert
	callers sync.WaitGroup
}

type shardAlert struct {
	commands int // Those that rely on the alert, and may yet be applied. Guarded by alerts.mu.
	calls    *rounds.Queue
}

// wait is for when the leadership has ended, after which no caller is started.
func (a *alerts) wait() {
	a.mu.Lock()
	a.byShard = nil
	a.mu.Unlock()
	a.callers.Wait()
}

// lacksAlert reports whether the command may take no snapshot on these shards. Those of earlier levels list none, and need none.
func (u update) lacksAlert(shards []uint32) bool {
	return u.alerted != nil && slices.ContainsFunc(shards, func(shard uint32) bool { return !slices.Contains(u.alerted.Shards, shard) })
}

// shardsToAlert reports whether a command may take a snapshot, and guesses at the shards of that.
func (m *Machine) shardsToAlert(state pebble.Reader, command *pb.TimelineCommand) (shards []uint32, takes bool) {
	var dir uint64
	caller := wire.DecodeHolder(command.Caller)
	switch choice, step := command.GetHoldPins().GetTake(), command.GetRestoreStep(); {
	case command.GetBackup().GetBegin() != nil:
		return m.openShards(), true
	case command.GetCreate() != nil:
		dir = command.GetCreate().Snapshot.GetDir()
	case len(command.GetChore().GetTake()) > 0:
		dir = command.GetChore().Dir
	case step.GetTakeUndo():
		dir = m.restores[step.Restore].GetUndo().GetDir()
	case command.GetRestore().GetRestore().GetUndo() != nil:
		return update{Machine: m, state: state.(*kv.State), caller: command.Caller}.neighboursOf(command.GetRestore().Restore), true
	case choice == nil:
		return nil, false
	case m.pinToShare(choice, caller.Subtrees) == nil:
		dir = choice.Dir
	}
	if !inside(state, caller, dir) {
		return nil, true
	}
	return m.presentShards(state, dir), true
}

// alertFor readies a command that may take a snapshot. For any other it returns nil. The shards stay on
// alert until end is called, which must not be while the command may yet be applied in this leadership.
func (l *leader) alertFor(ctx context.Context, command *pb.TimelineCommand) (end func()) {
	var shards []uint32
	var takes bool
	l.group.View(func(state pebble.Reader) { shards, takes = l.machine.shardsToAlert(state, command) })
	if !takes {
		return nil
	}
	// A mount's other pins wait behind this one, as do a schedule's other directories.
	holdsUpOthers := command.GetHoldPins() != nil || command.GetChore() != nil
	answered, end := l.alert(ctx, shards, holdsUpOthers)
	command.Alerted = &pb.TimelineCommand_Alerted{Shards: answered}
	return end
}

// alert returns the shards that answer within a long poll. In haste, that time counts from when a shard fell silent.
func (l *leader) alert(ctx context.Context, shards []uint32, inHaste bool) (answered []uint32, end func()) {
	raised, end := l.raiseAlerts(shards)
	answers := make([]<-chan struct{}, len(raised))
	var silence time.Duration
	for i, alert := range raised {
		if answers[i] = alert.calls.Join(); inHaste {
			silence = max(silence, alert.calls.Age())
		}
	}
	ctx, cancel := context.WithTimeout(ctx, wire.LongPoll-silence)
	defer cancel()
	for i, answer := range answers {
		select {
		case <-answer:
		case <-ctx.Done():
		}
		select {
		case <-answer:
			answered = append(answered, shards[i])
		default:
		}
	}
	return answered, end
}

// raiseAlerts returns none once the leadership has ended.
func (l *leader) raiseAlerts(shards []uint32) (raised []*shardAlert, end func()) {
	a := &l.alerts
	a.mu.Lock()
	defer a.mu.Unlock()
	if l.ctx.Err() != nil {
		return nil, func() {}
	}
	for _, shard := range shards {
		if a.byShard[shard] == nil {
			calls := rounds.New()
			a.byShard[shard] = &shardAlert{calls: calls}
			a.callers.Go(func() { calls.Run(l.ctx, func() error { return l.sendAlert(shard) }) })
		}
		a.byShard[shard].commands++
		raised = append(raised, a.byShard[shard])
	}
	return raised, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, alert := range raised {
			alert.commands--
		}
	}
}

func (l *leader) sendAlert(shard uint32) error {
	_, err := wire.Alert.Ask(l.ctx, l.router, realm.Shard(shard), &pb.AlertRequest{Header: &pb.Header{Shard: shard}})
	return err
}

// impending looks at the alerts first, so that the position is past every snapshot whose alert has ended.
// The commands of earlier leaders have been applied by now, or never will be.
func (l *leader) impending(ctx context.Context, request *pb.ImpendingRequest) (*pb.ImpendingReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	l.alerts.mu.Lock()
	alert := l.alerts.byShard[request.Shard]
	reply := &pb.ImpendingReply{Snapshots: alert != nil && alert.commands > 0}
	l.alerts.mu.Unlock()
	l.group.View(func(pebble.Reader) { reply.Position = l.machine.totals.Position })
	if l.ctx.Err() != nil { // Its commands may have given up, and yet be applied.
		return nil, wire.Unavailable("the timeline's leader has changed")
	}
	return reply, nil
}
