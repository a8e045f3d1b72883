package timeline

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/timeline/mend"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery lists the rollbacks and clones that a loss may have left half done, from the traces
// that the shards keep. Any number may fall into the lost time, so no message holds the whole list.

// stoppedBatch is how many of them go into one command or event.
const stoppedBatch = 1024

// maxDescribed is where a status cuts its list of them.
const maxDescribed = 2048

func stoppedTrace(state pebble.Reader, number uint64) *pb.RestoreTrace {
	return kv.Get[pb.RestoreTrace](state, stoppedKeys.Uint(number))
}

// stoppedTraces returns them oldest first.
func stoppedTraces(state pebble.Reader) (traces []*pb.RestoreTrace) {
	for _, value := range kv.Under(state, stoppedKeys) {
		traces = append(traces, kv.Decode[pb.RestoreTrace](value))
	}
	return traces
}

func (u update) putStopped(trace *pb.RestoreTrace) {
	kv.Put(u.state, stoppedKeys.Uint(trace.Number), trace)
}

// noteStopped keeps what is known from before the recovery began again.
func (u update) noteStopped(traces []*pb.RestoreTrace) {
	for _, trace := range traces {
		if stoppedTrace(u.state, trace.Number) == nil {
			u.putStopped(trace)
		}
		u.relearnID(trace.Id)
	}
}

// tryStoppedAfresh is for a recovery that begins again: its repeats and renamings may have been lost too.
func (u update) tryStoppedAfresh() {
	for _, trace := range stoppedTraces(u.state) {
		if trace.Tried || trace.Renamed {
			trace.Tried, trace.Undo, trace.Renamed = false, nil, false
			u.putStopped(trace)
		}
	}
}

// emitRecovered ends the recovery at the shards, and names the restores that it has repeated, set aside or given up.
func (u update) emitRecovered() {
	event := &pb.Recovered{}
	for _, trace := range stoppedTraces(u.state) {
		switch {
		case trace.SetAsideAt != 0:
			shelf := &pb.Shelf{Position: trace.SetAsideAt, From: trace.SetAsideFrom, Name: trace.SetAside}
			event.Shelved = append(event.Shelved, &pb.RestoreTrace{Number: trace.Number, CutShort: trace.CutShort, Shelf: shelf})
		case trace.Tried || trace.SetAside != nil:
			event.Tried = append(event.Tried, trace.Number)
		case trace.Shelf != nil:
			event.Shelved = append(event.Shelved, &pb.RestoreTrace{Number: trace.Number})
		}
		if event.More = len(event.Tried)+len(event.Shelved) == stoppedBatch; event.More {
			u.emit(&pb.Event{What: &pb.Event_Recovered{Recovered: event}})
			event = &pb.Recovered{}
		}
	}
	u.emit(&pb.Event{What: &pb.Event_Recovered{Recovered: event}})
}

// standingPage fails if the shard no longer stands as it did.
func (l *leader) standingPage(shard realm.Shard, standing *pb.ShardStanding, request *pb.StandingRequest) (*pb.ShardStanding, error) {
	ctx, cancel := context.WithTimeout(l.ctx, 2*wire.LongPoll)
	defer cancel()
	request.Header = &pb.Header{Shard: uint32(shard)}
	page, err := wire.Standing.Ask(ctx, l.router, shard, request)
	if err != nil || page.Lost != standing.Lost || page.GetIntact() != standing.GetIntact() || page.Position < standing.Position {
		return nil, fmt.Errorf("the list of snapshots, rollbacks and clones from shard %d", shard)
	}
	return page, nil
}

// visitTraces goes through a shard's traces from a number on.
func (l *leader) visitTraces(shard realm.Shard, standing *pb.ShardStanding, first uint64, visit func(*pb.RestoreTrace)) error {
	for first != 0 {
		page, err := l.standingPage(shard, standing, &pb.StandingRequest{TracesFrom: first})
		if err != nil {
			return err
		}
		for _, trace := range page.Traces {
			visit(trace)
		}
		first = page.NextTrace
	}
	return nil
}

// findStopped lists the rollbacks and clones that are not resumed, though some shard may lack its part.
// Either they never ended, or a shard has gone back to before their end, or has gone on without them.
func (l *leader) findStopped(standings []*pb.ShardStanding, resumed []uint64) error {
	var intact uint64
	found := map[uint64]*pb.RestoreTrace{} // Nil for one that is whole.
	l.group.View(func(pebble.Reader) {
		intact = l.machine.totals.Position // A shard that went back together with the timeline may not know it.
		for number, job := range l.machine.restores {
			if !job.Aborted {
				found[number] = wire.TraceOf(job)
			}
		}
	})
	for _, shard := range standings {
		if shard.Intact != nil {
			intact = min(intact, *shard.Intact)
		}
	}
	ids, apart := map[uint64][]byte{}, newHistories(standings)
	reopened := map[uint64]*pb.RestoreTrace{}
	for i, shard := range standings {
		err := l.visitTraces(realm.Shard(i+1), shard, 1, func(trace *pb.RestoreTrace) {
			if shelf := trace.Shelf; shelf != nil && !isReopened(trace, standings) {
				return
			} else if shelf.GetPosition() > reopened[trace.Number].GetShelf().GetPosition() {
				reopened[trace.Number] = trace
			}
			if id := idOf(trace); len(id) > 0 {
				ids[trace.Number] = id
			}
			apart.note(uint32(i+1), trace)
			// A trace without an end may only be that of a shard which has yet to hear of it.
			if other, known := found[trace.Number]; trace.Ended != 0 && trace.Ended <= intact {
				found[trace.Number] = nil
			} else if !known || other != nil && other.Ended < trace.Ended {
				found[trace.Number], trace.Job = trace, nil
			}
		})
		if err != nil {
			return err
		}
	}
	for trace := range apart.inSomeOnly {
		found[trace.Number] = trace
	}
	for number, trace := range reopened {
		found[number], trace.Job, trace.Ended = trace, nil, max(trace.Ended, found[number].GetEnded())
	}
	maps.DeleteFunc(found, func(number uint64, trace *pb.RestoreTrace) bool {
		return trace == nil || slices.Contains(resumed, number)
	})
	for number, trace := range found {
		trace.Id = ids[number]
	}
	for some := range slices.Chunk(slices.SortedFunc(maps.Values(found), byNumber), stoppedBatch) {
		step := &pb.RecoveryStep_Stopped_{Stopped: &pb.RecoveryStep_Stopped{Traces: some}}
		if _, err := l.proposeStep(l.ctx, &pb.RecoveryStep{What: step}); err != nil {
			return err
		}
	}
	return nil
}

