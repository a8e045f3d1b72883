package timeline

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Every path into a snapshot passes .snap/NAME, which is the one part of it that can change. So
// the leader promises a busy reader that the snapshot will exist for one more term (R17), and a
// deletion waits for such promises to run out. Nothing is recalled, and no client is waited for.
// A client that deletes the snapshot itself gives its promise up, and so waits only for other readers.
// Stores and site caches get the same promises, of pins too, for as long as they pass a snapshot's listings on.

type snapshotName struct {
	dir  uint64
	name string
}

// pinName is in no directory.
func pinName(sequence uint64) snapshotName {
	return snapshotName{name: strconv.FormatUint(sequence, 10)}
}

// snapshotTerms are the promises of one leadership.
type snapshotTerms struct {
	openAt time.Time // When the promises of earlier leaders have run out.

	mu       sync.Mutex
	until    map[snapshotName]map[uint64]time.Time // By each reader's token.
	deleting map[snapshotName]int                  // The commands under way. Nothing is promised meanwhile.
}

func newSnapshotTerms(raftTerm uint64) *snapshotTerms {
	t := &snapshotTerms{until: map[snapshotName]map[uint64]time.Time{}, deleting: map[snapshotName]int{}}
	if raftTerm > 1 {
		t.openAt = time.Now().Add(wire.LeaseTerm)
	}
	return t
}

func (t *snapshotTerms) promise(name snapshotName, token uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.deleting[name] > 0 {
		return false
	}
	if t.until[name] == nil {
		t.until[name] = map[uint64]time.Time{}
	}
	t.until[name][token] = time.Now().Add(wire.LeaseTerm)
	return true
}

func (t *snapshotTerms) surrender(name snapshotName, token uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.until[name], token)
}

// lastEnd returns when the promises about a snapshot run out. It needs the lock.
func (t *snapshotTerms) lastEnd(name snapshotName) (last time.Time) {
	for _, end := range t.until[name] {
		if end.After(last) {
			last = end
		}
	}
	return last
}

// anyPromised reports whether deleting some snapshots would have to wait.
func (t *snapshotTerms) anyPromised(names []snapshotName) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	return slices.ContainsFunc(names, func(name snapshotName) bool { return now.Before(t.openAt) || now.Before(t.lastEnd(name)) })
}

// beginDeleting returns when the promises about some snapshots run out. The caller must call end
// once its command has been applied or can no longer be.
func (t *snapshotTerms) beginDeleting(names []snapshotName) (free time.Time, end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	free = t.openAt
	for _, name := range names {
		t.deleting[name]++
		last := t.lastEnd(name)
		if last.After(free) {
			free = last
		}
	}
	return free, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, name := range names {
			t.deleting[name]--
			if t.deleting[name] == 0 {
				delete(t.deleting, name)
			}
		}
	}
}

func (t *snapshotTerms) sweep() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	for name, ends := range t.until {
		maps.DeleteFunc(ends, func(_ uint64, end time.Time) bool { return now.After(end) })
		if len(ends) == 0 {
			delete(t.until, name)
		}
	}
}

// deletedBy returns the snapshots that a command may delete. Those that a recovery deletes are
// left out, since a recovery empties every client's cache.
func deletedBy(command *pb.TimelineCommand) (names []snapshotName) {
	if request := command.GetDelete(); request != nil {
		names = append(names, snapshotName{request.Dir, string(request.Name)})
	}
	if sequence := command.GetBreakPin(); sequence != 0 {
		names = append(names, pinName(sequence))
	}
	for _, name := range command.GetChore().GetExpire() {
		names = append(names, snapshotName{command.GetChore().Dir, string(name)})
	}
	return names
}

// isUndoUnderWay reports whether a snapshot is that of a rollback which has not ended. If the
// rollback is refused or aborted, it deletes that snapshot and waits for no promise.
func (m *Machine) isUndoUnderWay(snapshot *pb.Snapshot) bool {
	for _, job := range m.restores {
		if job.Undo.GetSequence() == snapshot.Sequence {
			return true
		}
	}
	return false
}

func (l *leader) confirmSnapshot(ctx context.Context, asked *pb.ConfirmSnapshotRequest) (*pb.ConfirmSnapshotReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply := &pb.ConfirmSnapshotReply{}
	l.group.View(func(state pebble.Reader) {
		if kv.Any(state, reservationKeys.Uint(asked.Sequence)) { // Other commands than deletions end it.
			return
		}
		snapshot := kv.Get[pb.Snapshot](state, snapshotKeys.Uint(asked.Dir).Bytes(asked.Name))
		reply.Promised = snapshot != nil && snapshot.Sequence == asked.Sequence && l.ctx.Err() == nil && !l.machine.isUndoUnderWay(snapshot) &&
			inside(state, wire.Caller(ctx), asked.Dir) && l.snapshotTerms.promise(snapshotName{asked.Dir, string(asked.Name)}, asked.Token)
	})
	return reply, nil
}

// confirmEdition promises under the token 0, which nobody can give up.
func (l *leader) confirmEdition(ctx context.Context, asked *pb.ConfirmEditionRequest) (*pb.ConfirmSnapshotReply, error) {
	if len(asked.SealedName) > 0 {
		dir, name, _ := l.key.OpenName(asked.SealedName) // No snapshot is in directory 0.
		return l.confirmSnapshot(ctx, &pb.ConfirmSnapshotRequest{Sequence: asked.Snapshot, Dir: dir, Name: name})
	} else if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply := &pb.ConfirmSnapshotReply{}
	l.group.View(func(pebble.Reader) {
		reply.Promised = l.machine.pins.snapshots[asked.Snapshot] != nil && l.ctx.Err() == nil && l.snapshotTerms.promise(pinName(asked.Snapshot), 0)
	})
	return reply, nil
}
