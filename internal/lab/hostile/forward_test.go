package hostile

import (
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func forwardedBy(store uint32, request *pb.WriteRequest) *pb.WriteRequest {
	request.Forwarder = store
	return request
}

func TestForwardingLendsAClientNoRights(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		theirs := s.versionOf(secret)
		for what, permit := range map[string][]byte{"no pass": nil, "its own pass": a.pass} {
			stealing := forwardedBy(1, whole(withPermit(theirs, permit), secret))
			s.refused("having another's version forwarded with "+what, second(a.send(stealing, "", 2)), syscall.EACCES)
		}
		ask := &pb.ForwardRequest{Version: theirs, Extent: &pb.WriteRequest_Extent{Length: 4}}
		s.refused("asking a forwarder itself", second(wire.Forward.Call(a.ctx, a.router.Node, a.cluster.Store(1).Address, ask)), syscall.EACCES)
		for _, forwarder := range []uint32{2, 99} {
			if _, err := a.send(forwardedBy(forwarder, whole(a.newVersion(), "data")), "", 2); !wire.Is(err, pb.Failure_UNAVAILABLE) {
				t.Errorf("store 2, told to ask store %d: %v", forwarder, err)
			}
		}
	})
}

func TestAForwardedCopyCountsOnlyForTheSameVersion(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file, request := a.create("f"), forwardedBy(1, whole(a.newVersion(), "data"))
		staged, err := a.send(request, "data", 1)
		s.ok(err)
		with := func(request *pb.WriteRequest) *pb.Staged {
			copied, err := a.send(request, "", 2)
			s.ok(err)
			return &pb.Staged{Object: staged.Object, Holders: append(copied.Holders, staged.Holders...)}
		}
		shifted := proto.CloneOf(request)
		shifted.Length, shifted.Context = 9, &pb.Context{Sequence: 7}
		if a.put(file, with(shifted)) == nil {
			t.Error("two stores that hold different contents made a quorum")
		}
		s.ok(a.put(file, with(request)))
		s.holds(shot+"/f", "data")
	})
}
