package timeline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAFloodOfSnapshotsPushesOutOnlyItsOwnKind(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest, DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	u := update{Machine: &Machine{}, state: kv.NewState(db)}
	_ = u.Load(db)
	ticket := &pb.Ticket{Session: u.open(&pb.OpenSessionRequest{Nonce: 1}).(*pb.OpenSessionReply).Session}
	u.record(&pb.Deed{Action: pb.Deed_DELETE, Dir: uint64(realm.Root)}, ticket)
	for range maxDeeds + 10 {
		u.record(&pb.Deed{Action: pb.Deed_CREATE, Dir: uint64(realm.Root)}, ticket)
	}
	var kept []uint64
	for key := range kv.Under(u.state, deedKeys) {
		kept = append(kept, key.LastUint())
	}
	if len(kept) != 1+maxDeeds || kept[0] != 1 || kept[1] != 12 {
		t.Errorf("%d deeds are kept, starting with %v", len(kept), kept[:2])
	}
}
