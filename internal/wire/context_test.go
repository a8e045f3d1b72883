package wire

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These are the figures of promise A18.
func TestAContextStaysSmall(t *testing.T) {
	if size := proto.Size(&pb.Context{Realm: uint64(realm.DirIno(1, 12)), Sequence: 20_000}); size > 8 {
		t.Errorf("beside 20,000 snapshots it has %d bytes", size)
	}
	largest := &pb.Context{Realm: math.MaxUint64, Sequence: math.MaxUint64}
	if size, fields := proto.Size(largest), largest.ProtoReflect().Descriptor().Fields().Len(); size > 22 || fields != 2 {
		t.Errorf("it has %d fields, and up to %d bytes", fields, size)
	}
}
