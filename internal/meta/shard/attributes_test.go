package shard

import (
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestNoInodeGetsTheOwnerMinusOne(t *testing.T) {
	w := newWorld(t)
	nobody := uint32(realm.NoOwner)
	for _, step := range []*pb.Step{
		{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: uint64(realm.Root), Uid: &nobody}}},
		{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: uint64(realm.Root), Gid: &nobody}}},
		{Op: &pb.Step_Make{Make: &pb.Make{Place: w.place("f"), Mode: syscall.S_IFREG, Uid: nobody}}},
	} {
		if errno := w.try(step); errno != syscall.EINVAL {
			t.Errorf("%v: got %v", step, errno)
		}
	}
}
