package client

import (
	"context"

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