func byNumber(a, b *pb.RestoreTrace) int { return cmp.Compare(a.Number, b.Number) }

// addTraces gives each standing the shard's traces since the oldest restore that is stopped, or of which one is a repeat.
func (l *leader) addTraces(standings []*pb.ShardStanding) error {
	var oldest uint64
	l.group.View(func(state pebble.Reader) {
		for key := range kv.Under(state, stoppedKeys) {
			oldest = key.LastUint()
			break
		}
	})
	for {
		from := oldest
		for i, shard := range standings {
			shard.Traces = nil
			err := l.visitTraces(realm.Shard(i+1), shard, from, func(trace *pb.RestoreTrace) {
				if l.staysShelved(trace) {
					return
				}
				if shard.Traces = append(shard.Traces, trace); len(trace.Job) > 0 {
					oldest = min(oldest, firstOf(kv.Decode[pb.Restore](trace.Job)))
				}
			})
			if err != nil {
				return err
			}
		}
		if oldest == from {
			return nil
		}
	}
}

func traceAt(shard *pb.ShardStanding, number uint64) *pb.RestoreTrace {
	if i, found := slices.BinarySearchFunc(shard.Traces, &pb.RestoreTrace{Number: number}, byNumber); found {
		return shard.Traces[i]
	}
	return nil
}

// describeRecovery gives the stopped restores the paths that the caller may see. If there are too
// many, those for which the recovery has changed something come first.
func (m *Machine) describeRecovery(state pebble.Reader, caller credential.Holder, status *pb.TimelineStatus) {
	status.Recovery = m.totals.GetRecovery() // A frozen state loses its keys if the leader's is installed.
	if status.Recovery.GetPending() {
		describeRescues(state, caller, status)
	}
	traces := slices.DeleteFunc(stoppedTraces(state), func(trace *pb.RestoreTrace) bool {
		return (trace.DepartedFrom != 0 || trace.Shelf != nil && !trace.Tried) && trace.SetAside == nil
	})
	if len(traces) > maxDescribed {
		isUntouched := func(trace *pb.RestoreTrace) bool { return !trace.Tried && trace.SetAside == nil }
		untouched := slices.DeleteFunc(slices.Clone(traces), func(trace *pb.RestoreTrace) bool { return !isUntouched(trace) })
		traces = append(slices.DeleteFunc(traces, isUntouched), untouched...)
	}
	for _, trace := range traces {
		if len(status.Stopped) < maxDescribed {
			status.Stopped = append(status.Stopped, describeStopped(state, caller, trace)...)
		} else {
			status.UnlistedStopped++
		}
	}
}

// describeRescues includes those of earlier recoveries, since nobody may have looked at them yet.
func describeRescues(state pebble.Reader, caller credential.Holder, status *pb.TimelineStatus) {
	for key, value := range kv.Under(state, snapshotKeys) {
		if !bytes.HasPrefix(key[len(snapshotKeys.Uint(0)):], []byte(mend.RescuePrefix)) {
			continue
		}
		snapshot := kv.Decode[pb.Snapshot](value)
		if !snapshot.Rescue || !inside(state, caller, snapshot.Dir) {
			continue
		}
		if snapshot.RemainsSince != 0 {
			status.Remains++
		}
		if len(status.RescuePaths) < maxDescribed {
			status.RescuePaths = append(status.RescuePaths, shortPath(state, snapshot.Dir, slices.Concat([]byte(".snap/"), snapshot.Name)))
		}
	}
}

// describeStopped returns one description for each snapshot that a repeat has left, and one
// without a snapshot if something has been renamed, or the last repeat has not succeeded.
func describeStopped(state pebble.Reader, caller credential.Holder, trace *pb.RestoreTrace) (all []*pb.TimelineStatus_Restore) {
	plain := &pb.TimelineStatus_Restore{Number: trace.Number, Clone: trace.Clone, Began: trace.Began}
	if !inside(state, caller, trace.Target.GetDir()) {
		return append(all, plain)
	}
	plain.Path = shortPath(state, trace.Target.GetDir(), trace.Target.GetName())
	for _, rescue := range trace.Rescues {
		if stored := storedSnapshot(state, rescue); stored != nil {
			described := proto.CloneOf(plain)
			described.Undo = stored.Name
			all = append(all, described)
		}
	}
	if from := trace.SetAsideFrom; from != nil && inside(state, caller, from.Dir) {
		plain.Path, plain.SetAside = shortPath(state, from.Dir, from.Name), trace.SetAside
	}
	if plain.SetAside != nil || !isRepeated(state, trace) {
		all = append(all, plain)
	}
	return all
}
