package wire

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The weight of a step estimates what applying it costs a shard: a unit stands for at most
// about 10 ns of work, and for a few bytes of memory. A shard's leader weighs steps before
// it proposes them. A refused step loses its writes, and others can make its files heavier after
// those were accepted. So a client keeps to SureStepFiles, which no weight can make a shard refuse.
const (
	// WeightWork is what a unit costs a client's budget.
	WeightWork = 10 * time.Nanosecond
	// MaxStepWeight is the most for a step that changes more than SureStepFiles.
	MaxStepWeight = 64 << 20
	// MaxStepFiles bounds each list of files in a step.
	MaxStepFiles = 2048
	// MaxHoles bounds the holes that a step punches in one file.
	MaxHoles = 16
	// SureStepFiles is how many files a step may change, and how many release, whatever they weigh.
	SureStepFiles = 256

	// RecordWeight is for rewriting one small record, such as an inode or an entry.
	RecordWeight = 2 << 10
	// ElementWeight is for each extended attribute or lock in a record that is rewritten.
	ElementWeight = 256
	// AncestorWeight is for each directory above an inode or an entry that is rewritten.
	AncestorWeight = 48
	linkWeight     = 32
)

// InodeWeight returns the weight of rewriting an inode, which may be nil, without its ancestors.
func InodeWeight(inode *pb.Inode) int {
	weight := RecordWeight + len(inode.GetTarget()) + linkWeight*(len(inode.GetParents())+len(inode.GetOpenIn())+len(inode.GetSuperseded())+len(inode.GetReaders()))
	for _, xattr := range inode.GetXattrs() {
		weight += ElementWeight + len(xattr.Name) + len(xattr.Value)
	}
	return weight + len(inode.GetAccessAcl()) + len(inode.GetDefaultAcl())
}
