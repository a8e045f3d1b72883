package sim

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (s supervised) pin(c *client.Client, p string) (client.Node, func()) {
	s.t.Helper()
	pinned, release, err := c.Pin(s.ctx, s.dir(p).Dir)
	s.must(err)
	return pinned, release
}

// seen reads a tree with an empty cache.
func (s supervised) seen(top client.Node) image {
	s.t.Helper()
	c := s.Connect("fresh")
	r, err := read(s.ctx, c, top)
	s.must(err, c.Close(s.ctx))
	return r.seen
}

func (s supervised) wantPins(want ...client.Node) {
	s.t.Helper()
	pins, err := admin.Pins(s.ctx, s.Net.Node("operator"), Names(s.Metas))
	s.must(err)
	if !slices.EqualFunc(pins, want, func(pin admin.Pin, n client.Node) bool { return pin.Sequence == n.Snapshot && pin.Dir == n.Ino }) {
		s.t.Fatalf("the pins are %+v, not %+v", pins, want)
	}
}

func (s supervised) wantSound() {
	s.t.Helper()
	report, err := admin.Fsck(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.FsckOptions{})
	s.must(err)
	if len(report.Problems) > 0 {
		s.t.Fatalf("fsck finds %v", report.Problems)
	}
}

func (s supervised) fence(c *client.Client) {
	s.t.Helper()
	_, err := wire.EndSession.Ask(s.ctx, s.Router, realm.Timeline, &pb.EndSessionRequest{Session: c.Session(), Reason: "by the operator"})
	s.must(err)
}

func TestAPinIsSharedUntilItsTreeChanges(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/a/b/f", "one", "x/c/g", "two", "y/linked", "three", "y/d/h", "four")
		s.must(s.a.Link(s.ctx, "y/linked", "x/c/linked"))
		first, task, mode := s.snapshot("x", "first"), s.Connect("task"), uint32(0o700)
		for i, change := range []func(){
			func() { s.write("x/a/b/f", "overwritten") },
			func() { s.write("x/c/new", "made") },
			func() { s.write("y/linked", "through a link outside") },
			func() { s.snapshot("", "above"); s.write("x/c/g", "kept for a newer snapshot") },
			func() { s.must(s.a.SetAttr(s.ctx, "x", client.AttrChange{Mode: &mode})) },
			func() { s.must(s.a.Rename(s.ctx, "y/d", "x/a/d", 0)) },
			func() { s.write("x/a/d/h", "in what has moved in") },
			func() { s.must(s.a.Rename(s.ctx, "x/a/b", "y/b", 0)) },
			func() { s.must(s.a.Unlink(s.ctx, "x/c/g")) },
			func() { s.rollBack("x/c", first) },
		} {
			time.Sleep(time.Second) // The word of each close arrives.
			before, _ := s.pin(task, "x")
			was := s.look("x")
			s.write(fmt.Sprint("y/frame", i), "outside")
			if i == 0 {
				for _, meta := range s.Metas {
					meta.Stop()
					meta.Start()
					s.must(Await(s.ctx, s.MetasHealthy))
				}
			}
			if same, _ := s.pin(s.boss, "x"); same != before {
				t.Fatalf("before change %d an unchanged tree has the pins %v and %v", i, before, same)
			}
			change()
			after, _ := s.pin(task, "x")
			if err := errors.Join(s.seen(after).differ(s.look("x"), true), s.seen(before).differ(was, true)); err != nil {
				t.Fatalf("change %d: %v", i, err)
			}
		}
		s.wantSound()
	})
}

