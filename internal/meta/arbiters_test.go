package meta

import (
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestArbitersOutliveBothTheMemberAndItsKeeper(t *testing.T) {
	stores := []*pb.Store{
		{Address: "self:1", Domain: "a"}, {Address: "keeper:1", Domain: "b"}, {Address: "dead:1", Domain: "c", Down: true},
		{Address: "x:1", Domain: "d"}, {Address: "x:2", Domain: "d"}, {Address: "y:1", Domain: "e"},
	}
	if got, want := rankArbiters(stores, "self:7100", "keeper:7100"), []string{"x:1", "y:1", "x:2", "self:1"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
