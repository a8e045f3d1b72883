package hostile

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestNoReplyNamesWhatIsOutside(t *testing.T) {
	inStudio(t, func(s *studio) {
		tells := func(reply proto.Message) bool {
			data, _ := proto.Marshal(reply)
			return bytes.Contains(data, []byte("SECRET"))
		}

		// The place to resume a listing has a snapshot's name.
		for i := range 300 {
			s.snapshot(hidden, fmt.Sprintf("SECRET-ending-%03d", i))
		}
		s.snapshot(shot, "ours")
		shown := 0
		supervisor := s.attacker("vendor", s.holder(credential.Supervisor, shot))
		for request := (&pb.CatalogRequest{}); ; {
			page, err := askTimeline(supervisor, wire.Catalog, request)
			s.ok(err)
			if tells(page) {
				s.t.Errorf("Catalog has told a supervisor of %s the name of a snapshot of %s: %q", shot, hidden, page.Resume[8:])
			}
			for _, found := range page.Realms {
				shown += len(slices.DeleteFunc(found.Snapshots, func(s *pb.Snapshot) bool { return string(s.Name) != "ours" }))
			}
			if request.Resume = page.Resume; len(page.Resume) == 0 {
				break
			}
		}

		if shown != 1 {
			s.t.Errorf("Catalog showed the supervisor's own snapshot %d times", shown)
		}

		// An inode has the name of its newest link.
		s.ok(s.fs.Link(s.ctx, frame, hidden+"/SECRET-title.exr"))
		render := s.render()
		stat, err := render.stat(0, s.ino(frame))
		s.ok(err)
		outcome, err := render.commit(&pb.Step{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: s.ino(frame)}}})
		s.ok(err)
		if tells(stat) || tells(outcome) {
			s.t.Errorf("a render node of %s has learnt a name in %s: Stat says %q, and Commit %q", shot, hidden, stat.Inode.Name, outcome.Inodes[0].Name)
		}
	})
}
