package client

import (
	"context"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// SetHistory gives a copy of a regular file or a directory that of its original.
func (c *Client) SetHistory(ctx context.Context, node Node, history History) error {
	if err := c.checkLive(node); err != nil {
		return err
	}
	options := optionsOf(ctx)
	request := &pb.SetAttr{Ino: node.Ino, Owner: options.owner, History: history.Counts()}
	return c.committer.SetAttr(ctx, options.by, request, node.Tag)
}
