package timeline

import (
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Old disks may have a snapshot that somebody has deleted since, and whose data the stores have
// dropped. A recovery keeps all other snapshots (see package mend), so it must tell the two apart.
// It does so before the era begins, while the groups' positions still say what each has seen.
// A snapshot counts as deleted only if some group is sure to have had it, and lacks it now.

// memory is what one group knows of the snapshots.
type memory struct {
	snapshots map[uint64]*pb.Snapshot
	position  uint64
	eventTime int64
	era       *uint64 // As in pb.ShardStanding.SettledEra.
	beyond    bool    // It has applied events that the timeline lacks.
}

// hasDeleted is asked about a snapshot that another group has. An era skips positions, so one that is
// older than this group's era may be from a history that it never had, unless both groups have been in that era.
func (m memory) hasDeleted(snapshot *pb.Snapshot, holder memory) bool {
	if m.era == nil || m.snapshots[snapshot.Sequence] != nil || m.position < snapshot.Sequence || m.eventTime < snapshot.Created {
		return false
	}
	sameEra := holder.era != nil && *holder.era == *m.era
	if sameEra && holder.beyond && !m.beyond {
		return false // The holder would have heard of it, unless it was done on old disks that had yet to be noticed.
	}
	return *m.era <= snapshot.Sequence || sameEra
}

// findDismissed returns the sequences of all snapshots that are known to have been deleted on purpose, and may still be on some disk.
func (l *leader) findDismissed(standings []*pb.ShardStanding) ([]uint64, error) {
	found := map[uint64]bool{}
	var memories []memory
	for i, shard := range standings {
		theirs, err := l.memoryOf(realm.Shard(i+1), shard)
		if err != nil {
			return nil, err
		}
		memories = append(memories, theirs)
		for _, sequence := range shard.Dismissed {
			found[sequence] = true
		}
	}
	l.group.View(func(state pebble.Reader) {
		for i, m := range memories {
			memories[i].beyond = m.position >= l.machine.totals.Forgotten && !l.machine.continues(state, m.position, m.eventTime)
		}
		memories = append(memories, l.machine.memory(state))
		for _, holder := range memories {
			for sequence, snapshot := range holder.snapshots {
				hasDeleted := func(m memory) bool { return m.hasDeleted(snapshot, holder) }
				if slices.ContainsFunc(memories, hasDeleted) && !isOfAnotherHistory(state, snapshot) {
					found[sequence] = true
				}
			}
		}
	})
	return slices.Sorted(maps.Keys(found)), nil
}

// isOfAnotherHistory reports whether the timeline has gone back unnoticed, and has used a snapshot's position again.
func isOfAnotherHistory(state pebble.Reader, snapshot *pb.Snapshot) bool {
	event := kv.Get[pb.Event](state, eventKeys.Uint(snapshot.Sequence))
	return event != nil && (event.GetCreated() == nil || event.GetCreated().Created != snapshot.Created)
}

func (m *Machine) memory(state pebble.Reader) memory {
	own := memory{snapshots: map[uint64]*pb.Snapshot{}, position: m.totals.Position, eventTime: math.MaxInt64}
	for _, value := range kv.Under(state, snapshotKeys) {
		snapshot := kv.Decode[pb.Snapshot](value)
		own.snapshots[snapshot.Sequence] = snapshot
	}
	if m.totals.Recovery.GetTime() == 0 { // Otherwise this recovery has begun an era before, and has not finished it.
		own.era = new(m.era())
	}
	return own
}

func (l *leader) memoryOf(shard realm.Shard, standing *pb.ShardStanding) (memory, error) {
	theirs := memory{snapshots: map[uint64]*pb.Snapshot{}, position: standing.Position, eventTime: standing.EventTime, era: standing.SettledEra}
	for first := uint64(1); first != 0; {
		page, err := l.standingPage(shard, standing, &pb.StandingRequest{SnapshotsFrom: first})
		if err != nil {
			return theirs, err
		}
		for _, snapshot := range page.Snapshots {
			theirs.snapshots[snapshot.Sequence] = snapshot
		}
		if first = page.NextSnapshot; page.SettledEra == nil {
			theirs.era = nil
		}
	}
	return theirs, nil
}
