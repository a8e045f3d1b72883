package sim

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (s supervised) mapFile(c *client.Client, p string) *client.File {
	s.t.Helper()
	file, err := c.FS().Open(s.ctx, p, os.O_RDWR, 0)
	s.must(err)
	s.must(file.BeginMapping(s.ctx))
	return file
}

func (s supervised) writeBack(file *client.File, offset int64, text string) error {
	_, err := file.Write(s.ctx, client.Write{Data: []byte(text), Offset: offset, WriteBack: true, Within: true})
	return err
}

func (s supervised) wantBeingWritten(p string, want bool) {
	s.t.Helper()
	time.Sleep(3 * wire.LongPoll) // Polls take away the marks that their client does not stand by.
	if attr, err := s.boss.FS().Stat(s.ctx, p); err != nil || attr.Writing != want {
		s.t.Fatalf("%s is being written: %v (%v)", p, attr.Writing, err)
	}
}

// Each mapper's write-back needs the lease that the other has.
func TestAFlushGetsTheMappedWritesOfEveryClient(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "..", "x/g", "..")
		for own, other := range map[string]string{"f": "g", "g": "f"} {
			c := s.Connect("mapper-" + own)
			written, mapped := s.mapFile(c, "x/"+own), s.mapFile(c, "x/"+other)
			s.must(s.writeBack(written, 0, own))
			c.OnFlush(func(context.Context) { _ = s.writeBack(mapped, 1, own) })
		}
		_, err := s.boss.CreateSnapshot(s.ctx, s.dir("x").Dir, "flushed", client.SnapshotOptions{Flush: client.RollbackFlush})
		s.must(err)
		s.wantFile("x/.snap/flushed/f", "fg")
		s.wantFile("x/.snap/flushed/g", "gf")
	})
}

// The kernel may write the page back through a handle that was opened after the rollback.
func TestAMappedWriteThatMissesARollbackIsRefused(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		before, mapper := s.snapshot("x", "before"), s.Connect("mapper")
		file := s.mapFile(mapper, "x/f")
		s.Net.Pause("mapper")
		s.rollBack("x", before)
		s.Net.Resume("mapper")
		s.wantErrno(s.writeBack(file, 0, "new"), syscall.ESTALE)
		s.wantErrno(file.Sync(s.ctx), syscall.ESTALE)
		s.wantFile("x/f", "old")
		if s.mapFile(mapper, "x/f").Node() == file.Node() {
			s.t.Error("a new mapping shares its pages with the one from before the rollback")
		}
	})
}

func TestAMappingThatBeginsDuringARollbackWaitsForIt(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/kept", "old", "x/replaced", "old")
		before, x := s.snapshot("x", "before"), s.dir("x")
		s.write("x/replaced", "bad")
		var all sync.WaitGroup
		held, release := s.holdEdits(func(*pb.Edit) bool { return true })
		for p, want := range map[string]syscall.Errno{"x/kept": 0, "x/replaced": syscall.ESTALE} {
			file, err := s.a.Open(s.ctx, p, os.O_RDWR, 0)
			s.must(err)
			all.Go(func() {
				<-held
				if mapping, writing := file.BeginMapping(s.ctx), s.writeBack(file, 0, "new"); mapping != nil || client.Errno(writing) != want {
					s.t.Errorf("mapping %s gives %v, and its write-back %v", p, mapping, writing)
				}
			})
		}
		all.Go(func() { <-held; time.Sleep(time.Second); release() })
		_, err := s.boss.Rollback(s.ctx, x, before, client.RestoreOptions{})
		all.Wait()
		s.must(err)
		s.wantFile("x/replaced", "old")
	})
}

func TestMappingTakesOneCallAndWaitsForNoWriter(t *testing.T) {
	supervise(t, func(s supervised) {
		s.rival()
		s.write("x/f", "old")
		s.dirty("x/f", []byte("new"))
		s.Net.Pause("rival")
		defer s.Net.Resume("rival")
		var calls atomic.Int32
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Acquire.ID {
				calls.Add(1)
			}
			return simnet.Fate{}
		})
		file, err := s.b.Open(s.ctx, "x/f", os.O_RDWR, 0)
		s.must(err)
		forOpen, began := calls.Load(), time.Now()
		s.must(file.BeginMapping(s.ctx), file.BeginMapping(s.ctx))
		if forOpen != 0 || calls.Load() != 1 || time.Since(began) > time.Second {
			s.t.Errorf("the open took %d calls, and with the mapping %d and %v", forOpen, calls.Load(), time.Since(began))
		}
	})
}

// A remount could otherwise find no moment at which no lease is held or on its way.
func TestAFillThatNeedsANewLeaseGivesWay(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		mapper, hold := s.Connect("mapper"), make(chan struct{})
		mapper.OnReclaim(func(context.Context, client.Node) {})
		file := s.mapFile(mapper, "x/f")
		close(hold)
		if err := file.BeginFill(s.ctx, hold); !errors.Is(err, client.ErrGaveWay) {
			s.t.Fatalf("without the lease it gives %v", err)
		}
		s.must(file.BeginFill(s.ctx, nil), file.BeginFill(s.ctx, hold))
	})
}

