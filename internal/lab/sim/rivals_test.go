package sim

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These tests have a rival: a client that writes in a tree while it is rolled back.

// rival makes client a the rival, and returns it.
func (s supervised) rival() *client.Client {
	rival := s.Connect("rival")
	s.a = rival.FS()
	return rival
}

func (s supervised) append(file *client.File, text string) {
	s.t.Helper()
	_, err := file.Append(s.ctx, []byte(text))
	s.must(err)
}

func (s supervised) wantNoLoss(rival *client.Client) {
	s.t.Helper()
	if counters := rival.Counters(); counters.SessionsLost > 0 || counters.Stuck {
		s.t.Fatalf("the rival has lost its session: %+v", counters)
	}
}

// The rival's writes alternate between the files, so one atomic step has them all.
func TestRollbackHarmsNoWriterOutsideItsTree(t *testing.T) {
	for name, c := range map[string]struct {
		first, second string
		crosses       bool
	}{
		"on one shard":              {"x/shot/f", "x/other/f", false},
		"led by the tree's shard":   {"x/shot/f", "y/f", true},
		"led by some other's shard": {"y/f", "x/shot/f", true},
	} {
		t.Run(name, func(t *testing.T) {
			supervise(t, func(s supervised) { s.rollBackUnder(c.first, c.second, c.crosses) })
		})
	}
}

func (s supervised) rollBackUnder(first, second string, crosses bool) {
	const inside = "x/shot/f"
	rival := s.rival()
	// An inode stays on the shard of the directory in which it was made.
	s.write("x/1", "old", "x/2", "old", "y/f", "old", "y/lock", "", "x/shot/empty", "", "x/other/empty", "")
	s.must(s.a.Rename(s.ctx, "x/1", inside, 0), s.a.Rename(s.ctx, "x/2", "x/other/f", 0))
	before := s.snapshot("/", "before")
	lock := client.Lock{Kind: client.Exclusive, Flock: true, Owner: 1}
	locked, err := s.a.Open(s.ctx, "y/lock", os.O_RDWR, 0)
	s.must(err, locked.SetLock(s.ctx, lock))
	files := map[string]*client.File{first: s.dirty(first, nil), second: s.dirty(second, nil)}
	if differ := realm.Ino(files[first].Node().Ino).Shard() != realm.Ino(files[second].Node().Ino).Shard(); differ != crosses {
		s.t.Fatalf("the files are on different shards: %v", differ)
	}
	time.Sleep(time.Second) // The snapshot's context makes the rival flush, so let that pass.
	for _, text := range []string{"1", "2"} {
		s.append(files[first], text)
		s.append(files[second], text)
	}

	s.Net.Pause("rival")
	_, err = s.boss.Rollback(s.ctx, s.dir("x/shot"), before, client.RestoreOptions{UndoName: "undo"})
	s.must(err)
	time.Sleep(20 * time.Second) // Long enough for a file without a name to be removed.
	s.Net.Resume("rival")
	s.write("y/done", "")
	s.snapshot("/", "after")

	s.wantErrno(files[inside].Sync(s.ctx), syscall.ESTALE)
	s.wantErrno(files[inside].Close(s.ctx), syscall.ESTALE)
	delete(files, inside)
	s.wantFile(".snap/after/"+inside, "old")
	for outside, file := range files {
		s.wantFile(".snap/undo/"+outside, "old")
		s.wantFile(".snap/after/"+outside, "old12")
		s.append(file, "3")
		s.must(file.Close(s.ctx))
	}
	contender, err := s.b.Open(s.ctx, "y/lock", os.O_RDWR, 0)
	s.must(err)
	s.wantErrno(contender.SetLock(s.ctx, lock), syscall.EAGAIN)
	s.wantNoLoss(rival)
	s.must(locked.Close(s.ctx), contender.Close(s.ctx), Await(s.ctx, s.Tidy))
}

// A snapshot above the tree may be taken while the rollback builds its copies.
func TestP2HoldsForWritesThatAreCommittedDuringARollback(t *testing.T) {
	supervise(t, func(s supervised) {
		rival := s.rival()
		s.write("x/f", "old", "x/g", "old")
		before, x := s.snapshot("x", "before"), s.dir("x")
		s.write("x/g", "new")
		file := s.dirty("x/f", []byte(" late"))
		s.Net.Pause("rival")
		held, release := s.holdEdits(func(edit *pb.Edit) bool { return edit.GetCopy() != nil })
		done := make(chan error)
		go func() { _, err := s.boss.Rollback(s.ctx, x, before, client.RestoreOptions{}); done <- err }()
		<-held
		s.Net.Resume("rival")
		s.write("y/done", "")
		s.must(s.b.Mkdir(s.ctx, ".snap/during", 0o755))
		s.wantFile(".snap/during/y/done", "")
		s.wantFile(".snap/during/x/f", "old late")
		s.wantErrno(file.Close(s.ctx), syscall.ESTALE) // The undo snapshot lacks the write.
		release()
		s.must(<-done)
		s.wantFile("x/f", "old")
		s.wantNoLoss(rival)
		s.must(Await(s.ctx, s.Tidy))
	})
}

func TestALateWriteReachesAHardLinkOutsideTheRolledBackTree(t *testing.T) {
	for _, name := range []string{"", "f"} {
		supervise(t, func(s supervised) {
			rival := s.rival()
			s.write("x/f", "old")
			s.must(s.a.Link(s.ctx, "x/f", "y/link"))
			before := s.snapshot("x", "before")
			file := s.dirty("x/f", []byte(" late"))
			s.Net.Pause("rival")
			_, err := s.boss.Rollback(s.ctx, client.Place{Dir: s.dir("x").Dir, Name: name}, before, client.RestoreOptions{})
			s.must(err)
			s.Net.Resume("rival")

			fresh := s.dirty("y/link", []byte(" and later"))
			s.must(fresh.Close(s.ctx))
			s.wantErrno(file.Close(s.ctx), syscall.ESTALE)
			s.wantFile("x/f", "old")
			s.wantFile("y/link", "old late and later")
			s.wantNoLoss(rival)
			s.must(Await(s.ctx, s.Tidy))
		})
	}
}

