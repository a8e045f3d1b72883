package client

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

type privilegesKey struct{}

// DropPrivileges makes a write, a truncation or a SetAttr also clear a file's setuid
// and setgid bits, as Linux does. The shard decides by the mode that the file has when
// the change is applied. If the caller's group is given, and is not the file's, setgid
// is cleared even where that group may not execute the file.
func DropPrivileges(ctx context.Context, group *uint32) context.Context {
	drop := &pb.DropPrivileges{}
	if group != nil {
		drop.Groups = []uint32{*group}
	}
	return context.WithValue(ctx, privilegesKey{}, drop)
}

// privilegesToDrop returns nil unless the context comes from DropPrivileges.
func privilegesToDrop(ctx context.Context) *pb.DropPrivileges {
	drop, _ := ctx.Value(privilegesKey{}).(*pb.DropPrivileges)
	return drop
}

// noteWriter adds what one more writer drops to a change that is still open.
func (ch *change) noteWriter(ctx context.Context) {
	drop := privilegesToDrop(ctx)
	if drop == nil {
		return
	}
	if ch.drop == nil {
		ch.drop = &pb.DropPrivileges{}
	}
	for _, group := range drop.Groups {
		// Of two different groups, one is sure not to be the file's.
		if len(ch.drop.Groups) < 2 && !slices.Contains(ch.drop.Groups, group) {
			ch.drop.Groups = append(ch.drop.Groups, group)
		}
	}
}
