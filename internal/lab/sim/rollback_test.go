package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// supervised is a scene with a third client, who takes snapshots and rolls back.
type supervised struct {
	*scene
	boss *client.Client
}

func supervise(t *testing.T, test func(supervised)) {
	play(t, Options{Stores: 3}, func(s *scene) { test(supervised{s, s.Connect("boss")}) })
}

func (s supervised) dir(p string) client.Place {
	s.t.Helper()
	ref, err := s.boss.FS().Resolve(s.ctx, p)
	s.must(err)
	return client.Place{Dir: ref}
}

func (s supervised) snapshot(p, name string) client.Snapshot {
	s.t.Helper()
	snapshot, err := s.boss.CreateSnapshot(s.ctx, s.dir(p).Dir, name, client.SnapshotOptions{})
	s.must(err)
	return snapshot
}

func (s supervised) rollBack(p string, to client.Snapshot) client.Snapshot {
	s.t.Helper()
	undo, err := s.boss.Rollback(s.ctx, s.dir(p), to, client.RestoreOptions{})
	s.must(err)
	return undo
}

// write takes pairs of a path and its contents.
func (s supervised) write(files ...string) {
	s.t.Helper()
	for ; len(files) > 0; files = files[2:] {
		s.must(s.a.MkdirAll(s.ctx, path.Dir(files[0]), 0o755), s.a.WriteFile(s.ctx, files[0], []byte(files[1])))
	}
}

func (s supervised) wantFile(p, want string) {
	s.t.Helper()
	if got, err := s.b.ReadFile(s.ctx, p); err != nil || string(got) != want {
		s.t.Fatalf("%s has %d bytes %.20q, %v; want %d bytes %.20q", p, len(got), got, err, len(want), want)
	}
}

func (s supervised) wantErrno(err error, want syscall.Errno) {
	s.t.Helper()
	if !errors.Is(err, want) {
		s.t.Fatalf("got %v, want %v", err, want)
	}
}

func (s supervised) look(p string) image {
	s.t.Helper()
	r, err := read(s.ctx, s.boss, s.dir(p).Dir)
	s.must(err)
	return r.seen
}

// holdEdits stops the first edits that fit, until the returned function is called.
func (s supervised) holdEdits(fits func(*pb.Edit) bool) (held <-chan struct{}, release func()) {
	var first sync.Once
	reached, proceed := make(chan struct{}), make(chan struct{})
	s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		var request pb.EditsRequest
		if call.Request.Method == wire.Edits.ID && proto.Unmarshal(call.Request.Message, &request) == nil && slices.ContainsFunc(request.Edits, fits) {
			first.Do(func() { fate.HoldReply = proceed; close(reached) })
		}
		return fate
	})
	return reached, func() { close(proceed) }
}

func TestRollBackThenDeleteThatSnapshot(t *testing.T) {
	supervise(t, func(s supervised) {
		large := strings.Repeat("frame", realm.ObjectSize/2)
		s.write("x/changed", large, "x/removed", "two", "x/d/moved", "three")
		first := s.snapshot("x", "first")
		s.write("x/changed", "other")
		s.must(s.a.Unlink(s.ctx, "x/removed"), s.a.Rename(s.ctx, "x/d", "y/d", 0))
		undo := s.rollBack("x", first)
		s.must(s.boss.Clone(s.ctx, s.dir("x"), first, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{}))

		s.must(s.a.Rmdir(s.ctx, "x/.snap/first"), s.a.Rmdir(s.ctx, "x/.snap/"+undo.Name), s.a.RemoveAll(s.ctx, "y"))
		for _, dir := range []string{"x", "clone"} {
			s.must(Await(s.ctx, s.Tidy))
			s.b = s.Connect("reader of " + dir).FS()
			s.wantFile(dir+"/changed", large)
			s.wantFile(dir+"/removed", "two")
			s.wantFile(dir+"/d/moved", "three")
			s.must(s.a.RemoveAll(s.ctx, dir))
		}
		s.must(Await(s.ctx, s.Tidy))
	})
}

