package wire

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAContextHasAtMostSevenBytes(t *testing.T) {
	known.Bug(t, "context-has-over-seven-bytes", func(t *testing.T) {
		if size := proto.Size(&pb.Context{Realm: uint64(realm.DirIno(1, 12)), Sequence: 20_000}); size > 7 {
			t.Errorf("it has %d", size)
		}
	})
}
