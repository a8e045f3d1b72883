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

type removerKey struct{}

// ObeySticky makes Remove and Rename fail with EPERM where they would take a name of another
// user out of another's sticky directory. The shard decides by what has the name when the change
// is applied. It lets through the inodes, at most two, that the caller has already judged.
func ObeySticky(ctx context.Context, uid uint32, checked ...uint64) context.Context {
	return context.WithValue(ctx, removerKey{}, &pb.Remover{Uid: uid, Checked: checked})
}

// removerOf returns nil unless the context comes from ObeySticky.
func removerOf(ctx context.Context) *pb.Remover {
	remover, _ := ctx.Value(removerKey{}).(*pb.Remover)
	return remover
}

type ownerKey struct{}

// AsOwner makes SetAttr refuse a mode, an owner, a group or a time with EPERM, unless the node
// is this user's when the change is applied.
func AsOwner(ctx context.Context, uid uint32) context.Context {
	return context.WithValue(ctx, ownerKey{}, &uid)
}

// requiredOwner returns nil unless the context comes from AsOwner.
func requiredOwner(ctx context.Context) *uint32 {
	uid, _ := ctx.Value(ownerKey{}).(*uint32)
	return uid
}
