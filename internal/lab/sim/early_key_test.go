package sim

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestStoresThatRestartWhileTheTimelineIsDownServeThoseWithAPermit(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 3, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 1, 20000, 20000)
		var asked atomic.Pointer[pb.ReadRequest]
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if request := (&pb.ReadRequest{}); call.Request.Method == wire.Read.ID && call.From == "viewer" && proto.Unmarshal(call.Request.Message, request) == nil {
				asked.Store(request)
			}
			return simnet.Fate{}
		})
		_, err := s.Connect("viewer").FS().ReadFile(s.ctx, "/a/000")
		s.must(err)
		s.atRest()
		s.Metas[0].Kill()
		s.Metas[1].Kill()
		s.Stores[0].Kill()
		s.Stores[0].Start()
		time.Sleep(15 * time.Second)

		node, request := wire.NewNode(s.Net.Node("viewer")), asked.Load()
		_, data, err := wire.Read.CallBulk(s.ctx, node, "store0:7200", request, nil)
		if s.must(err); !bytes.Equal(data, s.files["/a/000"]) {
			s.t.Error("the file reads otherwise")
		}
		request.Version.Permit[0]++
		if _, _, err := wire.Read.CallBulk(s.ctx, node, "store0:7200", request, nil); err == nil {
			s.t.Error("a false permit was taken")
		}
		if _, err := wire.Secret.Call(s.ctx, node, Names(s.Metas)[2], &pb.Empty{}); err == nil {
			s.t.Error("a client got the secret")
		}
	})
}
