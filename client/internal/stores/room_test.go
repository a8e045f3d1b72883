package stores

import (
	"testing"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestRoomInOneFailureDomainIsNoRoomForAWrite(t *testing.T) {
	var stores []*pb.Store
	for i, domain := range "aaabc" {
		stores = append(stores, &pb.Store{Id: uint32(i + 1), Domain: string(domain)})
	}
	inOne, inTwo := &pb.Group{Members: []uint32{1, 2, 3}}, &pb.Group{Members: []uint32{1, 2, 4}}
	for name, c := range map[string]struct {
		groups []*pb.Group // The first is asked.
		failed map[uint32]verdict
		want   verdict
	}{
		"one of two in a domain refuses":  {[]*pb.Group{inTwo}, map[uint32]verdict{1: no}, unknown},
		"the other domain refuses":        {[]*pb.Group{inTwo}, map[uint32]verdict{4: no}, no},
		"the other domain is silent":      {[]*pb.Group{inTwo}, map[uint32]verdict{4: silent}, silent},
		"other groups take writes":        {[]*pb.Group{inOne, inTwo}, nil, no},
		"every group is in only a domain": {[]*pb.Group{inOne}, nil, silent},
	} {
		poll := &canvass{view: &view{Map: &placement.Map{Stores: stores, Groups: c.groups}}, need: pb.ReserveRequest_ACCEPTED, failed: c.failed}
		if got := poll.foregone(c.groups[0]); got != c.want {
			t.Errorf("%s: the verdict is %d, not %d", name, got, c.want)
		}
	}
}
