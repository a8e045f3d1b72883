package wire

import (
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// What clients and shards must work out alike about read leases (R17).

const (
	// LeaseTerm is how long a shard honours a client's read leases after answering it.
	LeaseTerm = 500 * time.Millisecond
	// ClientTerm is how long the client uses them after it sent that request. The
	// difference allows for clocks that run at different rates.
	ClientTerm = LeaseTerm * 9 / 10
	// Postponed is the outcome of a step that would have had to wait for a late holder. It has had no
	// effect, and the client offers it again after PostponeTime.
	Postponed    = syscall.ERESTART
	PostponeTime = 20 * time.Millisecond
	// MaxBriefMap is the most objects of a file whose map comes with a lookup or a listing.
	MaxBriefMap = 16
)

// IsWithin reports whether less than a span lies between two readings of this machine's clocks. It asks
// both: the monotonic one stands still while the machine is suspended, and the other may be set back.
// Their order is for the monotonic one alone to say. Otherwise, once the other had been set back, no term that
// began after a call would count for it.
func IsWithin(span time.Duration, began, then time.Time) bool {
	return then.Before(began) || then.Sub(began) < span && then.Round(0).Sub(began.Round(0)) < span
}

// ReadLease names what one shard promises not to change without telling the holder.
type ReadLease uint64

// ContentsLease covers what a shard holds in a directory. At the directory's own shard, that
// is its inode, its names and their absence. At any shard, it is the inodes and object maps
// of the files whose first link is in the directory, unless they are being written.
func ContentsLease(dir uint64) ReadLease { return ReadLease(dir << 1) }

// PlaceLease covers a directory's name, parent, mode and owner, at its own shard. It lets a
// path be walked through a directory whose contents keep changing.
func PlaceLease(dir uint64) ReadLease { return ReadLease(dir<<1 | 1) }

// Dir returns the directory that the lease is on.
func (l ReadLease) Dir() uint64 { return uint64(l >> 1) }

// IsPlace reports whether it is a place lease.
func (l ReadLease) IsPlace() bool { return l&1 != 0 }

// Coverable reports whether a lease may cover an inode. The sweep of a file with cuts
// lowers its count of allocated bytes, and recalls nothing.
func Coverable(inode *pb.Inode) bool { return !BeingWritten(inode) && len(inode.Cuts) == 0 }

// CoverOf returns the contents lease that would cover an inode, which may be nil.
// An inode that has lost its last link has none.
func CoverOf(inode *pb.Inode) (lease ReadLease, ok bool) {
	switch {
	case inode.GetLinks() == 0:
		return 0, false
	case realm.Ino(inode.Ino).IsDir():
		return ContentsLease(inode.Ino), true
	case len(inode.Parents) == 0:
		return 0, false
	}
	return ContentsLease(inode.Parents[0]), true
}

// BeingWritten reports whether a file can change without a recall, so that no lease covers it.
func BeingWritten(inode *pb.Inode) bool { return inode.Writer != 0 || len(inode.OpenIn) > 0 }

// HasOnlyMarkOf reports whether a file counts as being written only because of one session's mark.
func HasOnlyMarkOf(inode *pb.Inode, session uint64) bool {
	return inode.Writer == 0 && len(inode.OpenIn) == 1 && inode.OpenIn[0] == session
}

// Unfinished reports whether a file is being written, or was left by a writer that never closed it.
func Unfinished(inode *pb.Inode) bool {
	writes := func(session uint64) bool { return session != 0 && !slices.Contains(inode.Readers, session) }
	return writes(inode.Writer) || slices.ContainsFunc(inode.OpenIn, writes) || inode.Abandoned
}

// LeasesOn returns the leases that a change to an inode's attributes or links must recall.
func LeasesOn(inode *pb.Inode) []ReadLease {
	cover, ok := CoverOf(inode)
	switch {
	case !ok:
		return nil
	case realm.Ino(inode.Ino).IsDir():
		return []ReadLease{cover, PlaceLease(inode.Ino)}
	}
	return []ReadLease{cover}
}

// PlacesOf returns the names that a step changes.
func PlacesOf(step *pb.Step) []*pb.Place {
	switch op := step.GetOp().(type) {
	case *pb.Step_Make:
		return []*pb.Place{op.Make.GetPlace()}
	case *pb.Step_Link:
		return []*pb.Place{op.Link.GetPlace()}
	case *pb.Step_Remove:
		return []*pb.Place{op.Remove.GetPlace()}
	case *pb.Step_Rename:
		return []*pb.Place{op.Rename.GetFrom(), op.Rename.GetTo()}
	}
	return nil
}

// TakesNames reports whether a step changes inodes that it knows only by their names.
func TakesNames(step *pb.Step) bool { return step.GetRemove() != nil || step.GetRename() != nil }

// InodeOf returns the inode whose attributes or links a step changes, if it names one by number.
func InodeOf(step *pb.Step) realm.Ino {
	return realm.Ino(step.GetLink().GetIno() | step.GetSetAttr().GetIno() | step.GetSetXattr().GetIno())
}

// EncodeLeases returns leases as messages carry them.
func EncodeLeases(leases []ReadLease) []uint64 {
	encoded := make([]uint64, len(leases))
	for i, lease := range leases {
		encoded[i] = uint64(lease)
	}
	return encoded
}

// HasBriefMap reports whether a file's whole object map is short enough to come unasked.
func HasBriefMap(file *pb.Inode) bool { return file.Size <= MaxBriefMap*realm.ObjectSize }
