package shard

import (
	"cmp"
	"syscall"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// checkACLs returns why an inode cannot have the ACLs of a step, or nil.
func checkACLs(inode *pb.Inode, op *pb.SetAttr) error {
	_, accessErr := acl.Parse(op.AccessAcl)
	inherited, defaultErr := acl.Parse(op.DefaultAcl)
	switch kind := inode.Mode & syscall.S_IFMT; {
	case kind == syscall.S_IFLNK && setsACL(op):
		return syscall.EOPNOTSUPP
	case kind != syscall.S_IFDIR && inherited != "":
		return syscall.EACCES
	}
	return cmp.Or(accessErr, defaultErr)
}

func setsACL(op *pb.SetAttr) bool { return op.AccessAcl != nil || op.DefaultAcl != nil }

// setACLs applies what has passed checkACLs.
func setACLs(inode *pb.Inode, op *pb.SetAttr) {
	if op.AccessAcl != nil {
		list, _ := acl.Parse(op.AccessAcl)
		inode.Mode, inode.AccessAcl = list.ModeAfter(inode.Mode), []byte(list.Stored())
	}
	if op.DefaultAcl != nil {
		list, _ := acl.Parse(op.DefaultAcl)
		inode.DefaultAcl = []byte(list)
	}
	if op.ClearSetgid {
		inode.Mode &^= syscall.S_ISGID
	}
}
