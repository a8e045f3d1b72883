package store

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAStoreGivesBytesInAnothersPlaceButNoVerdict(t *testing.T) {
	inRig(t, func(r *rig) {
		ctx, version := r.t.Context(), r.commit(1, 1, 2, 3)[0]
		if _, err := wire.Read.Call(ctx, r.client, address(1), &pb.ReadRequest{Store: 2, Version: version, Length: 1}); err != nil {
			r.t.Errorf("a read of what it has: %v", err)
		}
		for meant, want := range map[uint32]pb.Failure_Code{2: pb.Failure_UNAVAILABLE, 4: pb.Failure_LACKS} {
			if _, err := wire.Read.Call(ctx, r.client, address(4), &pb.ReadRequest{Store: meant, Version: version, Length: 1}); !wire.Is(err, want) {
				r.t.Errorf("store 4 answers a read for store %d with: %v", meant, err)
			}
		}
		if _, err := wire.Prospect.Call(ctx, r.client, address(4), &pb.ProspectRequest{Store: 2, Session: session}); !wire.Is(err, pb.Failure_UNAVAILABLE) {
			r.t.Errorf("store 4 tells of store 2's room: %v", err)
		}
	})
}
