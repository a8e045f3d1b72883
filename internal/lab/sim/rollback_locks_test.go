package sim

import (
	"os"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
)

func TestALockFollowsItsFileThroughRollbacks(t *testing.T) {
	supervise(t, func(s supervised) {
		lock, unlock := client.Lock{Kind: client.Exclusive, End: 9, Owner: 1}, client.Lock{End: 9, Owner: 1}
		first, second := s.Connect("first"), s.Connect("second")
		open := func(c *client.Client, path string) *client.File {
			file, err := c.FS().Open(s.ctx, path, os.O_RDONLY, 0)
			s.must(err)
			return file
		}
		s.write("x/lock", "old", "x/moved", "old")
		good := s.snapshot("x", "good")
		s.write("x/lock", "pid", "y/other", "")
		held := open(first, "x/lock")
		s.must(held.SetLock(s.ctx, lock), open(first, "x/moved").SetLock(s.ctx, lock), s.a.Rename(s.ctx, "x/moved", "y/moved", 0))
		for range 2 {
			s.rollBack("x", good)
			s.wantErrno(open(second, "x/lock").SetLock(s.ctx, lock), syscall.EAGAIN)
		}
		s.must(open(second, "x/moved").SetLock(s.ctx, lock)) // The locked file lives on elsewhere.

		again := open(first, "x/lock")
		s.must(again.SetLock(s.ctx, lock), held.Close(s.ctx))
		s.wantErrno(open(second, "x/lock").SetLock(s.ctx, lock), syscall.EAGAIN)
		s.must(again.SetLock(s.ctx, unlock), open(second, "x/lock").SetLock(s.ctx, lock))
	})
}

func TestARollbackKeepsTheLockOfAFileThatWasMadeAgain(t *testing.T) {
	supervise(t, func(s supervised) {
		lock := func(name string) error {
			file, err := s.Connect(name).FS().Open(s.ctx, "x/work/lock", os.O_RDONLY, 0)
			s.must(err)
			return file.SetLock(s.ctx, client.Lock{Kind: client.Exclusive, End: 9, Owner: 1})
		}
		s.write("x/work/lock", "old")
		good := s.snapshot("x", "good")
		s.write("x/work/new", "pid")
		s.must(s.a.Rename(s.ctx, "x/work/new", "x/work/lock", 0), lock("first"))
		for _, rival := range []string{"second", "third"} {
			s.rollBack("x", good)
			s.wantErrno(lock(rival), syscall.EAGAIN)
		}
	})
}

func TestTwoFilesThatRollbacksMadeOfOneShareNoLock(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/db", "old", "y/other", "")
		good := s.snapshot("x", "good")
		s.write("x/db", "new")
		s.rollBack("x", good)
		s.must(s.a.Rename(s.ctx, "x/db", "y/db", 0))
		s.rollBack("x", good)
		for _, dir := range []string{"x", "y"} {
			file, err := s.Connect(dir).FS().Open(s.ctx, dir+"/db", os.O_RDONLY, 0)
			s.must(err)
			s.must(file.SetLock(s.ctx, client.Lock{Kind: client.Exclusive, End: 9, Owner: 1}))
		}
	})
}
