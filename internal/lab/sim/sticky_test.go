package sim

import (
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
)

// The client is asked as by a mount whose kernel found the name free, or its user's own.
func TestShardsKeepAStrangerFromNamesInAStickyDirectory(t *testing.T) {
	supervise(t, func(s supervised) {
		const mallory = 1001
		s.write("x/theirs", "saved", "x/mine", "", "y/mine", "", "y/far", "saved", "y/open", "")
		s.move("y/far", "x/far") // Its inode is on another shard.
		s.must(s.a.Mkdir(s.ctx, "x/dir", 0o777), s.a.SetAttr(s.ctx, "x", client.AttrChange{Mode: new(uint32(0o1777))}))
		for _, name := range []string{"x/mine", "y/mine"} {
			s.must(s.a.SetAttr(s.ctx, name, client.AttrChange{UID: new(uint32(mallory))}))
		}
		ctx := client.ObeySticky(s.ctx, mallory, s.dir("x/mine").Dir.Ino)
		for _, theirs := range []string{"x/theirs", "x/far"} {
			for _, mine := range []string{"x/mine", "y/mine"} {
				s.wantErrno(s.b.Rename(ctx, mine, theirs, 0), syscall.EPERM)
				s.wantErrno(s.b.Rename(ctx, mine, theirs, client.Exchange), syscall.EPERM)
				s.wantErrno(s.b.Rename(ctx, theirs, mine, 0), syscall.EPERM)
			}
			s.wantErrno(s.b.Unlink(ctx, theirs), syscall.EPERM)
			s.wantFile(theirs, "saved")
		}
		s.wantErrno(s.b.Rmdir(ctx, "x/dir"), syscall.EPERM)

		ctx = client.ObeySticky(s.ctx, mallory, s.dir("x/theirs").Dir.Ino)
		s.must(s.b.Rename(ctx, "y/mine", "x/mine", 0), s.b.Unlink(ctx, "x/mine"), s.b.Unlink(ctx, "y/open"), s.b.Unlink(ctx, "x/theirs"))
		s.must(s.a.SetAttr(s.ctx, "x", client.AttrChange{UID: new(uint32(mallory))}), s.b.Unlink(ctx, "x/far"))
	})
}
