package client

import (
	"os"
	"strconv"
)

// ReadLeasesVariable names the environment variable that, set to 1, stands for Config.ReadLeases, and set to 0 for Config.NoReadLeases.
const ReadLeasesVariable = "REALMFS_READ_LEASES"

// takesReadLeases reports whether the client may rely on its clocks to end a lease. No clock in
// a virtual machine is sure to show a pause, and a hypervisor can hide, so that needs the operator's word.
func (config Config) takesReadLeases() bool {
	if told, err := strconv.ParseBool(os.Getenv(ReadLeasesVariable)); err == nil {
		return told && !config.NoReadLeases
	}
	return !config.NoReadLeases && config.ReadLeases
}

// TrustsClocks is false on a machine that may be paused without its clocks showing that. Such a
// client cannot tell when a lease ends or how old a record is, so it hears from a shard in every call.
func (c *Client) TrustsClocks() bool { return !c.config.NoReadLeases }

// LacksTerm reports whether reads of a live node must at present hear from its shard, and so are cheaper in a Walk.
func (c *Client) LacksTerm(n Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tree.LacksTerm(n.shard())
}

// goesByNoClock reports whether each read of an open file must ask its shard.
// Nobody changes a snapshot. A write lease is no proof, since a fence may have ended it.
func (c *Client) goesByNoClock(n *inode) bool {
	return c.config.NoReadLeases && n.ID().Snapshot == 0
}
