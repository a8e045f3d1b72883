package client

import (
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// MountFloor returns the lowest format level that the cluster admits, as far as this client has heard.
func (c *Client) MountFloor() level.Level { return roster.MountFloor(c.router.Cluster()) }