// Replacing a file used to leave its directory's inode as it was.
func TestRollbackOfContentsAloneCanBeUndone(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/d/f", "one")
		first := s.snapshot("x", "first")
		s.write("x/d/f", "two")
		undo := s.rollBack("x", first)
		s.wantFile("x/d/f", "one")
		s.rollBack("x", undo)
		s.wantFile("x/d/f", "two")
	})
}

func TestRollbackCostsAnIdleWriterNothing(t *testing.T) {
	supervise(t, func(s supervised) {
		writer := s.Connect("writer")
		s.a = writer.FS()
		s.write("x/changed", "one", "x/same", "")
		var idle []*client.File
		for _, name := range []string{"x/same", "x/changed"} {
			file := s.dirty(name, []byte("1"))
			s.must(file.Sync(s.ctx))
			_, err := file.Append(s.ctx, []byte("2"))
			s.must(err, file.Sync(s.ctx)) // The second keeps the lease.
			if idle = append(idle, file); name == "x/same" {
				s.snapshot("x", "first")
			}
		}
		first, err := s.boss.FindSnapshot(s.ctx, s.dir("x").Dir, "first")
		s.must(err)
		replay := s.record(wire.Acquire.ID)
		elsewhere := s.dirty("y/log", []byte("unconfirmed"))
		s.rollBack("x", first)
		time.Sleep(10 * time.Millisecond)

		for _, file := range idle {
			_, err := file.Append(s.ctx, []byte("late"))
			s.wantErrno(err, syscall.ESTALE)
			s.must(file.Close(s.ctx))
		}
		s.must(elsewhere.Close(s.ctx))
		s.wantFile("x/changed", "one")
		s.wantFile("x/same", "12")
		s.wantFile("y/log", "unconfirmed")
		s.write("x/same", "new handles work")
		if lost := writer.Counters().SessionsLost; lost > 0 {
			t.Fatalf("the writer lost %d sessions", lost)
		}
		replay()
		s.must(Await(s.ctx, s.Tidy))
	})
}

func TestPausedWriterDelaysNoRollbackAndGetsAnError(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "one")
		first := s.snapshot("x", "first")
		replay := s.record(wire.Acquire.ID)
		file := s.dirty("x/f", []byte("unconfirmed"))
		s.Net.Pause("a")
		start := time.Now()
		if s.rollBack("x", first); time.Since(start) > 100*time.Millisecond {
			t.Fatalf("the rollback took %v", time.Since(start))
		}
		s.Net.Resume("a")
		s.wantErrno(file.Close(s.ctx), syscall.ESTALE)
		s.wantFile("x/f", "one")
		replay()
	})
}

// The rollback's own client is then fenced, which costs it the ticket.
func TestRollbackUnderOnesOwnWritesTellsItsOutcome(t *testing.T) {
	supervise(t, func(s supervised) {
		s.a = s.boss.FS()
		s.write("x/f", "old")
		first, x := s.snapshot("x", "first"), s.dir("x")
		var once sync.Once
		asked, proceed, done := make(chan struct{}), make(chan struct{}), make(chan error)
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Restore.ID {
				once.Do(func() { fate.HoldRequest = proceed; close(asked) })
			}
			return fate
		})
		s.write("x/f", "new")
		go func() { _, err := s.boss.Rollback(s.ctx, x, first, client.RestoreOptions{}); done <- err }()
		<-asked
		file := s.dirty("x/f", []byte("unconfirmed"))
		held, release := s.holdEdits(func(*pb.Edit) bool { return true })
		close(proceed)
		<-held
		s.wantErrno(file.Close(s.ctx), syscall.ESTALE)
		_, err := wire.EndSession.Ask(s.ctx, s.Router, realm.Timeline, &pb.EndSessionRequest{Session: s.boss.Session(), Reason: "a test"})
		s.must(err)
		time.Sleep(2 * time.Second)
		release()
		s.must(<-done)
		s.wantFile("x/f", "old")
	})
}

