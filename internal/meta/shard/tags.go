package shard

import (
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// anyReused reports whether a client means another inode than the one that has its number now.
func (u *update) anyReused(tags []*pb.Part_Tag) bool {
	return slices.ContainsFunc(tags, func(meant *pb.Part_Tag) bool {
		return wire.TagsDiffer(meant.Tag, u.Inode(realm.Ino(meant.Ino), realm.Live).GetTag())
	})
}
