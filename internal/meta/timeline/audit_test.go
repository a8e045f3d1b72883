package timeline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func auditor(t *testing.T) (update, *pb.Ticket) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest, DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	u := update{Machine: &Machine{}, state: kv.NewState(db)}
	_ = u.Load(db)
	return u, &pb.Ticket{Session: u.open(&pb.OpenSessionRequest{Nonce: 1}).(*pb.OpenSessionReply).Session}
}

func TestAFloodOfDeletionsPushesOutNoRecentOne(t *testing.T) {
	u, ticket := auditor(t)
	u.totals.Level = int32(level.Three)
	flood := func(role credential.Role, deeds int) (firstIsKept bool) {
		u.caller = &pb.Holder{Role: uint32(role)}
		for range deeds {
			u.record(&pb.Deed{Action: pb.Deed_DELETE, Dir: uint64(realm.Root)}, ticket)
		}
		return kv.Get[pb.Deed](u.state, deedKeys.Uint(1)) != nil
	}
	if !flood(credential.Supervisor, maxDeeds+10) {
		t.Fatal("a supervisor has pushed out today's deletion")
	}
	if u.time += int64(sparedFor); !flood(credential.Render, 10) {
		t.Fatal("a render node has pushed out a deletion")
	}
	if flood(credential.Supervisor, 1) {
		t.Error("a deletion is kept for ever")
	}
}

func TestAFloodOfSnapshotsPushesOutOnlyItsOwnKind(t *testing.T) {
	u, ticket := auditor(t)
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
