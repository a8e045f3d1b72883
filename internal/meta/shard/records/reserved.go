package records

import (
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (r *Records) countReservation(snapshot *pb.Snapshot, more int) {
	if dir := realm.Ino(snapshot.GetDir()); snapshot.GetReserves() {
		if r.reserved[dir] += more; r.reserved[dir] == 0 {
			delete(r.reserved, dir)
		}
	}
}

// AnyReserved reports whether any snapshot reserves its directory.
func (r *Records) AnyReserved() bool { return len(r.reserved) > 0 }

// KeptOut reports whether a change in some directories must be refused (R21): a snapshot
// that its caller does not name reserves one of them, or the caller's own reservation of one has ended.
func (r Reader) KeptOut(receiving []*pb.Reservation, dirs ...uint64) bool {
	for dir := range r.Above(realm.Live, dirs...) {
		others := r.reserved[dir]
		if i := slices.IndexFunc(receiving, func(own *pb.Reservation) bool { return own.GetDir() == uint64(dir) }); i >= 0 {
			if own := r.snapshots[realm.Position(receiving[i].Sequence)]; !own.GetReserves() || own.Dir != uint64(dir) {
				return true
			}
			others--
		}
		if others > 0 {
			return true
		}
	}
	return false
}
