package wire

import (
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// The timeline's leader serves these.
var (
	UpgradeStatus = Method[pb.UpgradeRequest, pb.UpgradeStatus]{ID: 2700, Who: Observers, Work: searchWork}
	// FinishUpgrade raises the level, and returns once every shard has it. It can be repeated.
	FinishUpgrade = Method[pb.UpgradeRequest, pb.UpgradeStatus]{ID: 2701, Who: Administrators}
)

// ThisProgram describes the running program.
func ThisProgram() *pb.Program {
	return &pb.Program{Release: level.Release(), Level: int32(level.Highest)}
}

// LevelOf returns the highest level that a program runs.
func LevelOf(program *pb.Program) level.Level { return level.OrTwo(program.GetLevel()) }

// CheckMountFloor fails for a client whose highest level is too low for a cluster. See Barred.
func CheckMountFloor(cluster *pb.Cluster, highest level.Level) error {
	floor := roster.MountFloor(cluster)
	if highest >= floor {
		return nil
	}
	return &Error{Code: pb.Failure_FENCED, Errno: syscall.ENOPKG, Message: fmt.Sprintf(
		"the cluster has been upgraded, and admits only releases with format level %d or higher; this one has level %d: install a later one", floor, highest)}
}
