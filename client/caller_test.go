package client

import (
	"reflect"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAContextKeepsEachOptionAndLeavesItsParentAlone(t *testing.T) {
	origin, held, begun := &Origin{Outside: true}, []Reservation{{Dir: 1, Sequence: 2}}, time.Unix(3, 0)
	parent := Receiving(WithOrigin(t.Context(), origin), held)
	child := AsOwner(ObeySticky(DropPrivileges(BegunBy(parent, begun), new(uint32(4))), 5, 6), 7)

	want := changeOptions{by: save.Caller{Origin: origin, Receiving: held}}
	if got := optionsOf(parent); !reflect.DeepEqual(got, want) {
		t.Errorf("the parent has %+v, and should have %+v", got, want)
	}
	want.by.Begun, want.by.Drop = begun, &pb.DropPrivileges{Groups: []uint32{4}}
	want.remover, want.owner = &pb.Remover{Uid: 5, Checked: []uint64{6}}, new(uint32(7))
	if got := optionsOf(child); !reflect.DeepEqual(got, want) {
		t.Errorf("the child has %+v, and should have %+v", got, want)
	}
}