func TestRollbackAsksWritersToFlushAndWaitsOnlyAMoment(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/reachable", "old", "x/paused", "old")
		before, x := s.snapshot("x", "before"), s.dir("x")
		reachable := s.dirty("x/reachable", []byte(" flushed"))
		s.rival()
		paused := s.dirty("x/paused", []byte(" late"))
		s.Net.Pause("rival")
		start := time.Now()
		undo, err := s.boss.Rollback(s.ctx, x, before, client.RestoreOptions{Flush: client.RollbackFlush})
		s.must(err)
		if took := time.Since(start); took > client.RollbackFlush+100*time.Millisecond {
			t.Fatalf("the rollback took %v", took)
		}
		s.Net.Resume("rival")
		s.must(reachable.Close(s.ctx))
		s.wantErrno(paused.Close(s.ctx), syscall.ESTALE)
		s.wantFile("x/.snap/"+undo.Name+"/reachable", "old flushed")
		s.wantFile("x/.snap/"+undo.Name+"/paused", "old")
		s.wantFile("x/reachable", "old")
		s.wantFile("x/paused", "old")
	})
}

// The kernel writes a mapping back through any handle, and another may confirm it.
func TestNoHandleConfirmsStoresThatARollbackOvertook(t *testing.T) {
	supervise(t, func(s supervised) {
		s.rival()
		s.write("x/f", "old")
		before := s.snapshot("x", "before")
		mapper, carrier := s.dirty("x/f", nil), s.dirty("x/f", nil)
		time.Sleep(time.Second)
		_, err := carrier.Write(s.ctx, client.Write{Data: []byte("new"), WriteBack: true})
		s.must(err)
		s.Net.Pause("rival")
		s.rollBack("x", before)
		s.Net.Resume("rival")
		s.wantErrno(mapper.Sync(s.ctx), syscall.ESTALE)
	})
}

// If the repeat were refused, the rival would keep a lease that it does not know of.
func TestALeaseThatIsVoidedBeforeItsGrantArrivesIsGivenUp(t *testing.T) {
	supervise(t, func(s supervised) {
		rival := s.rival()
		s.write("x/f", "old")
		s.must(s.a.Link(s.ctx, "x/f", "y/link"))
		before := s.snapshot("x", "before")
		file, err := s.a.Open(s.ctx, "x/f", os.O_WRONLY, 0)
		s.must(err)
		time.Sleep(time.Second)
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropReply: call.Request.Method == wire.Acquire.ID}
		})
		written := make(chan error, 1)
		go func() { _, err := file.Append(s.ctx, []byte("late")); written <- err }()
		time.Sleep(100 * time.Millisecond)
		s.rollBack("x", before)
		s.Net.SetHook(nil)
		s.wantErrno(<-written, syscall.ESTALE)
		s.must(file.Close(s.ctx))
		time.Sleep(10 * time.Second)
		s.must(s.b.WriteFile(s.ctx, "y/link", []byte("taken over")))
		time.Sleep(2 * time.Second)
		s.wantNoLoss(rival)
	})
}

// The rollbacks begin at every moment of the rival's commits, which span two shards.
func TestRollbacksRaceABusyWriter(t *testing.T) {
	supervise(t, func(s supervised) {
		rival := s.rival()
		s.write("x/f", "", "y/f", "")
		before, x := s.snapshot("/", "before"), s.dir("x")
		for round := range 24 {
			s.write("y/f", "")
			inside, outside := s.dirty("x/f", nil), s.dirty("y/f", nil)
			rolledBack := make(chan error)
			time.AfterFunc(10*time.Millisecond+time.Duration(round)*250*time.Microsecond, func() {
				_, err := s.boss.Rollback(s.ctx, x, before, client.RestoreOptions{UndoName: "undo"})
				rolledBack <- err
			})
			written, confirmed := s.writeUntilRefused(inside, outside)
			s.must(<-rolledBack, outside.Close(s.ctx))
			_ = inside.Close(s.ctx) // It fails only if a write was overtaken.

			s.wantFile("x/f", "")
			s.wantFile("y/f", strings.Repeat(".", written))
			first, err := s.b.ReadFile(s.ctx, ".snap/undo/x/f")
			s.must(err)
			second, err := s.b.ReadFile(s.ctx, ".snap/undo/y/f")
			s.must(err, s.b.Rmdir(s.ctx, ".snap/undo"))
			if ahead := len(first) - len(second); len(first) < confirmed || ahead < 0 || ahead > 1 {
				t.Fatalf("round %d: %d writes were confirmed, and the undo snapshot has %d and %d", round, confirmed, len(first), len(second))
			}
		}
		s.wantNoLoss(rival)
		s.must(Await(s.ctx, s.Tidy))
	})
}

// writeUntilRefused appends a byte to each file in turn, until the first is rolled back.
func (s supervised) writeUntilRefused(inside, outside *client.File) (written, confirmed int) {
	for {
		_, err := inside.Append(s.ctx, []byte("."))
		if err == nil {
			s.append(outside, ".")
			written++
		}
		if err == nil && written%2 == 0 {
			err = inside.Sync(s.ctx)
		}
		if errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.EBUSY) {
			return written, confirmed
		}
		s.must(err)
		confirmed = written - written%2
	}
}
