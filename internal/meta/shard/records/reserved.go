package records

import (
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

// KeptOut reports whether a change in some directories must be refused (R21): another snapshot than the
// one under which it is made reserves one of them, or its own reservation has ended. The sequence may be 0.
func (r Reader) KeptOut(receiving uint64, dirs ...uint64) bool {
	own := r.snapshots[realm.Position(receiving)]
	if receiving != 0 && !own.GetReserves() {
		return true
	}
	for dir := range r.Above(realm.Live, dirs...) {
		if count := r.reserved[dir]; count > 1 || count == 1 && uint64(dir) != own.GetDir() {
			return true
		}
	}
	return false
}
