package shard

import (
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var errReused = wire.Refused(syscall.ESTALE)

// isReused reports whether a client means another live inode than the one that has its number now.
func isReused(r records.Reader, ino realm.Ino, meant uint64) bool {
	return meant != 0 && wire.TagsDiffer(meant, r.Peek(ino, realm.Live).GetTag())
}

func (u *update) anyReused(tags []*pb.Part_Tag) bool {
	return slices.ContainsFunc(tags, func(meant *pb.Part_Tag) bool { return isReused(u.Reader, realm.Ino(meant.Ino), meant.Tag) })
}