func TestNobodySeesHalfOfARollback(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old", "x/d/f", "old", "y/f", "outside")
		first := s.snapshot("x", "first")
		s.write("x/f", "new", "x/d/f", "new")
		x, done := s.dir("x"), make(chan error)

		held, release := s.holdEdits(func(edit *pb.Edit) bool { return edit.GetCopy() != nil })
		go func() { _, err := s.boss.Rollback(s.ctx, x, first, client.RestoreOptions{}); done <- err }()
		<-held
		s.wantFile("x/f", "new")
		s.must(s.b.Mkdir(s.ctx, ".snap/building", 0o755))
		s.wantErrno(s.a.WriteFile(s.ctx, "x/f", nil), syscall.EBUSY)
		s.wantErrno(s.a.WriteFile(s.ctx, "x/d/g", nil), syscall.EBUSY)
		s.wantErrno(s.a.Rename(s.ctx, "y/f", "x/g", 0), syscall.EBUSY)
		s.wantErrno(s.a.SetAttr(s.ctx, "x/d", client.AttrChange{Mode: new(uint32(0))}), syscall.EBUSY)
		s.wantErrno(s.a.Rmdir(s.ctx, "x/.snap/first"), syscall.EBUSY)

		held, finish := s.holdEdits(func(edit *pb.Edit) bool { return edit.GetName() != nil })
		release()
		<-held
		s.write("y/f", "not delayed")
		s.must(s.b.Mkdir(s.ctx, "y/.snap/switching", 0o755))
		var waiting sync.WaitGroup
		var early atomic.Int32
		waiting.Go(func() { s.must(s.a.Mkdir(s.ctx, ".snap/switching", 0o755)); early.Add(1) })
		waiting.Go(func() { s.wantFile("x/f", "old"); early.Add(1) })
		waiting.Go(func() { s.wantFile("x/d/f", "old"); early.Add(1) })
		if time.Sleep(time.Second); early.Load() > 0 {
			t.Error("a read or a snapshot did not wait for the switch")
		}
		finish()
		waiting.Wait()
		s.must(<-done)
		for _, file := range []string{"f", "d/f"} {
			s.wantFile(".snap/building/x/"+file, "new")
			s.wantFile(".snap/switching/x/"+file, "old")
		}
		s.must(Await(s.ctx, s.Tidy))
	})
}

func TestWhatWasPreparedBeforeARollbackIsNotDecidedDuringIt(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old", "y/g", "moving")
		first := s.snapshot("x", "first")
		s.write("x/f", "new")
		x := s.dir("x")
		var once sync.Once
		prepared, proceed, renamed := make(chan struct{}), make(chan struct{}), make(chan error)
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Decide.ID {
				once.Do(func() { fate.HoldRequest = proceed; close(prepared) })
			}
			return fate
		})
		go func() { renamed <- s.a.Rename(s.ctx, "y/g", "x/f", 0) }()
		<-prepared
		held, release := s.holdEdits(func(*pb.Edit) bool { return true })
		go func() { <-held; close(proceed); s.wantErrno(<-renamed, syscall.EBUSY); release() }()
		_, err := s.boss.Rollback(s.ctx, x, first, client.RestoreOptions{})
		s.must(err)
		s.wantFile("x/f", "old")
		s.wantFile("y/g", "moving")
		s.must(Await(s.ctx, s.Tidy))
	})
}

