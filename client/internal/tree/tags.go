package tree

import (
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var errReused = fmt.Errorf("the cluster has lost a file that is open here, and given its number to another: %w", syscall.ESTALE)

// CheckTag fails if a record is of another inode than the one that is in use under its number.
// The table has one place for each number, so neither can be used until the lost one is closed.
func CheckTag(inode HostInode, record *pb.Inode) error {
	if inode.InUse() && inode.committed().isOtherThan(record) {
		return errReused
	}
	return nil
}

func (n *Inode) isOtherThan(record *pb.Inode) bool {
	return wire.TagsDiffer(n.record.GetTag(), record.Tag)
}

// Tags returns the tags of some live inodes, with 0 for those that the table lacks.
func (t *Table[I]) Tags(inos []uint64) []uint64 {
	tags := make([]uint64, len(inos))
	for i, ino := range inos {
		if n, known := t.inodes[ID{Ino: ino}]; known {
			tags[i] = n.committed().record.GetTag()
		}
	}
	return tags
}
