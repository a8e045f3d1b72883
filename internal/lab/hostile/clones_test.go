package hostile

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// stageOn stages a version that names a base, on all stores.
func (a *attacker) stageOn(base *pb.Version, data string, sequence uint64) *pb.Staged {
	a.t.Helper()
	request := whole(a.newVersion(), data)
	request.Base, request.Version.Group, request.Context = base, base.Group, &pb.Context{Sequence: sequence}
	staged, err := a.send(request, data, 1, 2, 3)
	a.ok(err)
	return staged
}

func TestPitfallAWriteReplacesTheBaseThatItsClientNames(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.ok(s.fs.WriteFile(s.ctx, shot+"/theirs", []byte("theirs")))
		a := s.render()
		theirs, err := a.stat(0, s.ino(shot+"/theirs"))
		s.ok(err)
		file := a.create("own")
		for range 2 { // As a new object, and as an overwrite.
			s.ok(a.put(file, a.stageOn(theirs.Objects[0].Version, "own", 0)))
		}
		a.leave()
		s.render().wait(60)
		s.allStoresHold(shot+"/theirs", "theirs")
	})
}

func TestPitfallAWriteReplacesABaseThatCanBeCommittedAgain(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file, first := a.create("twice"), a.stage(a.newVersion(), "first", 1, 2, 3)
		s.ok(a.put(file, first), a.put(file, a.stageOn(first.Object.Version, "second", 0)))
		a.wait(10)
		s.ok(a.put(file, first))
		s.snapshot(shot, "s")
		a.wait(10)
		s.allStoresHold(shot+"/.snap/s/twice", "first")
	})
}