// The client's own checks are passed by, as they are in a race.
func TestRefusedRestoreLeavesNothing(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first := s.snapshot("x", "first")
		s.write("x/f", "new")
		race := func(rival, restore func() error) error {
			var once sync.Once
			asked, proceed, done := make(chan struct{}), make(chan struct{}), make(chan error)
			s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
				if call.Request.Method == wire.Restore.ID {
					once.Do(func() { fate.HoldRequest = proceed; close(asked) })
				}
				return fate
			})
			go func() { done <- restore() }()
			<-asked
			s.must(rival())
			close(proceed)
			return <-done
		}
		x, y := s.dir("x"), s.dir("y")
		s.wantErrno(race(func() error { return s.a.WriteFile(s.ctx, "y/clone", []byte("first")) }, func() error {
			return s.boss.Clone(s.ctx, x, first, client.Place{Dir: y.Dir, Name: "clone"}, client.RestoreOptions{})
		}), syscall.EEXIST)
		s.wantErrno(race(func() error { return s.a.MkdirAll(s.ctx, "x/d/.snap/own", 0o755) }, func() error {
			_, err := s.boss.Rollback(s.ctx, x, first, client.RestoreOptions{})
			return err
		}), syscall.ENOTEMPTY)
		if snapshots, err := s.b.ReadDir(s.ctx, "x/.snap"); err != nil || len(snapshots) != 1 {
			t.Fatalf("the snapshots are %v, %v", snapshots, err)
		}
		s.write("x/g", "not frozen")
		s.wantFile("x/f", "new")
		s.wantFile("y/clone", "first")
		s.must(Await(s.ctx, s.Tidy))
	})
}

// churn makes a tree, snapshots it, and changes more of it than one command holds.
func (s supervised) churn() client.Snapshot {
	s.write("x/a/b/linked", "linked", "x/gone/sub/f", "gone", "x/out/f", "out", "y/in/f", "in")
	s.must(s.a.Link(s.ctx, "x/a/b/linked", "x/gone/link"), s.a.Link(s.ctx, "x/a/b/linked", "y/link"))
	for i := range 35 {
		s.write(fmt.Sprint("x/frames/", i), "take 1")
	}
	first := s.snapshot("x", "first")
	for i := range 45 {
		s.write(fmt.Sprint("x/frames/", i), "")
	}
	s.write("y/link", "changed")
	s.must(s.a.RemoveAll(s.ctx, "x/gone"), s.a.Rename(s.ctx, "x/out", "y/out", 0), s.a.Rename(s.ctx, "y/in", "x/in", 0),
		s.a.Rename(s.ctx, "x/a/b", "x/b", 0), s.a.Rename(s.ctx, "x/a", "x/b/a", 0))
	return first
}

// Every meta node loses power, and the client dies, at each call in turn that the
// rollback or the clone makes to change a shard.
func TestRestoresResumeAfterCrashAtEveryStep(t *testing.T) {
	for _, cloning := range []bool{false, true} {
		for step, crashed := 1, true; crashed; step++ {
			supervise(t, func(s supervised) { crashed = s.crashAt(step, cloning) })
			if !crashed && step < 4 {
				t.Fatalf("there were only %d steps", step-1)
			}
		}
	}
}

func (s supervised) crashAt(step int, cloning bool) (crashed bool) {
	first := s.churn()
	x, before := s.dir("x"), s.look("x")
	var calls atomic.Int64
	reached, done := make(chan struct{}), make(chan error, 1)
	s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		if fate.DropReply = call.Request.Method == wire.Edits.ID && calls.Add(1) == int64(step); fate.DropReply {
			close(reached)
		}
		return fate
	})
	victim, restored := s.Connect("victim"), "x"
	go func() {
		if cloning {
			done <- victim.Clone(s.ctx, x, first, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{})
			return
		}
		_, err := victim.Rollback(s.ctx, x, first, client.RestoreOptions{UndoName: "undo"})
		done <- err
	}()
	select {
	case err := <-done:
		s.must(err)
	case <-reached:
		time.Sleep(50 * time.Millisecond)
		s.Crash("victim", victim)
		for _, meta := range s.Metas {
			meta.CutPower(1)
		}
		for _, meta := range s.Metas {
			meta.Start()
		}
		crashed = true
	}
	s.must(Await(s.ctx, s.NoRestores))
	if cloning {
		restored = "clone"
	} else {
		s.must(s.look("x/.snap/undo").differ(before, false))
	}
	want := s.look("x/.snap/first")
	for _, name := range []string{"/a/b/linked", "/gone/link"} {
		sight := want[name]
		sight.links = 2 // The third is outside.
		want[name] = sight
	}
	s.must(s.look(restored).differ(want, false), Await(s.ctx, s.Tidy))
	s.wantFile("y/link", "changed")
	s.wantFile("y/out/f", "out")
	return crashed
}

