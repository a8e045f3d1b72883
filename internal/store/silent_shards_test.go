package store

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAShardThatIsAwayHoldsUpOnlyItsOwnVersions(t *testing.T) {
	inRig(t, func(r *rig) {
		r.stop(3)
		before := r.commit(2, 1, 2) // Of shard 2, and of shard 1.
		r.net.SetHook(func(call simnet.Call) simnet.Fate {
			var request pb.NamedRequest
			listing := call.Request.Method == wire.Named.ID && proto.Unmarshal(call.Request.Message, &request) == nil
			return simnet.Fate{DropRequest: listing && request.Header.Shard == 1}
		})
		r.start(3)
		time.Sleep(20 * time.Second)
		r.wantHeld(3, true, before[0])
		r.wantCaughtUp(3, false)

		untold := r.commit(1, 1, 2) // Only another listing of shard 2 finds this.
		time.Sleep(time.Minute)
		r.wantHeld(3, true, untold...)
		r.wantCaughtUp(3, false)

		r.net.SetHook(nil)
		time.Sleep(20 * time.Second)
		r.wantHeld(3, true, before...)
		r.wantCaughtUp(3, true)
	})
}