func TestTasksThatStartTogetherMakeOnePinWhichGoesAfterTheLast(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		time.Sleep(time.Second)
		s.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond})
		nodes := []*client.Client{s.Connect("n0"), s.Connect("n1"), s.Connect("n2"), s.Connect("n3")}
		dir, pinned, releases := s.dir("x").Dir, make([]client.Node, 200), make([]func(), 200)
		var tasks errgroup.Group
		for i := range pinned {
			tasks.Go(func() (err error) {
				pinned[i], releases[i], err = nodes[i%len(nodes)].Pin(s.ctx, dir)
				return err
			})
		}
		s.must(tasks.Wait())
		s.wantPins(pinned[0])
		if calls := nodes[0].Counters().Calls["hold_pins"]; calls != 1 {
			t.Errorf("the tasks of one node have made %d entries in the timeline", calls)
		}
		if listed, err := s.boss.Snapshots(s.ctx, dir); len(listed) > 0 || err != nil {
			t.Errorf(".snap shows %v, %v", listed, err)
		}
		for _, release := range releases {
			release()
		}
		time.Sleep(client.PinLinger / 2)
		next, release := s.pin(nodes[0], "x")
		s.write("x/f", "new")
		time.Sleep(client.PinLinger + 5*time.Second)
		s.wantPins(pinned[0])
		if s.seen(next)["/f"] == s.look("x")["/f"] {
			t.Error("the pin has followed a change")
		}
		release()
		time.Sleep(client.PinLinger + 5*time.Second)
		s.wantPins()
		s.must(Await(s.ctx, s.Tidy))
	})
}

func TestAPinGivesAReaderNoPower(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/assets/f", "one")
		first := s.snapshot("x", "first")
		s.write("x/assets/added/g", "two")
		s.Net.SetHolder("reader", credential.Holder{Name: "reader", Serial: 7, Role: credential.Render, ReadOnly: true, Subtrees: []realm.Ino{realm.Ino(s.dir("x").Dir.Ino)}})
		reader := s.Connect("reader")
		_, _, err := reader.Pin(s.ctx, s.dir("y").Dir)
		s.wantErrno(err, syscall.EACCES)
		_, _, err = reader.Pin(s.ctx, client.Root)
		s.wantErrno(err, syscall.EACCES)

		was := s.look("x/assets")
		assets, _ := s.pin(reader, "x/assets")
		added, _ := s.pin(reader, "x/assets/added")
		_, err = s.boss.Rollback(s.ctx, s.dir("x/assets"), client.Snapshot{Sequence: assets.Snapshot, Dir: assets.Ino}, client.RestoreOptions{})
		s.wantErrno(err, syscall.ENOENT)
		undo := s.rollBack("x", first)
		s.must(s.boss.DeleteSnapshot(s.ctx, s.dir("x").Dir, undo.Name), s.a.Rmdir(s.ctx, "x/.snap/first"))
		s.must(s.a.Unlink(s.ctx, "x/assets/f"), s.a.Rmdir(s.ctx, "x/assets"))
		time.Sleep(20 * time.Second) // All that nothing holds is trimmed.
		for pinned, want := range map[client.Node]image{assets: was, added: was.below("/added")} {
			r, err := read(s.ctx, reader, pinned)
			s.must(err)
			s.must(r.seen.differ(want, true))
		}
		s.wantSound()

		for _, pinned := range []client.Node{assets, added} {
			_, err = admin.BreakPin(s.ctx, s.Net.Node("operator"), Names(s.Metas), pinned.Snapshot)
			s.must(err)
		}
		s.must(Await(s.ctx, s.Tidy))
		_, err = s.boss.Stat(s.ctx, assets, client.Latest)
		s.wantErrno(err, syscall.ESTALE)
	})
}

func TestALateRequestDropsNoPin(t *testing.T) {
	supervise(t, func(s supervised) {
		replay := s.record(wire.HoldPins.ID)
		x, _ := s.pin(s.boss, "x")
		s.Net.SetHook(nil)
		y, _ := s.pin(s.boss, "y")
		replay()
		s.wantPins(x, y)
	})
}

func TestAPinHasNoLaterWrite(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		file, err := s.a.Open(s.ctx, "x/f", os.O_WRONLY, 0)
		s.must(err)
		was, late := s.look("x"), make(chan struct{})
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Follow.ID {
				fate.HoldReply = late
			}
			return fate
		})
		s.must(s.b.Mkdir(s.ctx, "y/d", 0o755)) // It ends the polls that began before the hook.
		time.AfterFunc(2*time.Second, func() { close(late) })
		time.Sleep(time.Second)
		pinned, _ := s.pin(s.boss, "x")
		_, err = file.WriteAt(s.ctx, []byte("new"), 0)
		s.must(err, file.Close(s.ctx), s.seen(pinned).differ(was, true))
	})
}

