package timeline

import (
	"bytes"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A snapshot that has yet to be checked is taken under a provisional name, and declares the one that it is destined for.
// So a name never stands for a snapshot that failed its check, even if the caller may not delete, or is killed.

// checkProvisional passes a request that neither takes nor confirms such a snapshot.
func (l *leader) checkProvisional(caller credential.Holder, request *pb.CreateSnapshotRequest) (err error) {
	destined := request.Snapshot.Destined
	if len(destined) > 0 && (realm.CheckSnapshotName(destined) != 0 || !bytes.HasPrefix(request.Snapshot.Name, []byte(realm.ProvisionalPrefix))) {
		return wire.Refused(syscall.EINVAL)
	} else if len(destined) == 0 && request.Confirms == nil {
		return nil
	}
	l.group.View(func(state pebble.Reader) {
		if l.machine.level() < level.Three {
			err = wire.Refused(syscall.EOPNOTSUPP)
		} else if !inside(state, caller, request.Snapshot.Dir) {
			request.Confirms = nil // The log refuses it. What is outside must not lose its promises meanwhile.
		}
	})
	if confirms := request.Confirms; err == nil && confirms != nil {
		if confirms.Surrendered != 0 {
			l.snapshotTerms.surrender(snapshotName{request.Snapshot.Dir, string(confirms.Name)}, confirms.Surrendered)
		}
		request.Confirms = &pb.DeleteSnapshotRequest{Dir: request.Snapshot.Dir, Name: confirms.Name, Sequence: confirms.Sequence}
	}
	return err
}

// confirmName gives a provisional snapshot the name for which it was taken, and no other.
func (u update) confirmName(provisional *pb.DeleteSnapshotRequest, name []byte) *pb.SnapshotOutcome {
	if u.outside(provisional.Dir) {
		return refusal(syscall.EACCES)
	}
	from, to := snapshotKeys.Uint(provisional.Dir).Bytes(provisional.Name), snapshotKeys.Uint(provisional.Dir).Bytes(name)
	snapshot := kv.Get[pb.Snapshot](u.state, from)
	switch {
	case !isMeant(snapshot, provisional.Sequence):
		return refusal(syscall.ENOENT)
	case !bytes.Equal(snapshot.Destined, name), snapshot.Hold != nil, snapshot.Rescue:
		return refusal(syscall.EPERM)
	case kv.Get[pb.Snapshot](u.state, to) != nil:
		return refusal(syscall.EEXIST)
	case u.restoreNeeds(snapshot):
		return refusal(syscall.EAGAIN)
	}
	snapshot.Name, snapshot.Destined = name, nil
	kv.Delete(u.state, from)
	kv.Put(u.state, to, snapshot)
	u.emit(&pb.Event{What: &pb.Event_Held{Held: snapshot}})
	return &pb.SnapshotOutcome{Snapshot: snapshot, Milestone: u.milestone(u.state, snapshot.Dir)}
}
