package shard

import (
	"syscall"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// countRewrite records in a file that its contents take the place of all those of `replaced`, which may
// be the file itself or nil. That lets the check of frames notice half a second take when no snapshot has the first.
func (u *update) countRewrite(file, replaced *pb.Inode) {
	if u.level() < level.Two || replaced.GetMode()&syscall.S_IFMT != syscall.S_IFREG {
		return
	}
	file.WrittenIndex = u.totals.Index
	switch {
	case replaced.Size == 0: // It was a placeholder, or its truncation has been counted.
		file.Rewrites, file.ReplacedSize = replaced.Rewrites, replaced.ReplacedSize
	case replaced.Abandoned:
		file.Rewrites, file.ReplacedSize = replaced.Rewrites+1, 0
	default:
		file.Rewrites, file.ReplacedSize = replaced.Rewrites+1, replaced.Size
	}
}

// replacedBy returns the inode whose name a rename gives to another, if both are on this shard.
// The rename's part then moves a link of the one into a directory, and removes that of the other.
func (u *update) replacedBy(edit *pb.Part_LinkEdit, part *pb.Part) *pb.Inode {
	if len(part.Links) != 2 || edit.To == 0 {
		return nil
	}
	if removal := part.Links[1]; removal.To == 0 && removal.From == edit.To {
		return u.Inode(realm.Ino(removal.Ino), realm.Live)
	}
	return nil
}
