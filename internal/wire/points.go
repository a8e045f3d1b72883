package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// If all members of a crew start on old disks they agree, and Raft sees nothing wrong. Only
// those who have heard from the lost history can tell. A term and an index will not do for
// that, since both are soon used again. So each leader begins a reign, under a random number,
// and each group remembers where every reign ended. A pb.LogPoint names a command by its
// reign. Stores, clients and the timeline keep the latest that they have heard of, and show
// it to the group. A group whose log lacks it has lost commands, and begins a recovery.
// A crew that is put back with its memory keeps its reign too, so a point also has a digest
// of the reign's commands, which only the group can check (see replica.Digests).

// Includes reports whether a group that has reached `now` has applied the command at `seen`,
// which may be nil. `end` gives the last index of an earlier reign, or 0 if there was none such.
// `differs` reports whether the group knows of another digest for an index.
func Includes(now, seen *pb.LogPoint, end func(reign uint64) uint64, differs func(index, digest uint64) bool) bool {
	if seen != nil && seen.Era == now.GetEra() && differs(seen.Index, seen.Digest) {
		return false
	}
	return Covers(now, seen) || seen.Era == now.GetEra() && seen.Index <= end(seen.Reign)
}

// Covers reports whether one point makes another needless, as far as can be told without
// the group. It does if the other is from an earlier era, whose losses have been dealt with.
func Covers(later, earlier *pb.LogPoint) bool {
	if earlier.GetIndex() == 0 || earlier.Era != later.GetEra() {
		return earlier.GetEra() <= later.GetEra()
	}
	return earlier.Reign == later.GetReign() && earlier.Index <= later.GetIndex()
}

// Latest returns the point that a witness keeps, after a group which was shown one has
// answered with another. It gives up none that the group has not vouched for.
func Latest(known, shown, answered *pb.LogPoint) *pb.LogPoint {
	if answered != nil && (Covers(answered, known) || Covers(shown, known) && !Covers(known, answered)) {
		return answered
	}
	return known
}
