package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The directory with the file's other name moves during the switch.
func TestARollbackOfLinksDelaysOnlyTheSnapshotsThatShowThem(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("shot/black", "black", "attic/box/other", "", "cellar/other", "", "show/other", "")
		s.must(s.a.Link(s.ctx, "shot/black", "shot/held"))
		approved, shot := s.snapshot("shot", "approved"), s.dir("shot")
		s.must(s.a.Rename(s.ctx, "shot/held", "attic/box/held", 0))

		held, release := s.holdEdits(func(edit *pb.Edit) bool { return edit.GetLink() != nil })
		done := make(chan error, 1)
		go func() { _, err := s.boss.Rollback(s.ctx, shot, approved, client.RestoreOptions{}); done <- err }()
		<-held
		s.must(s.a.Rename(s.ctx, "attic/box", "cellar/box", 0))
		unrelated, box, cellar := s.takeLater("show", "s"), s.takeLater("cellar/box", "s"), s.takeLater("cellar", "s")
		time.Sleep(time.Second)
		if len(unrelated) == 0 || len(box)+len(cellar) > 0 {
			t.Errorf("snapshots that are done: %d of another show, %d with a name of the file", len(unrelated), len(box)+len(cellar))
		}
		release()
		s.must(<-done, <-unrelated, <-box, <-cellar)
		if attr, err := s.b.Stat(s.ctx, "cellar/.snap/s/box/held"); err != nil || attr.Links != 3 {
			t.Errorf("the file has %d links in the snapshot: %v", attr.Links, err)
		}
	})
}

func TestARollbackRestoresManyLinksOfOneFile(t *testing.T) {
	supervise(t, func(s supervised) {
		const links = 300
		s.write("shot/black", "black", "shot/frames/other", "")
		s.each(links, func(ctx context.Context, i int) error {
			return s.a.Link(ctx, "shot/black", fmt.Sprint("shot/frames/", i))
		})
		approved := s.snapshot("shot", "approved")
		wantLinks := func(want uint32) {
			if attr, err := s.b.Stat(s.ctx, "shot/black"); err != nil || attr.Links != want {
				t.Fatalf("the file has %d links, not %d: %v", attr.Links, want, err)
			}
		}
		s.must(s.a.Rename(s.ctx, "shot/frames", "frames", 0))
		undo := s.rollBack("shot", approved)
		wantLinks(2*links + 1)
		s.rollBack("shot", undo)
		wantLinks(links + 1)
		s.must(Await(s.ctx, s.Tidy))
	})
}
