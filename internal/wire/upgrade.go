package wire

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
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

// CheckServerLevels fails if an earlier release leads the cluster at a level at which this program does not serve, or admits mounts
// that cannot connect to it. A leader of this release raises both before it answers anybody.
func (r *Router) CheckServerLevels(ctx context.Context) error {
	return r.checkLowest(ctx, roster.MountFloor) // That is never above the level.
}

// CheckClientLevel is CheckServerLevels for a client, to which the other mounts do not matter.
func (r *Router) CheckClientLevel(ctx context.Context) error {
	return r.checkLowest(ctx, roster.Level)
}

// checkLowest follows an answer of the timeline's leader. It asks again before it refuses, since the router's roster may be of a lost history.
func (r *Router) checkLowest(ctx context.Context, levelOf func(*pb.Cluster) level.Level) error {
	if levelOf(r.Cluster()) >= level.Lowest {
		return nil
	}
	latest, err := Roster.Ask(ctx, r, realm.Timeline, &pb.Empty{})
	if err != nil || levelOf(latest) >= level.Lowest {
		return err
	}
	return fmt.Errorf("%w (its level is %d, and its mount floor %d): go back to the release of level %d on this machine, "+
		"run its 'realmfs upgrade finish --mounts', and then install this one", ErrUnfinishedUpgrade, roster.Level(latest), roster.MountFloor(latest), level.Lowest)
}

// ErrUnfinishedUpgrade is the refusal of CheckServerLevels and CheckClientLevel. The node has stored nothing that the earlier release cannot read.
var ErrUnfinishedUpgrade = errors.New("the cluster has not finished its last upgrade")
