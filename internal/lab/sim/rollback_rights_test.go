package sim

import (
	"errors"
	"sync"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	artist    = 1001
	published = "sq12/published/frame"
)

// besideRoot gives the artist the directory x. Beside it is a sequence with a frame that only root may touch.
func besideRoot(t *testing.T, test func(supervised)) {
	supervise(t, func(s supervised) {
		s.write(published, "approved")
		s.must(s.a.SetAttr(s.ctx, "x", client.AttrChange{UID: new(uint32(artist))}),
			s.a.SetAttr(s.ctx, "sq12", client.AttrChange{Mode: new(uint32(0o777))}),
			s.a.SetAttr(s.ctx, "sq12/published", client.AttrChange{Mode: new(uint32(0o700))}))
		test(s)
	})
}

func (s supervised) move(from, to string) {
	s.t.Helper()
	s.must(s.a.Rename(s.ctx, from, to, 0))
}

func (s supervised) asArtist(dir, name string, to client.Snapshot) (client.Snapshot, error) {
	at := client.Place{Dir: s.dir(dir).Dir, Name: name}
	return s.boss.Rollback(s.ctx, at, to, client.RestoreOptions{UID: artist, Limited: true})
}

func TestAnOwnerCannotRollBackWhatSheMovedInAndMayNotChange(t *testing.T) {
	// Each returns the name to roll back, if any, and what must be left.
	for name, prepare := range map[string]func(s supervised) (name, frame string){
		"moved in": func(s supervised) (string, string) {
			s.snapshot("x", "s")
			s.move("sq12", "x/sq12")
			return "", "x/" + published
		},
		"moved in and then on": func(s supervised) (string, string) {
			s.snapshot("x", "s")
			s.move("sq12", "x/sq12")
			s.move("x/sq12/published", "x/published")
			return "", "x/published/frame"
		},
		"lent out, and changed there": func(s supervised) (string, string) {
			s.write(published, "draft")
			s.move("sq12", "x/sq12")
			s.snapshot("x", "s")
			s.move("x/sq12", "sq12")
			s.write(published, "approved")
			s.move("sq12", "x/sq12")
			return "", "x/" + published
		},
		"given the name of something else": func(s supervised) (string, string) {
			s.move("sq12", "x/sq12")
			s.write("x/decoy", "")
			s.snapshot("x", "s")
			s.must(s.a.Unlink(s.ctx, "x/decoy"))
			s.move("x/sq12", "x/decoy")
			return "decoy", "x/decoy/published/frame"
		},
		"put below the name of something else": func(s supervised) (string, string) {
			s.move("sq12", "x/sq12")
			s.write("x/decoy", "")
			s.snapshot("x", "s")
			s.must(s.a.Unlink(s.ctx, "x/decoy"), s.a.Mkdir(s.ctx, "x/decoy", 0o777))
			s.move("x/sq12", "x/decoy/sq12")
			return "decoy", "x/decoy/" + published
		},
		"exchanged in": func(s supervised) (string, string) {
			s.write("x/decoy/notes", "")
			s.snapshot("x", "s")
			s.must(s.a.Rename(s.ctx, "x/decoy", "sq12", client.Exchange))
			return "", "x/decoy/published/frame"
		},
		"carried in by a directory that was there": func(s supervised) (string, string) {
			s.must(s.a.Mkdir(s.ctx, "x/cart", 0o777))
			s.snapshot("x", "s")
			s.move("x/cart", "cart")
			s.move("sq12", "cart/sq12")
			s.move("cart", "x/cart")
			s.move("x/cart/sq12", "x/sq12")
			return "", "x/" + published
		},
		"brought in by a rollback above": func(s supervised) (string, string) {
			s.move("sq12", "x/sq12")
			inside := s.snapshot("", "inside")
			s.move("x/sq12", "sq12")
			s.snapshot("x", "s")
			_, err := s.boss.Rollback(s.ctx, client.Place{Dir: client.Root}, inside, client.RestoreOptions{})
			s.must(err)
			return "", "x/" + published
		},
		"sticky": func(s supervised) (string, string) {
			s.must(s.a.SetAttr(s.ctx, "sq12/published", client.AttrChange{Mode: new(uint32(0o1777))}))
			s.snapshot("x", "s")
			s.move("sq12", "x/sq12")
			return "", "x/" + published
		},
	} {
		t.Run(name, func(t *testing.T) {
			besideRoot(t, func(s supervised) {
				name, frame := prepare(s)
				to, err := s.boss.FindSnapshot(s.ctx, s.dir("x").Dir, "s")
				s.must(err)
				_, err = s.asArtist("x", name, to)
				if _, ok := errors.AsType[*client.Protected](err); !ok {
					t.Fatalf("the rollback gave %v", err)
				}
				s.wantFile(frame, "approved")
			})
		})
	}
}

