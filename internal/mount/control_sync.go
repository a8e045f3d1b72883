package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/level"
)

func (r controlled) SetAbandoned(name string, ino uint64, abandoned bool) error {
	return r.asOwnerOf(name, ino, func(ctx context.Context, file client.Node) error {
		_, err := r.client.SetAttr(ctx, file, client.AttrChange{Abandoned: &abandoned})
		return err
	})
}

func (r controlled) SetHistory(name string, ino uint64, history client.History) error {
	return r.asOwnerOf(name, ino, func(ctx context.Context, file client.Node) error { return r.client.SetHistory(ctx, file, history) })
}

// asOwnerOf allows a change to those who could chmod the file, or the directory itself if the name is empty.
// The name must have the given inode, unless that is 0.
func (r controlled) asOwnerOf(name string, ino uint64, change func(context.Context, client.Node) error) error {
	file, err := r.dir(fuse.X_OK)
	if err == nil && name != "" {
		file, err = r.client.Lookup(r.ctx, client.Place{Dir: r.node.ID, Name: name})
	}
	if err != nil {
		return err
	} else if ino != 0 && ino != file.Node.Ino {
		return client.ErrUnexpected
	}
	ctx := r.ctx
	if r.caller.Uid != 0 {
		ctx = client.AsOwner(ctx, r.caller.Uid)
	}
	return change(ctx, file.Node)
}

func (r controlled) Cluster() uint64 { return r.client.Cluster() }

func (r controlled) MountFloor() level.Level { return r.client.MountFloor() }
