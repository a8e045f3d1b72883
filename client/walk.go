package client

import "github.com/realmfs/realmfs/client/internal/tree"

// Walk is a series of reads, one after another, that need only show what was confirmed before the series began,
// like the steps of one path. A read belongs to it if it is given the result of the walk's method Context.
// The client then relies on no clock, and asks each shard once for the series.
type Walk = tree.Walk

// BeginWalk returns a Walk that begins now, at a node.
func (c *Client) BeginWalk(at Node) Walk {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tree.BeginWalk(at.id())
}

// BeginWalkAtMade is BeginWalk for the rest of a call that has made the node, and so needs no later record of it.
func (c *Client) BeginWalkAtMade(made Node) Walk {
	walk := c.BeginWalk(made)
	walk.NoteFound(made.id())
	return walk
}