func TestAMappersMarkLastsExactlyAsLongAsItsFileIsOpen(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		mapper := s.Connect("mapper")
		repeatClose := s.record(wire.Finished.ID)
		s.must(s.mapFile(mapper, "x/f").Close(s.ctx))
		s.wantBeingWritten("x/f", false)
		repeatMark := s.record(wire.Acquire.ID)
		file := s.mapFile(mapper, "x/f")
		repeatClose()
		s.wantBeingWritten("x/f", true)
		s.must(file.Close(s.ctx))
		s.wantBeingWritten("x/f", false)
		repeatMark()
		s.wantBeingWritten("x/f", false)
	})
}

func TestAnUnconfirmedWriteThatMissesARollbackIsRefused(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first := s.snapshot("x", "first")
		s.rival()
		file := s.dirty("x/f", []byte("late"))
		s.Net.Isolate("rival")
		undo := s.rollBack("x", first)
		s.Net.Heal()
		s.wantErrno(file.Sync(s.ctx), syscall.ESTALE)
		kept := make([]byte, len("oldlate"))
		if _, err := file.ReadAt(s.ctx, kept, 0); string(kept) != "oldlate" {
			s.t.Errorf("the writer reads %q (%v)", kept, err)
		}
		s.wantErrno(file.Close(s.ctx), syscall.ESTALE)
		s.wantFile("x/f", "old")
		s.wantFile("x/.snap/"+undo.Name+"/f", "old")
	})
}

// The lock's next holder would otherwise wait for the lease, and all of its changes with it.
func TestAnUnlockGivesUpTheLeaseOfAFileThatClientsTakeTurnsAt(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/counter", "0")
		first, second := s.mapFile(s.Connect("first"), "x/counter"), s.mapFile(s.Connect("second"), "x/counter")
		s.must(s.writeBack(second, 0, "1"))
		s.must(first.SetLock(s.ctx, client.Lock{Kind: client.Exclusive, End: 1, Owner: 1}))
		_, err := first.Stat(s.ctx, client.Recent) // As a mount does after a lock.
		s.must(err, s.writeBack(first, 0, "2"))
		s.must(first.SetLock(s.ctx, client.Lock{Kind: client.Unlocked, End: 1, Owner: 1}))
		s.Net.Isolate("first")
		defer s.Net.Heal()
		began := time.Now()
		if s.must(s.writeBack(second, 0, "3")); time.Since(began) > time.Second {
			s.t.Errorf("the write-back took %v", time.Since(began))
		}
	})
}

// fencedMapper returns a client that has just heard of its fence. If it is to be stuck, it has lost a lock, which unstick ends.
func (s supervised) fencedMapper(stuck bool) (c *client.Client, unstick func()) {
	c = s.Connect("mapper")
	lock, err := c.FS().Open(s.ctx, "lock", os.O_CREATE, 0o644)
	if s.must(err); stuck {
		s.must(lock.SetLock(s.ctx, client.Lock{Kind: client.Exclusive}))
	}
	_, err = wire.EndSession.Ask(s.ctx, s.Router, realm.Timeline, &pb.EndSessionRequest{Session: c.Session(), Reason: "a test"})
	for s.must(err); c.Counters().SessionsLost == 0; {
		time.Sleep(10 * time.Millisecond)
	}
	return c, func() { _ = lock.Close(s.ctx) } // It reports the loss.
}

func TestAMappingThatBeginsJustAfterAFenceWaitsForTheNextSession(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		var blocked atomic.Int32
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.OpenSession.ID && blocked.Load() > 0}
		})
		time.AfterFunc(500*time.Millisecond, func() { blocked.Add(1) })
		mapper, _ := s.fencedMapper(false)
		time.AfterFunc(time.Second, func() { blocked.Add(-1) })
		s.mapFile(mapper, "x/f")
		if attr, err := s.a.Stat(s.ctx, "x/f"); !attr.Writing {
			s.t.Errorf("the shard does not know of the mapping yet (%v)", err)
		}
	})
}

// The rollback leaves the file as it is, since that has not changed and its shard knows of no writer.
func TestAMappingOfAStuckClientWritesIntoNoRollback(t *testing.T) {
	for name, during := range map[string]bool{"during": true, "after": false} {
		t.Run(name, func(t *testing.T) {
			supervise(t, func(s supervised) {
				s.write("x/f", "old")
				before := s.snapshot("x", "before")
				s.write("x/other", "bad")
				mapper, unstick := s.fencedMapper(true)
				file := s.mapFile(mapper, "x/f")
				if _, err := file.ReadAt(s.ctx, make([]byte, 3), 0); err != nil {
					s.t.Errorf("a stuck client cannot read: %v", err)
				}
				held, release := s.holdEdits(func(*pb.Edit) bool { return true })
				release = sync.OnceFunc(release)
				var rolling sync.WaitGroup
				rolling.Go(func() { s.rollBack("x", before) })
				if <-held; !during {
					release()
					rolling.Wait()
				}
				unstick()
				err := s.writeBack(file, 0, "new")
				release()
				rolling.Wait()
				s.wantErrno(err, syscall.EIO)
				s.wantErrno(file.Sync(s.ctx), syscall.EIO)
				s.wantErrno(file.Close(s.ctx), syscall.EIO)
				s.wantFile("x/f", "old")

				file = s.mapFile(mapper, "x/f")
				s.must(s.writeBack(file, 0, "new"), file.Close(s.ctx))
				s.wantFile("x/f", "new")
			})
		})
	}
}
