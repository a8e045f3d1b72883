package timeline

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/timeline/restore"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// progressEvery is how often a client that waits for a restore hears of it.
const progressEvery = 500 * time.Millisecond

// retryUndoAfter is how long a rollback waits when another restore delays its undo snapshot.
const retryUndoAfter = 10 * time.Millisecond

// drivers is the leader's goroutines that see restores through, one for each.
type drivers struct {
	mu    sync.Mutex // May be taken inside a View.
	names map[uint64]*atomic.Uint64
	// failures says why the last try at a restore failed, until one succeeds.
	failures map[uint64]string
	tasks    sync.WaitGroup
}

// wait is for when the leadership has ended, after which none is started.
func (d *drivers) wait() {
	d.mu.Lock()
	d.names = nil
	d.mu.Unlock()
	d.tasks.Wait()
}

func (d *drivers) progress(number uint64) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if names := d.names[number]; names != nil {
		return names.Load()
	}
	return 0
}

// driveRestores starts a driver for each restore that has none.
func (l *leader) driveRestores() {
	d := &l.drivers
	l.group.View(func(pebble.Reader) {
		d.mu.Lock()
		defer d.mu.Unlock()
		for number, job := range l.machine.restores {
			if d.names[number] != nil || l.ctx.Err() != nil {
				continue
			}
			if d.names == nil {
				d.names, d.failures = map[uint64]*atomic.Uint64{}, map[uint64]string{}
			}
			job, names := proto.CloneOf(job), new(atomic.Uint64)
			d.names[number] = names
			d.tasks.Go(func() { l.drive(job, names) })
		}
	})
}

// drive makes one try. After a failure, the next tick starts another.
func (l *leader) drive(job *pb.Restore, names *atomic.Uint64) {
	defer l.reshaped.Store(true)
	var err error
	if job.Aborted {
		err = l.discard(job.Number)
	} else {
		err = restore.Run(l.ctx, l.router, restorer{l}, job, names, cmp.Or(l.config.GradualFrom, restore.GradualFrom))
	}
	if err != nil && !errors.Is(err, syscall.ECANCELED) {
		l.stopInRecovery(job.Number, err)
	}
	d := &l.drivers
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.names, job.Number)
	if err == nil || l.ctx.Err() != nil || errors.Is(err, syscall.ECANCELED) {
		delete(d.failures, job.Number)
	} else if failure := strings.ToValidUTF8(err.Error(), "?"); failure != d.failures[job.Number] {
		d.failures[job.Number] = failure
		l.log.Warn("a rollback or clone will be resumed", "restore", job.Number, "error", err)
	}
}

func (d *drivers) failure(number uint64) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.failures[number]
}

func (l *leader) describeRestores(state pebble.Reader, jobs map[uint64]*pb.Restore, caller credential.Holder) (all []*pb.TimelineStatus_Restore) {
	for _, number := range slices.Sorted(maps.Keys(jobs)) {
		job := jobs[number]
		described := &pb.TimelineStatus_Restore{Number: number, Began: job.Time, Switching: job.Stage == pb.Restore_SWITCHING, Aborted: job.Aborted}
		if !job.Aborted {
			described.Clone, described.Failure = job.Undo == nil, l.drivers.failure(number)
		}
		if !job.Aborted && inside(state, caller, job.Target.Dir) {
			described.Path = shortPath(state, job.Target.Dir, job.Target.Name)
		}
		all = append(all, described)
	}
	return all
}

// restorer implements restore.Timeline.
type restorer struct{ *leader }

func (r restorer) Step(ctx context.Context, step *pb.RestoreStep) error {
	_, err := propose[pb.Empty](ctx, r.leader, &pb.TimelineCommand{What: &pb.TimelineCommand_RestoreStep{RestoreStep: step}})
	return err
}

func (r restorer) TakeUndo(ctx context.Context, restore uint64) (*pb.Snapshot, error) {
	step := &pb.RestoreStep{Restore: restore, TakeUndo: true}
	for {
		undo, err := propose[pb.Snapshot](ctx, r.leader, &pb.TimelineCommand{What: &pb.TimelineCommand_RestoreStep{RestoreStep: step}})
		if !errors.Is(err, syscall.EAGAIN) {
			return undo, err
		}
		if err := wire.Sleep(ctx, retryUndoAfter); err != nil {
			return nil, err
		}
	}
}

func (r restorer) Shards(dir uint64) (shards []uint32) {
	r.group.View(func(state pebble.Reader) { shards = readDir(state, dir).GetShards() })
	return shards
}

func (r restorer) GradualShards(restore uint64) (shards []uint32) {
	r.group.View(func(pebble.Reader) {
		if job := r.machine.restores[restore]; wire.IsGradual(job) {
			shards = job.Shards
		}
	})
	return shards
}

func (r restorer) Position() (position uint64) {
	r.group.View(func(pebble.Reader) { position = r.machine.totals.Position })
	return position
}

func (r restorer) Depth(dir uint64) (depth int) {
	r.group.View(func(state pebble.Reader) {
		for dir = readDir(state, dir).GetParent(); dir != 0; dir = readDir(state, dir).GetParent() {
			depth++
		}
	})
	return depth
}

func (r restorer) Height(dir uint64) (levels int) {
	r.group.View(func(state pebble.Reader) { levels = height(readDir(state, dir)) })
	return levels
}

