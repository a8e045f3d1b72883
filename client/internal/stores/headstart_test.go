package stores

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestOnlyAGroupOnOneMachineHasACopyHeldBack(t *testing.T) {
	for third, want := range map[string]bool{"a:3": true, "b:1": false} {
		p, group := NewPool(t.Context(), nil, nil, nil), &pb.Group{Id: 1, Members: []uint32{1, 2, 3}}
		p.Update(&pb.MapChange{
			Position: 1, Groups: []*pb.Group{group},
			Stores: []*pb.Store{{Id: 1, Address: "a:1"}, {Id: 2, Address: "a:2"}, {Id: 3, Address: third}},
		})
		if held := p.giveHeadStart(p.current.Load(), group, minHeldBytes).store != 0; held != want {
			t.Errorf("with the third store at %s, held is %v", third, held)
		}
	}
}
