package client

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/client/internal/tree"
)

// A mount needs these for files that programs map. save/lent_pages.go and save/mapped.go have the rules.

// ErrGaveWay says that a fill has done nothing, and may begin again.
var ErrGaveWay = save.ErrGaveWay

// OnReclaim names a function that writes back a file's mapped pages, and drops them. It must not wait for the
// fills that are in BeginFill, and must return when its context ends.
func (c *Client) OnReclaim(drop func(context.Context, Node)) {
	c.committer.OnReclaim(func(ctx context.Context, file tree.ID) { drop(ctx, c.lastKnown(numbered(file))) })
}

// OnFlush names a function that writes back all mappings. The client calls it when a shard asks for a flush.
func (c *Client) OnFlush(writeBack func(context.Context)) { c.committer.OnFlush(writeBack) }

// KnowFrames tells the client which names are those of frames. One that has been left unfinished stays so until it is emptied
// or wholly overwritten. For other files, any later writer will do. A refusal spares a file whose name does not count.
func (c *Client) KnowFrames(isFrame, counts func(name string) bool) {
	c.committer.KnowFrames(isFrame, counts)
}

// KeepLeases takes the write leases of files that are open for writing, and keeps them from other clients until release is called.
// It leaves out those that are refused, and the optional ones whose holders are silent.
func (c *Client) KeepLeases(ctx context.Context, needed, optional []Node) (release func(), _ error) {
	return c.committer.KeepLeases(ctx, idsOf(needed), idsOf(optional))
}

// KeepLeaseAmidReclaim is KeepLeases for one optional file. It does not wait for the function of OnReclaim, nor for the fills that hold that up.
func (c *Client) KeepLeaseAmidReclaim(ctx context.Context, file Node) (release func(), _ error) {
	return c.committer.KeepLeaseAmidReclaim(ctx, file.id())
}

func idsOf(nodes []Node) (ids []tree.ID) {
	for _, node := range nodes {
		ids = append(ids, node.id())
	}
	return ids
}

// BeginMapping must return before a program can write to the file through a mapping. The file then counts as being
// written until its last writer closes it.
func (f *File) BeginMapping(ctx context.Context) error {
	return f.handle.BeginMapping(ctx, callerOf(ctx))
}

// BeginFill comes before pages are read that a program could write through a mapping. It includes BeginMapping, and
// needs OnReclaim. Unless it fails, EndFill must follow the read. It gives ErrGaveWay if it needs a new lease once giveWay is closed.
func (f *File) BeginFill(ctx context.Context, giveWay <-chan struct{}) error {
	return f.handle.BeginFill(ctx, callerOf(ctx), giveWay)
}
