package sim

import (
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
)

func TestAChangeToOneSnapshotSparesTheNextOfItsName(t *testing.T) {
	supervise(t, func(s supervised) {
		x, monday := s.dir("x").Dir, client.OnlySnapshot(s.ctx, s.snapshot("x", "dailies").Sequence)
		s.must(s.a.Rmdir(s.ctx, "x/.snap/dailies"))
		tuesday := client.OnlySnapshot(s.ctx, s.snapshot("x", "dailies").Sequence)
		s.wantErrno(s.boss.DeleteSnapshot(monday, x, "dailies"), syscall.ENOENT)
		_, err := s.boss.Hold(monday, x, "dailies", 1)
		s.wantErrno(err, syscall.ENOENT)
		_, err = s.boss.Hold(tuesday, x, "dailies", 1)
		s.must(err)
		_, err = s.boss.Release(monday, x, "dailies")
		s.wantErrno(err, syscall.ENOENT)
		s.wantErrno(s.boss.DeleteSnapshot(tuesday, x, "dailies"), syscall.EPERM)
	})
}
