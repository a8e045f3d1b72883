package timeline

import (
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestARefusalDoesNotEndARestoreThatIsSwitching(t *testing.T) {
	u := update{Machine: &Machine{restores: map[uint64]*pb.Restore{1: {Number: 1, Stage: pb.Restore_SWITCHING}}}}
	answer := u.stepRestore(&pb.RestoreStep{Restore: 1, Stage: pb.Restore_OVER, Errno: uint32(syscall.ENOENT)})
	if _, failed := answer.(error); !failed || u.restores[1].GetStage() != pb.Restore_SWITCHING {
		t.Errorf("the answer is %v, and the restore is now %v", answer, u.restores[1])
	}
}