func TestCloneOfAFileWithMoreObjectsThanOneCommandTakes(t *testing.T) {
	supervise(t, func(s supervised) {
		file, err := s.a.Open(s.ctx, "x/sparse", os.O_WRONLY|os.O_CREATE, 0o644)
		s.must(err)
		const objects, stride = 300, 1000 * realm.ObjectSize
		for i := range int64(objects) {
			_, err := file.WriteAt(s.ctx, fmt.Append(nil, i), i*stride)
			s.must(err)
		}
		s.must(file.Close(s.ctx))
		source := s.dir("x")
		source.Name = "sparse"
		s.must(s.boss.Clone(s.ctx, source, s.snapshot("x", "first"), client.Place{Dir: s.dir("y").Dir, Name: "copy"}, client.RestoreOptions{}))
		s.must(s.a.Rmdir(s.ctx, "x/.snap/first"), s.a.RemoveAll(s.ctx, "x"), Await(s.ctx, s.Tidy))
		file, err = s.b.Open(s.ctx, "y/copy", os.O_RDONLY, 0)
		s.must(err)
		for i := range int64(objects) {
			want, got := fmt.Append(nil, i), make([]byte, 3)
			if _, err := file.ReadAt(s.ctx, got, i*stride); err != nil || !bytes.HasPrefix(got, want) {
				t.Fatalf("object %d has %q, %v", i, got, err)
			}
		}
	})
}

// What changed may be filed under the snapshot of a tree that has nothing to do with ours.
func TestDiffFindsWhatOtherRealmsHaveInherited(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/d/travels", "one", "x/linked", "one", "z/f", "")
		s.must(s.a.Link(s.ctx, "x/linked", "z/link"))
		first := s.snapshot("x", "first")
		s.must(s.a.Rename(s.ctx, "x/d", "y/d", 0))
		s.snapshot("y", "away")
		s.snapshot("z", "linked")
		s.write("y/d/travels", "two", "z/link", "two")
		s.must(s.a.Rename(s.ctx, "y/d", "x/d", 0))
		changes, err := s.boss.Diff(s.ctx, s.dir("x"), first.Sequence, 0, client.DiffOptions{})
		if got := fmt.Sprint(changes); err != nil || got != "[{changed d/travels  false <nil>} {changed linked  false <nil>}]" {
			t.Fatalf("the diff is %s, %v", got, err)
		}
	})
}

func TestDiffOfAReplacedDirectory(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/d/b", "linked", "x/d/f", "one")
		first := s.snapshot("x", "first")
		s.must(s.a.Rename(s.ctx, "x/d", "y/d", 0), s.a.Mkdir(s.ctx, "x/d", 0o755),
			s.a.Link(s.ctx, "y/d/b", "x/d/a"), s.a.Link(s.ctx, "y/d/b", "x/d/b"), s.a.Rename(s.ctx, "y/d/f", "x/d/f", 0))
		s.write("x/d/f", "two")
		for _, name := range []string{"", "d"} {
			changes, err := s.boss.Diff(s.ctx, client.Place{Dir: s.dir("x").Dir, Name: name}, first.Sequence, 0, client.DiffOptions{})
			if got := fmt.Sprint(changes); err != nil || got != "[{added d/a  false <nil>} {changed d/f  false <nil>}]" {
				t.Fatalf("the diff of %q is %s, %v", name, got, err)
			}
		}
	})
}

