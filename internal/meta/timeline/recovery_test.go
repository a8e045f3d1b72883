package timeline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestPagesListEachDirectoryOnce(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	const dirs = 2*dirsInPage + 1
	state := kv.NewState(db)
	for ino := range uint64(dirs) {
		kv.Put(state, dirKeys.Uint(ino+1), &pb.TimelineDir{Parent: ino})
	}
	listed, distinct := 0, map[uint64]bool{}
	for next := uint64(1); next != 0; {
		var page map[uint64]*pb.TimelineDir
		page, next = dirsFrom(state, next)
		for ino := range page {
			listed, distinct[ino] = listed+1, true
		}
	}
	if listed != dirs || len(distinct) != dirs {
		t.Errorf("of %d directories, %d are listed, %d times in all", dirs, len(distinct), listed)
	}
}

// That befalls a frozen state when a deposed leader installs its successor's. The answer is thrown away, but it must not crash.
func TestAStateThatHasLostItsKeysHasNoRecovery(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	then, status := &Machine{totals: kv.Get[pb.TimelineTotals](db, totalsKey)}, &pb.TimelineStatus{}
	if then.describeRecovery(db, credential.Anyone(), status); status.Recovery != nil || len(status.Stopped) > 0 {
		t.Errorf("the status is %v", status)
	}
}
