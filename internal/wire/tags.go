package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// A crew that has gone back unnoticed gives the numbers of lost inodes to new ones. So each
// inode also has a random tag. A client shows the tags that it knows with each change, lookup and
// request for a write lease, and checks those of the records that it gets. A mismatch gives ESTALE.

// TagsDiffer reports whether two tags are of different inodes. The tag 0 proves nothing.
func TagsDiffer(a, b uint64) bool { return a != b && a != 0 && b != 0 }

// NamedInodes returns the inodes that a step names by number, apart from those whose leases it only gives up.
func NamedInodes(step *pb.Step) (inos []uint64) {
	switch op := step.GetOp().(type) {
	case *pb.Step_Changes:
		for _, file := range op.Changes.GetFiles() {
			inos = append(inos, file.GetIno())
		}
		return inos
	case *pb.Step_Link:
		return []uint64{homeInode(step), op.Link.GetIno()}
	case *pb.Step_Rename:
		return []uint64{homeInode(step), op.Rename.GetTo().GetDir()}
	}
	return []uint64{homeInode(step)}
}
