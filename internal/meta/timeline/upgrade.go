package timeline

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Two releases run side by side at the older one's level, until an operator finishes the upgrade:
//
//  1. The roster gets the new level. From then on a server with the old program stops when it hears of that,
//     and does not start on a disk that has: metas store the roster, and stores note its levels.
//  2. The timeline raises its own level to the roster's, and the shards follow its event (level.go).
//
// Any leader takes the second step, so the first decides the outcome.

const (
	// maxRelease bounds the name of a release.
	maxRelease = 64
	// namedOldMounts is how many mounts an UpgradeStatus names.
	namedOldMounts = 20
)

// boundProgram returns what may be kept of a caller's description of itself.
func boundProgram(program *pb.Program) *pb.Program {
	if program == nil {
		return nil
	}
	return &pb.Program{Release: shorten(program.Release, maxRelease), Level: program.Level}
}

func (l *leader) upgradeStatus(ctx context.Context, request *pb.UpgradeRequest) (*pb.UpgradeStatus, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	servers, err := l.serverPrograms()
	if err != nil {
		return nil, err
	}
	status := &pb.UpgradeStatus{Servers: servers, Target: request.Level}
	for _, server := range servers {
		status.Target = max(status.Target, server.Program.GetLevel())
	}
	l.group.View(func(pebble.Reader) {
		m := l.machine
		status.Level, status.MountFloor = int32(m.level()), int32(roster.MountFloor(m.roster))
		if status.Target = max(status.Target, status.Level); status.Target > status.MountFloor {
			m.listOldMounts(status)
		}
	})
	for _, server := range servers {
		server.HoldsBack = server.HoldsBack && status.Level < status.Target && server.Program.GetLevel() < status.Target
	}
	return status, nil
}

// serverPrograms lists the servers, with HoldsBack set for each that must run a level before the cluster may.
// Nothing depends on a silent spare, or on a store that is out. If one returns with an old program, it stops.
func (l *leader) serverPrograms() (servers []*pb.UpgradeStatus_Server, _ error) {
	errUnheard := wire.Unavailable("the timeline's leader has yet to hear what the servers run")
	current, metas := l.crews()
	if metas.Unheard(current) {
		return nil, errUnheard
	}
	for _, address := range current.Metas {
		program := boundProgram(metas[address].Program())
		needed := roster.Tenure(current, address) != 0 || roster.IsSource(current, address)
		servers = append(servers, &pb.UpgradeStatus_Server{Address: address, Program: program, HoldsBack: needed || program != nil})
	}
	health := l.storeHealth()
	for _, store := range l.clusterMap().Present() {
		server := &pb.UpgradeStatus_Server{Address: store.Address, Store: store.Id, HoldsBack: !store.Down || !store.Out}
		if !store.Down {
			if server.Program = boundProgram(health[store.Id].Status.GetProgram()); server.Program == nil {
				return nil, errUnheard
			}
		}
		servers = append(servers, server)
	}
	return servers, nil
}

func (m *Machine) listOldMounts(status *pb.UpgradeStatus) {
	for _, id := range slices.Sorted(maps.Keys(m.sessions)) {
		if session := m.sessions[id].Session; wire.LevelOf(session.Program) < level.Level(status.Target) {
			if status.OldMounts++; status.OldMounts <= namedOldMounts {
				status.OldMountNames = append(status.OldMountNames, session.Client)
			}
		}
	}
}

// lastReports returns the set of the latest reports of the servers that are up.
func (l *leader) lastReports() map[any]bool {
	reports := map[any]bool{}
	current, metas := l.crews()
	for _, address := range current.Metas {
		if heard := metas[address]; heard.Program() != nil {
			reports[heard.Report] = true
		}
	}
	health := l.storeHealth()
	for _, store := range l.clusterMap().Present() {
		if status := health[store.Id].Status; status != nil && !store.Down {
			reports[status] = true
		}
	}
	return reports
}

// awaitReports returns when each server has reported again, or counts as silent.
func (l *leader) awaitReports(ctx context.Context) error {
	for old := l.lastReports(); len(old) > 0; {
		if err := cmp.Or(wire.Sleep(ctx, tick), l.group.Barrier(ctx)); err != nil {
			return err
		}
		latest := l.lastReports()
		maps.DeleteFunc(old, func(report any, _ bool) bool { return !latest[report] })
	}
	return nil
}

func (l *leader) finishUpgrade(ctx context.Context, request *pb.UpgradeRequest) (*pb.UpgradeStatus, error) {
	if before, err := l.upgradeStatus(ctx, request); err != nil {
		return nil, err
	} else if before.Level < before.Target {
		// A server may have gone back since its last report, and one more may have been on its way.
		if err := cmp.Or(l.awaitReports(ctx), l.awaitReports(ctx)); err != nil {
			return nil, err
		}
	}
	current, _ := l.crews() // Before the check, so that the change is refused if a meta node joins in between.
	status, err := l.upgradeStatus(ctx, request)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(status.Servers, (*pb.UpgradeStatus_Server).GetHoldsBack) || request.Mounts && status.OldMounts > 0 {
		return nil, wire.Denied(syscall.EBUSY, "some nodes are not known to run format level %d", status.Target)
	}
	levels := &pb.Levels{Servers: status.Target}
	if request.Mounts {
		levels.Mounts = status.Target
	}
	if err := l.changeRoster(ctx, roster.Raise(current, levels), nil); err != nil {
		return nil, err
	}
	if err := l.raiseLevel(); err != nil {
		return nil, err
	}
	if _, err := l.reach(ctx, &pb.Milestone{Position: restorer{l}.Position(), Shards: l.openShards()}); err != nil {
		return nil, err
	}
	return l.upgradeStatus(ctx, request)
}