func TestPinsReachAnAddedShard(t *testing.T) {
	supervise(t, func(s supervised) {
		task := s.Connect("task")
		pinned, _ := s.pin(task, "x")
		added, _, err := admin.AddShard(s.ctx, s.Net.Node("operator"), Names(s.Metas))
		s.must(err, s.Router.Find(s.ctx, added))
		// It gives ENOENT for a snapshot that it does not know.
		_, err = wire.Subtree.Ask(s.ctx, s.Router, added, &pb.SubtreeRequest{Header: &pb.Header{Shard: uint32(added)}, Snapshot: pinned.Snapshot})
		s.must(err)
		s.must(task.Close(s.ctx), Await(s.ctx, s.Tidy))
		s.wantPins()
	})
}

func TestARecoveryKeepsWholePinsAndSharesNone(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "kept")
		was := s.look("x")
		kept, _ := s.pin(s.boss, "x")
		s.write("y/d/f", "removed")
		wasRemoved := s.look("y")
		removed, _ := s.pin(s.boss, "y")
		s.must(s.a.Unlink(s.ctx, "y/d/f"), s.a.Rmdir(s.ctx, "y/d"), s.a.Rmdir(s.ctx, "y"))
		saved := s.backUp(0)
		s.write("x/g", "lost")
		lost, _ := s.pin(s.boss, "x")
		s.must(saved.restore(s.ctx))
		_, err := s.awaitRecovery(s.ctx)
		s.must(err, s.acceptRecovery(s.ctx))
		s.wantPins(kept, removed)
		s.must(s.seen(kept).differ(was, true), s.seen(removed).differ(wasRemoved, true))
		time.Sleep(2 * wire.HeartbeatEvery)
		if s.boss.Losses() == 0 {
			t.Error("a task that has run through the recovery would count as done")
		}
		s.boss = s.Connect("later")
		_, err = s.boss.Stat(s.ctx, lost, client.Latest)
		s.wantErrno(err, syscall.ESTALE)
		next, _ := s.pin(s.boss, "x")
		s.wantPins(kept, removed, next)
		s.wantSound()
	})
}

func TestAPinDisregardsOnlyWhatItsTasksDoNotRead(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/asset", "old", "x/out/shot/frame", "first")
		s.must(s.a.Link(s.ctx, "x/asset", "x/out/linked"))
		around := func() client.Node {
			time.Sleep(time.Second)
			pinned, _, err := s.boss.Pin(s.ctx, s.dir("x").Dir, s.dir("x/out").Dir.Ino)
			s.must(err)
			return pinned
		}
		first := around()
		s.write("x/out/shot/frame", "again", "x/out/next/frame", "second")
		if around() != first {
			t.Error("saves have ended the sharing")
		}
		for links := range 20 {
			s.must(s.a.Link(s.ctx, "x/asset", fmt.Sprint("x/out/link", links)))
			before := around()
			if s.write("x/out/linked", "new"); around() == before {
				t.Fatalf("a change through one of %d links has gone unnoticed", links+3)
			}
		}
		s.write("x/out/shot/frame", "last")
		whole, _ := s.pin(s.boss, "x")
		s.must(s.seen(whole).differ(s.look("x"), true))
	})
}

func TestALimitedReaderSharesNoPinThatItCouldLose(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("y/v2/textures/f", "texture")
		s.write("x/f", "")
		s.Net.SetHolder("reader", credential.Holder{Name: "reader", Serial: 7, Role: credential.Render, ReadOnly: true, Subtrees: []realm.Ino{realm.Ino(s.dir("x").Dir.Ino)}})
		reader, was := s.Connect("reader"), s.look("y/v2/textures")
		s.pin(s.boss, "y/v2/textures")
		s.must(s.a.Rename(s.ctx, "y/v2", "x/v2", 0))
		pinned, _ := s.pin(reader, "x/v2/textures")
		if again, _ := s.pin(reader, "x/v2/textures"); again != pinned {
			t.Errorf("its next task gets %v, and not %v", again, pinned)
		}
		s.must(s.a.Rename(s.ctx, "x/v2", "y/withdrawn", 0))
		r, err := read(s.ctx, reader, pinned)
		s.must(err)
		s.must(r.seen.differ(was, true))
	})
}
