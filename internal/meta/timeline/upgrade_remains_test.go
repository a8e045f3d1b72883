package timeline

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

func TestRemainsWaitForEveryMetaThatWouldNotKnowThem(t *testing.T) {
	current := &pb.Cluster{Metas: []string{"a", "b", "spare"}, Crews: []*pb.Crew{{Seats: []*pb.Seat{{Address: "a", Tenure: 1}, {Address: "b", Tenure: 2}}}}}
	runs := func(program *pb.Program) roster.Heard { return roster.Heard{Report: &pb.MetaReport{Program: program}} }
	old, upgraded := runs(&pb.Program{Level: 2}), runs(wire.ThisProgram())
	if knowRemains(current, roster.Health{"a": upgraded, "b": old, "spare": upgraded}) == nil {
		t.Error("a member of the last release may be given remains")
	}
	if err := knowRemains(current, roster.Health{"a": upgraded, "b": upgraded, "spare": old}); err != nil {
		t.Error(err)
	}
}
