package roster

import (
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Level returns the format level that every server must be able to run. The groups follow it.
func Level(c *pb.Cluster) level.Level { return level.OrTwo(c.GetLevels().GetServers()) }

// MountFloor returns the format level that every client must be able to run.
func MountFloor(c *pb.Cluster) level.Level { return level.OrTwo(c.GetLevels().GetMounts()) }

// JoinLevels returns the higher of each. It returns the first argument itself if that has them.
func JoinLevels(a, b *pb.Levels) *pb.Levels {
	if level.OrTwo(b.GetServers()) <= level.OrTwo(a.GetServers()) && level.OrTwo(b.GetMounts()) <= level.OrTwo(a.GetMounts()) {
		return a
	}
	return &pb.Levels{Servers: max(a.GetServers(), b.Servers), Mounts: max(a.GetMounts(), b.Mounts)}
}

// Raise returns a roster that has at least these levels, or nil if this one does.
func Raise(c *pb.Cluster, least *pb.Levels) *pb.Cluster {
	levels := JoinLevels(c.Levels, least)
	if levels == c.Levels {
		return nil
	}
	c = next(c)
	c.Levels = levels
	return c
}

// Program returns what the node runs, or nil if it has been silent for a few seconds.
func (h Heard) Program() *pb.Program {
	if h.Silent > 2*liveFor {
		return nil
	}
	return h.Report.GetProgram()
}
