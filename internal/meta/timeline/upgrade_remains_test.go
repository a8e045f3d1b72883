package timeline

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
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

// Below level 3 nothing keeps that member from starting with the last release, and leading a shard.
func TestRemainsAreNotLeftToAnAbsentMetaThatMayNotKnowThem(t *testing.T) {
	known.Bug(t, "fix-half-upgraded-remains-serve-older-bytes", func(t *testing.T) {
		current := &pb.Cluster{Metas: []string{"a", "b"}, Crews: []*pb.Crew{{Seats: []*pb.Seat{{Address: "a", Tenure: 1}, {Address: "b", Tenure: 2}}}}}
		upgraded := roster.Heard{Report: &pb.MetaReport{Program: wire.ThisProgram()}}
		stopped := roster.Heard{Report: &pb.MetaReport{Program: &pb.Program{Level: 2}}, Silent: time.Minute}
		if knowRemains(current, roster.Health{"a": upgraded, "b": stopped}) == nil {
			t.Error("a stopped member of the last release will be given remains")
		}
	})
}
