// Package realm is the pure logic of snapshots: the numbers that name things,
// the table of live snapshots, and the question of which snapshot holds what.
// It does no I/O and keeps nothing across a crash.
package realm

import (
	"bytes"
	"syscall"
)

// Position counts the entries of the timeline, from 1. A snapshot's sequence is
// the position of the entry that made it.
type Position uint64

// Live stands in for a snapshot's sequence to mean the present tree.
const Live Position = 0

// Session names one run of a client's log. It is the position of the entry that
// opened it, so a shard can tell one that has ended from one that it has yet to
// hear of.
type Session uint64

// Shard numbers the metadata shards from 1. It is also their Raft group.
type Shard uint32

// Timeline is the Raft group of the timeline.
const Timeline Shard = 0

// Ino is an inode number. It is never used twice, and tells where the inode
// lives:
//
//	| 0 | serial (52 bits) | is a directory (1) | shard (10) |
//
// A file's serial comes from its shard. A directory's is the position of the
// entry that made it.
type Ino uint64

const (
	shardBits = 10
	dirBit    = 1 << shardBits

	// MaxShards is the most shards that inode numbers can tell apart.
	MaxShards = 1<<shardBits - 1
	// Root is the top directory.
	Root Ino = dirBit | 1
)

// FileIno returns the number of anything but a directory.
func FileIno(shard Shard, serial uint64) Ino { return Ino(serial<<(shardBits+1)) | Ino(shard) }

// DirIno returns the number of the directory that is made at a position.
func DirIno(shard Shard, made Position) Ino { return FileIno(shard, uint64(made)) | dirBit }

// Shard returns where the inode lives, and a directory's entries with it.
func (i Ino) Shard() Shard { return Shard(i & MaxShards) }

// IsDir reports whether the inode is a directory.
func (i Ino) IsDir() bool { return i&dirBit != 0 }

// Digest is the part of a version's name that stands for its contents. If the writer was
// trusted, it is what that drew at random.
type Digest struct{ High, Low uint64 }

const (
	// ObjectSize is the length of the slices into which files are cut.
	ObjectSize = 1 << 20
	// MaxFileSize keeps offsets far from overflow.
	MaxFileSize = 1 << 50
	// MaxName is the longest name in a directory.
	MaxName = 255
	// MaxDepth is how far below the root a directory may be. Every change looks at
	// the directories above it, so this bounds its cost. No path that Linux accepts is deeper.
	MaxDepth = 2048
	// MaxLinks bounds an inode's list of parents.
	MaxLinks = 32000
	// MaxSnapshotName leaves room for the form _NAME_INODE.
	MaxSnapshotName = MaxName - len("__") - len("9223372036854775807")
	// MaxTarget is the longest symbolic link that Linux follows.
	MaxTarget = 4095
	// MaxXattrName and MaxXattrValue are Linux's limits on an extended attribute.
	MaxXattrName  = 255
	MaxXattrValue = 64 << 10
	// MaxXattrNames is for all of a file's names, each with one more byte. Linux lists 64 KiB, and the ACLs must fit too.
	MaxXattrNames = 64<<10 - 64
	// NoOwner is the uid or gid -1. Linux locks even root out of an inode that has it.
	NoOwner = 1<<32 - 1
	// SnapDir is the hidden directory through which snapshots are reached.
	SnapDir = ".snap"
	// CopyMarker is an empty file that says of its directory that a copy into it, or below it, has begun and has not ended.
	CopyMarker = ".realmfs-sync-unfinished"
	// OwnerXattr is an unlisted attribute of every file on a mount. It has what a user namespace may hide:
	// the owner, the group, and digests of the ACL and the default ACL, with colons between them.
	OwnerXattr = "system.realmfs.owner"
)

// CheckName returns why a directory cannot have such an entry, or 0.
func CheckName(name []byte) syscall.Errno {
	switch s := string(name); {
	case len(s) > MaxName:
		return syscall.ENAMETOOLONG
	case s == SnapDir:
		return syscall.EEXIST
	case s == "" || s == "." || s == ".." || bytes.ContainsAny(name, "/\x00"):
		return syscall.EINVAL
	}
	return 0
}

// CheckSnapshotName returns why a snapshot cannot be called so, or 0.
func CheckSnapshotName(name []byte) syscall.Errno {
	switch {
	case len(name) > MaxSnapshotName:
		return syscall.ENAMETOOLONG
	case CheckName(name) != 0 || name[0] == '_':
		return syscall.EINVAL
	}
	return 0
}

// These extended attributes of a directory hold the rules for the frames in all below it. See package frames.
const (
	FrameRangeXattr  = "user.realmfs.frames"
	FrameIgnoreXattr = "user.realmfs.frames.ignore"
)
