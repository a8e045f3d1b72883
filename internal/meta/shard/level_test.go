package shard

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func raiseTo(to level.Level) *pb.TimelineCommand {
	return &pb.TimelineCommand{What: &pb.TimelineCommand_Raise{Raise: int32(to)}}
}

func advanceBy(news *pb.Events) *pb.ShardCommand {
	return &pb.ShardCommand{What: &pb.ShardCommand_Advance{Advance: news}}
}

func recoveryStep(step *pb.RecoveryStep) *pb.TimelineCommand {
	return &pb.TimelineCommand{What: &pb.TimelineCommand_Recovery{Recovery: step}}
}

func (w *world) wantLevels(want ...level.Level) {
	w.Helper()
	for id, m := range w.shards {
		if m.level() != want[id-1] || m.outdated.Load() != (want[id-1] < level.Lowest) {
			w.Errorf("shard %d is at level %d, not %d", id, m.level(), want[id-1])
		}
	}
}

func TestEachShardStoresTheLevelAtItsEvent(t *testing.T) {
	w := newWorldAt(t, level.One)
	w.onTimeline(raiseTo(level.Lowest))
	w.onTimeline(raiseTo(level.One))
	w.advance(2)
	w.restart()
	w.wantLevels(level.One, level.Lowest, level.One)
	if w.shards[1].checkEra(0, &pb.Header{}) == nil || w.shards[2].checkEra(0, &pb.Header{}) != nil {
		t.Error("a shard must serve once its level is raised, and not before")
	}
}

func TestAShardServesNobodyBelowTheLowestLevel(t *testing.T) {
	w := newWorldAt(t, level.One)
	w.onTimeline(raiseTo(level.Lowest - 1))
	w.advance()
	if m := w.shards[1]; m.level() != level.Lowest-1 || m.checkEra(0, &pb.Header{}) == nil {
		t.Errorf("a shard at level %d serves", m.level())
	}
}

func TestASeedCarriesTheLevel(t *testing.T) {
	w, added := newWorld(t), NewMachine(testShards+1)
	_ = added.Load(w.db)
	w.apply(added, advanceBy(&pb.Events{Seed: &pb.Seed{From: &pb.SeedMark{}, To: &pb.SeedMark{Position: 9}, Level: int32(level.Lowest)}}))
	if added.level() != level.Lowest {
		t.Errorf("the new shard is at level %d", added.level())
	}
}

func TestARecoveryTakesTheHighestLevel(t *testing.T) {
	for name, levels := range map[string][2]level.Level{"of the timeline": {level.Lowest, 0}, "of a shard": {0, level.Lowest}} {
		t.Run(name, func(t *testing.T) {
			w := newWorldAt(t, level.One)
			begin := &pb.RecoveryStep_Begin{Era: 1000, Map: w.shards[1].cluster.Renewed(), Level: int32(levels[1])}
			w.onTimeline(recoveryStep(&pb.RecoveryStep{What: &pb.RecoveryStep_Halt{}}))
			w.onTimeline(raiseTo(levels[0]))
			w.onTimeline(recoveryStep(&pb.RecoveryStep{What: &pb.RecoveryStep_Begin_{Begin: begin}}))
			for _, m := range w.shards {
				w.apply(m, advanceBy(&pb.Events{Era: &pb.EraStart{Era: begin.Era, Map: begin.Map}}))
			}
			w.advance()
			w.wantLevels(level.Lowest, level.Lowest, level.Lowest)
		})
	}
}

func withUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
	return message
}

func TestWhatALaterReleaseWroteChangesNothing(t *testing.T) {
	w := newWorld(t)
	shard, next, later := w.shards[1], w.shards[1].totals.Position+1, int32(level.Highest+1)
	known := &pb.Event{Position: next, What: &pb.Event_Opened{}}
	for name, command := range map[string]proto.Message{
		"a timeline's command": withUnknownField(&pb.TimelineCommand{}),
		"a recovery's step":    recoveryStep(withUnknownField(&pb.RecoveryStep{})),
		"a raise":              raiseTo(level.Highest + 1),
		"an era":               recoveryStep(&pb.RecoveryStep{What: &pb.RecoveryStep_Begin_{Begin: &pb.RecoveryStep_Begin{Level: later}}}),
		"a shard's command":    withUnknownField(&pb.ShardCommand{}),
		"an event":             advanceBy(&pb.Events{Events: []*pb.Event{known, {Position: next + 1}}}),
		"an event's level":     advanceBy(&pb.Events{Events: []*pb.Event{{Position: next, What: &pb.Event_Level{Level: later}}}}),
		"a seed":               advanceBy(&pb.Events{Seed: &pb.Seed{Level: later}}),
	} {
		var machine replica.Machine = shard
		if _, ok := command.(*pb.TimelineCommand); ok {
			machine = w.line
		}
		state := kv.NewState(w.db)
		result := machine.Apply(state, w.next(), kv.Encode(nil, command))
		if _, ok := result.(*level.UnknownError); !ok || state.Held() != 0 || shard.totals.Position >= next {
			t.Errorf("%s gave %v, and changed %d bytes", name, result, state.Held())
		}
	}
	state := kv.NewState(w.db)
	kv.Put(state, shard.keys.totals, &pb.ShardTotals{Level: later})
	kv.Put(state, kv.Key(replica.Prefix(realm.Timeline)).Byte('c'), &pb.TimelineTotals{Level: later})
	if NewMachine(1).Load(state) == nil || w.line.Load(state) == nil {
		t.Error("a state of a later level was loaded")
	}
}
