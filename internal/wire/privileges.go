package wire

import (
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ModeAfter returns what is left of the mode of an inode of some group, once a change
// has dropped its privileges. A nil drop leaves all, and so does a directory.
func ModeAfter(drop *pb.DropPrivileges, mode, group uint32) uint32 {
	if drop == nil || mode&syscall.S_IFMT == syscall.S_IFDIR {
		return mode
	}
	foreign := slices.ContainsFunc(drop.Groups, func(writer uint32) bool { return writer != group })
	if foreign || mode&syscall.S_IXGRP != 0 {
		mode &^= syscall.S_ISGID
	}
	return mode &^ syscall.S_ISUID
}