// A file replaces only what had its name in its own directory, wherever that has moved.
func TestDiffOfADirectoryThatWasRenamedOverAnother(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/old/f", "one", "x/new/f", "two")
		first := s.snapshot("x", "first")
		s.must(s.a.Unlink(s.ctx, "x/old/f"), s.a.Rename(s.ctx, "x/new/f", "x/kept", 0), s.a.Rename(s.ctx, "x/new", "x/old", 0))
		s.write("x/old/f", "three")
		const want = "[{renamed kept new/f false <nil>} {renamed old new true <nil>} {removed old  true <nil>} {removed old/f  false <nil>} {added old/f  false <nil>}]"
		changes, err := s.boss.Diff(s.ctx, s.dir("x"), first.Sequence, 0, client.DiffOptions{})
		if got := fmt.Sprint(changes); err != nil || got != want {
			t.Fatalf("the diff is %s, %v", got, err)
		}
	})
}

// Without a line of its own, the file would seem to have left with its directory.
func TestDiffOfAFileThatWasMovedBackToItsPath(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/shot/d/back", "one", "x/shot/d/left", "two")
		first := s.snapshot("x", "first")
		s.must(s.a.Rename(s.ctx, "x/shot/d", "x/shot/e", 0), s.a.Mkdir(s.ctx, "x/shot/d", 0o755), s.a.Rename(s.ctx, "x/shot/e/back", "x/shot/d/back", 0))
		const want = "[{added shot/d  true <nil>} {renamed shot/d/back shot/d/back false <nil>} {renamed shot/e shot/d true <nil>}]"
		for _, name := range []string{"", "shot"} {
			changes, err := s.boss.Diff(s.ctx, client.Place{Dir: s.dir("x").Dir, Name: name}, first.Sequence, 0, client.DiffOptions{})
			if got := fmt.Sprint(changes); err != nil || got != want {
				t.Errorf("the diff of %q is %s, %v", name, got, err)
			}
		}
	})
}

func TestDiffOfADirectoryThatWasReplacedInARenamedOne(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/shot/a/d/f", "one", "x/shot/a/d/kept", "two")
		first := s.snapshot("x", "first")
		s.must(s.a.Rename(s.ctx, "x/shot/a", "x/shot/b", 0), s.a.Rename(s.ctx, "x/shot/b/d", "y/d", 0))
		s.write("x/shot/b/d/f", "three")
		s.must(s.a.Rename(s.ctx, "y/d/kept", "x/shot/b/d/kept", 0))
		const want = "[{renamed shot/b shot/a true <nil>} {changed shot/b/d/f  false <nil>}]"
		for _, name := range []string{"", "shot"} {
			changes, err := s.boss.Diff(s.ctx, client.Place{Dir: s.dir("x").Dir, Name: name}, first.Sequence, 0, client.DiffOptions{})
			if got := fmt.Sprint(changes); err != nil || got != want {
				t.Errorf("the diff of %q is %s, %v", name, got, err)
			}
		}
	})
}

// Its files have no lines, since they went with it. So it must not pass for the new one.
func TestDiffOfADirectoryThatWasMovedIntoAHiddenOne(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/d/frame", "one")
		s.must(s.a.Mkdir(s.ctx, "x/private", 0o700))
		first := s.snapshot("x", "first")
		s.must(s.a.Rename(s.ctx, "x/d", "x/private/secret", 0), s.a.Mkdir(s.ctx, "x/d", 0o755))
		public := client.DiffOptions{MayList: func(dir client.Attr) bool { return dir.Mode&0o004 != 0 }}
		changes, err := s.boss.Diff(s.ctx, s.dir("x"), first.Sequence, 0, public)
		if got := fmt.Sprint(changes); err != nil || got != "[{removed d  true <nil>} {added d  true <nil>}]" {
			t.Fatalf("the diff is %s, %v", got, err)
		}
	})
}

