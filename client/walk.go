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

// Forecast is what a Walk's method NewForecast returns.
type Forecast = tree.Forecast

// LookAhead tells a walk of the paths that it is likely to take, which can spare it round trips. False ones change no answer.
// It does not wait, and may be called while the walk is reading.
func (c *Client) LookAhead(walk *Forecast, paths []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tree.LookAhead(walk, paths)
}

// expectWay has a walk's first renewal go to all shards that the cache expects on a way.
func (c *Client) expectWay(walk *Walk, from Node, dirs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tree.ExpectWay(walk, from.id(), dirs)
}
