package wire

import (
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Unexpected is the outcome of a step that has not found what its pb.Expected describes. It has had no effect.
const Unexpected = syscall.EREMCHG

// IsExpectedInode reports whether a name may lead to an inode, or for 0 to nothing. A nil expectation accepts any.
func IsExpectedInode(expected *pb.Expected, ino uint64) bool {
	return expected == nil || expected.Ino == ino && !expected.AnyFile || expected.AnyFile && !realm.Ino(ino).IsDir()
}

// IsAsExpected reports whether an inode has the expected tag, ctime and contents. A nil expectation accepts any.
func IsAsExpected(expected *pb.Expected, inode *pb.Inode) bool {
	if TagsDiffer(expected.GetTag(), inode.Tag) || expected.GetCtime() != 0 && expected.Ctime != inode.Ctime {
		return false
	}
	contents := expected.GetContents()
	// Even a holder that has only read so far may write without asking the shard.
	return contents == nil || inode.Writer == 0 && len(inode.OpenIn) == 0 &&
		inode.Generation == contents.Generation && inode.Size == contents.Size && inode.Mtime == contents.Mtime
}