func TestCheckDiffFollowsALinkToThePathOfAnother(t *testing.T) {
	const top, old, renamed, file = 1, 2, 3, 4
	dir := func(entries map[string]id) *node { return &node{mode: syscall.S_IFDIR, entries: entries} }
	was := tree{top: dir(map[string]id{"a": old, "b": renamed}), old: dir(map[string]id{"f": file}), renamed: dir(map[string]id{"f": file}), file: {}}
	now := tree{top: dir(map[string]id{"a": renamed}), renamed: was[renamed], file: was[file]}
	changes := []client.Change{{Kind: client.Renamed, Path: "a", From: "b"}, {Kind: client.Removed, Path: "a"}, {Kind: client.Removed, Path: "a/f"}}
	if err := checkDiff(changes, was, now, top); err != nil {
		t.Errorf("a true diff is refused: %v", err)
	}
	if checkDiff(changes[:2], was, now, top) == nil {
		t.Error("a diff that lacks the removal of one link is accepted")
	}
}

// The cost is counted in calls to the shards, of which none may be a listing.
func TestDiffAndRollbackCostWhatChanged(t *testing.T) {
	supervise(t, func(s supervised) {
		var cost []int64
		for _, files := range []int{10, 1500} {
			dir := fmt.Sprint("x/", files)
			s.must(s.a.Mkdir(s.ctx, dir, 0o755))
			s.each(files, func(ctx context.Context, i int) error { return s.a.Symlink(ctx, "old", fmt.Sprint(dir, "/", i)) })
			s.write(dir+"/changed", "one")
			first := s.snapshot(dir, "first")
			s.write(dir+"/changed", "two", dir+"/added", "")
			s.must(s.a.Unlink(s.ctx, dir+"/0"), s.a.Rename(s.ctx, dir+"/1", dir+"/one", 0))
			var calls atomic.Int64
			s.Net.SetHook(func(call simnet.Call) simnet.Fate {
				if method := call.Request.Method; method == wire.List.ID {
					t.Errorf("%s listed a directory", call.From)
				} else if method >= wire.Lookup.ID && method != wire.Attend.ID && method < wire.Follow.ID || method == wire.Edits.ID {
					calls.Add(1)
				}
				return simnet.Fate{}
			})
			s.rollBack(dir, first)
			s.Net.SetHook(nil)
			cost = append(cost, calls.Load())
		}
		if cost[1] > 2*cost[0] {
			t.Fatalf("the rollbacks took %v calls", cost)
		}
	})
}

func TestDiffOfManyPages(t *testing.T) {
	const files = 9000
	supervise(t, func(s supervised) {
		name := func(i int) string { return fmt.Sprint("x/", i) }
		s.each(files, func(ctx context.Context, i int) error { return s.a.Symlink(ctx, "old", name(i)) })
		first := s.snapshot("x", "first")
		for half := range 2 { // So that two snapshots inherit the old versions, in turns.
			s.each(files/2, func(ctx context.Context, i int) error {
				if i < 300 {
					return errors.Join(s.a.Unlink(ctx, name(2*i+half)), s.a.Symlink(ctx, "new", name(files+2*i+half)))
				}
				return s.a.SetAttr(ctx, name(2*i+half), client.AttrChange{GID: new(uint32(7))})
			})
			s.snapshot("x", fmt.Sprint(half))
		}
		changes, err := s.boss.Diff(s.ctx, s.dir("x"), first.Sequence, 0, client.DiffOptions{})
		counts := map[client.ChangeKind]int{}
		for _, change := range changes {
			counts[change.Kind]++
		}
		if got := fmt.Sprint(counts); err != nil || got != "map[added:600 changed:8400 removed:600]" {
			t.Fatalf("the diff has %s, %v", got, err)
		}
	})
}

// each makes many calls at a time, so that they share commits.
func (s supervised) each(count int, do func(context.Context, int) error) {
	calls, ctx := errgroup.WithContext(s.ctx)
	calls.SetLimit(100)
	for i := range count {
		calls.Go(func() error { return do(ctx, i) })
	}
	s.must(calls.Wait())
}
