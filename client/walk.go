package client

import "github.com/realmfs/realmfs/client/internal/tree"

// Walk is a series of reads, one after another, that need only show what was confirmed before the series began,
// like the steps of one path. A read belongs to it if it is given the result of the walk's method Context.
// A client that does not trust its clocks then asks each shard once for the series, and not once for each read.
type Walk = tree.Walk

// BeginWalk returns a Walk that begins now, at a node.
func (c *Client) BeginWalk(at Node) Walk {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tree.BeginWalk(at.id())
}
