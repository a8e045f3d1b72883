package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// SetAbandoned is allowed to those who could chmod the file.
func (r controlled) SetAbandoned(name string, abandoned bool) error {
	if _, err := r.dir(fuse.X_OK); err != nil {
		return err
	}
	file, err := r.client.Lookup(r.ctx, client.Place{Dir: r.node.ID, Name: name})
	if err != nil {
		return err
	}
	ctx := r.ctx
	if r.caller.Uid != 0 {
		ctx = client.AsOwner(ctx, r.caller.Uid)
	}
	_, err = r.client.SetAttr(ctx, file.Node, client.AttrChange{Abandoned: &abandoned})
	return err
}

func (r controlled) Cluster() uint64 { return r.client.Cluster() }
