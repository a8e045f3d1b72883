package shard

import (
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A file's provenance is its stamp and its acceptance. A shard reads neither. It only makes
// sure that they never outlast the contents that they describe.

func soundStamp(stamp *pb.Stamp) bool { return len(stamp.GetHost()) <= wire.MaxHost }

// checkProvenance takes nil for a step that sets none.
func checkProvenance(inode *pb.Inode, op *pb.SetAttr_Provenance) error {
	switch {
	case op == nil:
		return nil
	case inode.Mode&syscall.S_IFMT != syscall.S_IFREG || !soundStamp(op.Stamp):
		return syscall.EINVAL
	case inode.Generation != op.Generation:
		return syscall.EAGAIN
	}
	return nil
}

func setProvenance(file *pb.Inode, op *pb.SetAttr_Provenance) {
	if op == nil {
		return
	}
	file.Acceptance = op.Acceptance
	if !op.ForCopy {
		file.Abandoned = false
		return
	}
	file.Stamp = proto.CloneOf(op.Stamp)
	if file.Stamp != nil {
		file.Stamp.Copied = true
	}
}