func (r restorer) HasSnapshots(dir uint64) (has bool) {
	r.group.View(func(state pebble.Reader) { has = kv.Any(state, snapshotKeys.Uint(dir)) })
	return has
}

func isSoundPlace(place *pb.Place) bool {
	return realm.Ino(place.GetDir()).IsDir() && (len(place.Name) == 0 || realm.CheckName(place.Name) == 0)
}

func checkRestore(job *pb.Restore) error {
	switch {
	case job.GetSnapshot() == nil || !isSoundPlace(job.Source) || !isSoundPlace(job.Target):
		return wire.Malformed("a rollback or a clone needs a snapshot, a source and a target")
	case job.Undo == nil && (len(job.Target.Name) == 0 || job.Occupant != 0):
		return wire.Malformed("a clone needs a free name")
	case job.Undo != nil && (!proto.Equal(job.Source, job.Target) || (len(job.Target.Name) == 0) != (job.Occupant == job.Target.Dir)):
		return wire.Malformed("a rollback restores a directory, or one name, to its own place")
	case job.Undo != nil && realm.CheckSnapshotName(job.Undo.Name) != 0, len(job.Id) > wire.MaxRestoreID, len(job.Expected) > compare.FingerprintSize:
		return wire.Refused(syscall.EINVAL)
	}
	return nil
}

// restore begins a rollback or a clone, unless its ticket has, and waits a while.
func (l *leader) restore(ctx context.Context, request *pb.RestoreRequest) (*pb.SnapshotReply, error) {
	if request.Recall {
		return l.recall(ctx, request)
	}
	if err := checkRestore(request.Restore); err != nil {
		return nil, err
	}
	if err := l.checkMostStoresJoined(); err != nil {
		return nil, err
	}
	request.Restore, request.Asker, request.SnapshotName = askedRestore(request.Restore), askerOf(ctx), nil
	request.Restore.ListsForerunners = true
	// A refusal goes through the log too, so that a ticket has one answer. A repeat of
	// this request may be carried out meanwhile, and be the very reason for the refusal.
	err := l.guardRestore(ctx, request)
	if err == nil {
		request.SnapshotName, err = l.nameOf(ctx, request.Restore.Snapshot)
	}
	if err == nil {
		err = l.flush(ctx, request.Ticket, request.Restore.Target.Dir, time.Duration(request.FlushNanoseconds))
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	if err != nil && !wire.Is(err, pb.Failure_REFUSED) {
		return nil, err
	}
	request.Refusal = uint32(errno)
	command := &pb.TimelineCommand{What: &pb.TimelineCommand_Restore{Restore: request}}
	if _, err := propose[pb.SnapshotOutcome](ctx, l, command); err != nil && !wire.Is(err, pb.Failure_FENCED) {
		return nil, err
	}
	l.driveRestores()
	poll, cancel := context.WithTimeout(ctx, progressEvery)
	defer cancel()
	var number uint64
	if l.group.Await(poll, func(pebble.Reader) bool { number = l.machine.restoreOf(request.Ticket); return number == 0 }) != nil {
		return &pb.SnapshotReply{Pending: true, Restored: l.drivers.progress(number)}, nil
	}
	reply, err := l.snapshotRequest(ctx, command)
	if wire.Is(err, pb.Failure_FENCED) {
		return l.answerEnded(ctx, request)
	}
	return reply, err
}

// checkMostStoresJoined lets no number be given out in an era before most stores have said how high
// the numbers have gone. One of any two majorities has been in both eras: see realm.RestoresInEra.
func (l *leader) checkMostStoresJoined() (err error) {
	l.group.View(func(state pebble.Reader) {
		if l.machine.era() == 0 {
			return
		}
		stores, joined := l.machine.cluster.Present(), 0
		for _, store := range stores {
			if kv.GetUint(state, joinKeys.Uint(uint64(store.Id))) != 0 {
				joined++
			}
		}
		if 2*joined <= len(stores) {
			err = wire.Unavailable("only %d of %d stores have joined since the recovery; start the others, or remove them", joined, len(stores))
		}
	})
	return err
}

// nameOf finds a snapshot by its sequence among all of its directory's, whose number has no limit.
// It refuses remains, whose names may lead to no inode.
func (l *leader) nameOf(ctx context.Context, snapshot *pb.Snapshot) ([]byte, error) {
	var stored *pb.Snapshot
	if err := l.browse(ctx, func(state pebble.Reader) { stored = storedSnapshot(state, snapshot) }); err != nil {
		return nil, err
	} else if stored == nil {
		return nil, wire.Refused(syscall.ENOENT)
	} else if stored.RemainsSince != 0 {
		return nil, wire.Refused(wire.ErrRemains)
	}
	return stored.Name, nil
}

// restoreOf returns the number of the restore that a ticket has under way, or 0.
func (m *Machine) restoreOf(ticket *pb.Ticket) uint64 {
	for number, job := range m.restores {
		if job.Ticket.Session == ticket.GetSession() && job.Ticket.Number == ticket.GetNumber() {
			return number
		}
	}
	return 0
}

// spread covers the past too, since a directory's set of shards only grows.
func (l *leader) spread(ctx context.Context, place *pb.Place) (spread *pb.Milestone, _ error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	l.group.View(func(state pebble.Reader) {
		if inside(state, wire.Caller(ctx), place.Dir) {
			spread = l.machine.milestone(state, place.Dir)
		}
	})
	if len(spread.GetShards()) == 0 {
		return nil, wire.Refused(syscall.ENOENT)
	}
	return spread, nil
}