func TestTheTimelineJudgesWhatIsMovedInAfterTheClientsCheck(t *testing.T) {
	besideRoot(t, func(s supervised) {
		empty := s.snapshot("x", "empty")
		var once sync.Once
		asked, proceed, done := make(chan struct{}), make(chan struct{}), make(chan error)
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Restore.ID {
				once.Do(func() { fate.HoldRequest = proceed; close(asked) })
			}
			return fate
		})
		go func() { _, err := s.asArtist("x", "", empty); done <- err }()
		<-asked
		s.move("sq12", "x/sq12")
		close(proceed)
		s.wantErrno(<-done, syscall.EPERM)
		s.wantFile("x/"+published, "approved")
		s.must(Await(s.ctx, s.Tidy))
	})
}

func TestAnOwnerRollsBackWhatOthersDidBelowHerDirectory(t *testing.T) {
	besideRoot(t, func(s supervised) {
		s.write("x/gone/frame", "take 1", "x/final/notes", "", "y/open/frame", "")
		s.must(s.a.SetAttr(s.ctx, "y/open", client.AttrChange{Mode: new(uint32(0o777))}))
		s.move("sq12", "x/sq12")
		first := s.snapshot("x", "first")
		s.write("x/"+published, "spoilt", "x/wip/v2/frame", "take 2")
		s.must(s.a.RemoveAll(s.ctx, "x/gone"))
		s.move("x/wip/v2", "x/final/v2")
		s.move("x/sq12", "x/final/sq12")
		s.move("y/open", "x/open") // She could empty this one by hand.
		undo, err := s.asArtist("x", "", first)
		s.must(err, s.look("x").differ(s.look("x/.snap/first"), false))
		_, err = s.asArtist("x", "", undo)
		s.must(err, s.look("x").differ(s.look("x/.snap/"+undo.Name), false))

		s.write("x/gone/frame", "made anew")
		_, err = s.asArtist("x", "gone", first)
		s.must(err)
		s.wantFile("x/gone/frame", "take 1")
	})
}

func TestAnOwnerRollsBackWhatHasOnlyMovedAboutInHerDirectory(t *testing.T) {
	besideRoot(t, func(s supervised) {
		s.write("x/wip/v2/frame", "take 1", "x/render/old/notes", "", "x/render/new/notes", "")
		first := s.snapshot("x", "first")
		s.write("x/wip/v2/frame", "take 2")
		s.move("x/wip/v2", "x/render/v2")
		s.move("x/render/v2", "x/render/old/v2")
		s.move("x/render/old", "x/old")
		_, err := s.asArtist("x", "", first)
		s.must(err, s.look("x").differ(s.look("x/.snap/first"), false))
	})
}

// She could give herself the right to write.
func TestAnOwnerRollsBackHerOwnReadOnlyDirectoryThatCameIn(t *testing.T) {
	besideRoot(t, func(s supervised) {
		empty := s.snapshot("x", "empty")
		s.must(s.a.SetAttr(s.ctx, "sq12/published", client.AttrChange{UID: new(uint32(artist)), Mode: new(uint32(0o555))}))
		s.move("sq12", "x/sq12")
		_, err := s.asArtist("x", "", empty)
		s.must(err)
	})
}

// The client's own check reads the live tree, from which a render removes its scratch directory.
func TestADirectoryThatIsRemovedDuringTheCheckStopsNoOwner(t *testing.T) {
	besideRoot(t, func(s supervised) {
		empty := s.snapshot("x", "empty")
		s.write("x/scratch/tile", "")
		var once sync.Once
		asked, proceed, done := make(chan struct{}), make(chan struct{}), make(chan error)
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Arrival.ID {
				once.Do(func() { fate.HoldRequest = proceed; close(asked) })
			}
			return fate
		})
		go func() { _, err := s.asArtist("x", "", empty); done <- err }()
		<-asked
		s.must(s.a.RemoveAll(s.ctx, "x/scratch"))
		close(proceed)
		s.must(<-done)
	})
}
