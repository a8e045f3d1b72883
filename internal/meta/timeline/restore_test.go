package timeline

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestARefusalDoesNotEndARestoreThatIsSwitching(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest, DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	u := update{Machine: &Machine{}, state: kv.NewState(db)}
	_ = u.Load(db)
	u.restores[1] = &pb.Restore{Number: 1, Stage: pb.Restore_SWITCHING, Target: &pb.Place{}, Ticket: &pb.Ticket{}}
	answer := u.stepRestore(&pb.RestoreStep{Restore: 1, Stage: pb.Restore_OVER, Errno: uint32(syscall.ENOENT)})
	if _, failed := answer.(error); !failed || u.restores[1].GetStage() != pb.Restore_SWITCHING {
		t.Errorf("the answer is %v, and the restore is now %v", answer, u.restores[1])
	}
}
