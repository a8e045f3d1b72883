package timeline

import (
	"context"
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A snapshot can reserve its directory for a copy that arrives there (R21). The shards refuse everybody
// else's changes. The timeline keeps reservations apart from each other, and from rollbacks and clones.

// maxReservations bounds the search that each new one, and each restore, makes.
const maxReservations = 1024

func reservations(state pebble.Reader) (all []*pb.Snapshot) {
	for _, value := range kv.Under(state, reservationKeys) {
		all = append(all, kv.Decode[pb.Snapshot](value))
	}
	return all
}

// listReservation and unlistReservation accompany each change to snapshotKeys.
func (u update) listReservation(snapshot *pb.Snapshot) {
	if snapshot.Reserves {
		kv.Put(u.state, reservationKeys.Uint(snapshot.Sequence), snapshot)
	}
}

func (u update) unlistReservation(snapshot *pb.Snapshot) {
	if snapshot.Reserves {
		kv.Delete(u.state, reservationKeys.Uint(snapshot.Sequence))
	}
}

// createAsked takes a client's snapshot. One that it replaces goes afterwards, so nobody gets in between.
func (u update) createAsked(request *pb.CreateSnapshotRequest) *pb.SnapshotOutcome {
	if request.Draft != 0 {
		return u.nameDraft(request)
	}
	snapshot := request.Snapshot
	if !snapshot.Reserves && request.Replaces == 0 || u.outside(snapshot.Dir) {
		return u.createSnapshot(snapshot)
	}
	replaced := kv.Get[pb.Snapshot](u.state, reservationKeys.Uint(request.Replaces))
	if request.Replaces != 0 && (replaced == nil || replaced.Dir != snapshot.Dir) {
		return refusal(syscall.ENOENT)
	} else if replaced != nil && u.restoreNeeds(replaced) {
		return refusal(syscall.EAGAIN)
	}
	if replaced == nil {
		if errno := u.checkFreeToReserve(snapshot.Dir); errno != 0 {
			return refusal(errno)
		}
	}
	outcome := u.createSnapshot(snapshot)
	if outcome.Errno != 0 {
		return outcome
	}
	u.totals.Frozen = snapshot.Sequence // What was prepared earlier has not been checked against it.
	if replaced != nil {
		outcome.Milestone = u.endReservation(replaced).Milestone
	}
	return outcome
}

func (u update) endReservation(snapshot *pb.Snapshot) *pb.SnapshotOutcome {
	return u.deleteSnapshot(&pb.DeleteSnapshotRequest{Dir: snapshot.Dir, Name: snapshot.Name})
}

func (u update) checkFreeToReserve(dir uint64) syscall.Errno {
	others := reservations(u.state)
	if len(others) >= maxReservations {
		return syscall.ENOSPC
	}
	for _, other := range others {
		if u.under(dir, other.Dir) || u.under(other.Dir, dir) {
			return syscall.EBUSY
		}
	}
	for _, job := range u.restores {
		if u.under(job.Target.Dir, dir) || u.under(dir, job.Occupant) {
			return syscall.EAGAIN
		}
	}
	return 0
}

// clearReservations ends those of the directories that a rollback replaces whole, as a failover needs.
// It refuses a restore that would change only a part of a reserved directory, unless a recovery needs that.
func (u update) clearReservations(job *pb.Restore) syscall.Errno {
	var covered []*pb.Snapshot
	for _, reservation := range reservations(u.state) {
		switch whole := u.under(reservation.Dir, job.Occupant); {
		case whole && reservation.Sequence != job.Snapshot.Sequence && !u.restoreNeeds(reservation):
			covered = append(covered, reservation)
		case (whole || u.under(job.Target.Dir, reservation.Dir)) && !u.recovering():
			return syscall.EBUSY
		}
	}
	for _, reservation := range covered {
		u.endReservation(reservation)
	}
	return 0
}

// createReserved is for a snapshot that begins a reservation, or replaces one. It returns from a beginning only
// once the earlier writers have given up their leases, so the caller sees all that they will ever have confirmed.
func (l *leader) createReserved(ctx context.Context, request *pb.CreateSnapshotRequest) (*pb.SnapshotReply, error) {
	snapshot := asked(request.Snapshot)
	snapshot.Reserves = request.Snapshot.Reserves
	request.Snapshot = snapshot
	if !snapshot.Reserves { // A close that the shards have yet to record would leave a whole file unfinished for good.
		if err := l.drain(ctx, &pb.FlushRequest{Dir: snapshot.Dir, Closer: request.Ticket.GetSession()}); err != nil {
			return nil, err
		}
	}
	reply, err := l.snapshotRequest(ctx, &pb.TimelineCommand{What: &pb.TimelineCommand_Create{Create: request}})
	if err != nil || !reply.Snapshot.GetReserves() {
		return reply, err
	}
	return reply, l.drain(ctx, &pb.FlushRequest{Dir: snapshot.Dir, Recall: true})
}

// deleteMarker narrows the request to what the caller may delete. A refusal too goes through the log, so that the ticket has one answer.
func (l *leader) deleteMarker(ctx context.Context, request *pb.DeleteSnapshotRequest) (*pb.SnapshotReply, error) {
	var snapshot *pb.Snapshot
	l.group.View(func(state pebble.Reader) {
		snapshot = kv.Get[pb.Snapshot](state, snapshotKeys.Uint(request.Dir).Bytes(request.Name))
	})
	switch {
	case snapshot != nil && !snapshot.Reserves:
		request.Dir = 0
	case isMeant(snapshot, request.Sequence):
		request.Sequence = snapshot.Sequence
	default:
		request.Name = nil
	}
	reply, err := l.deleteSnapshot(ctx, request)
	if request.Dir == 0 && errors.Is(err, syscall.ENOENT) {
		return nil, wire.Refused(syscall.EACCES)
	}
	return reply, err
}

// drain sends a request to each shard of a directory, if that is reserved.
func (l *leader) drain(ctx context.Context, request *pb.FlushRequest) error {
	milestone := &pb.Milestone{}
	l.group.View(func(state pebble.Reader) {
		for _, reservation := range reservations(state) {
			if reservation.Dir == request.Dir && inside(state, wire.Caller(ctx), request.Dir) {
				milestone = l.machine.milestone(state, request.Dir)
			}
		}
	})
	var calls errgroup.Group
	for _, shard := range milestone.Shards {
		calls.Go(func() error {
			_, err := wire.Flush.Ask(ctx, l.router, realm.Shard(shard), &pb.FlushRequest{
				Header: &pb.Header{Shard: shard, Position: milestone.Position}, Dir: request.Dir, Recall: request.Recall, Closer: request.Closer,
			})
			return err
		})
	}
	if err := calls.Wait(); err != nil { // The client asks again, since the snapshot may exist.
		return wire.Unavailable("waiting for the writers of a reserved directory: %v", err)
	}
	return nil
}
