package timeline

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// level returns the timeline's stored level, by whose rules the present command is applied.
func (m *Machine) level() level.Level { return m.Origin.Or(m.totals.Level) }

// checkKnown returns a *level.UnknownError for a command of a later release.
func checkKnown(command *pb.TimelineCommand) error {
	step := command.GetRecovery()
	if command.What == nil || len(command.ProtoReflect().GetUnknown()) > 0 || step != nil && step.What == nil {
		return level.Unknown("a command in the timeline's log")
	}
	return level.Level(max(command.GetRaise(), step.GetBegin().GetLevel(), command.GetRoster().GetLevels().GetServers())).Check()
}

// raise never lowers the level. A halted timeline makes no events, so the shards then hear of it in the next era.
func (u update) raise(to int32, lostMoves bool) {
	if to <= u.totals.Level {
		return
	}
	was := u.level()
	if was == level.Disk5 && !u.countSomeBranches() {
		return // The leader asks again.
	}
	u.totals.Level = to
	u.state.Omit(nil)
	if lostMoves || was < level.One && u.level() >= level.Three { // The first two releases kept no record of moves.
		u.totals.LostMovesUntil = u.next()
	}
	if u.totals.Recovery.GetStage() == pb.Recovery_HALTED {
		return
	}
	u.emit(&pb.Event{What: &pb.Event_Level{Level: to}})
	if was < level.One {
		u.abortOlderRestores()
	}
	if was < level.Two { // No client of those releases can connect any more, so nobody need wait for their leases.
		for _, id := range slices.Sorted(maps.Keys(u.sessions)) {
			u.end(&pb.EndSessionRequest{Session: uint64(id)})
		}
	}
}

// levelEra brings all groups to the highest level that any has, since each may have lost a raise.
func (u update) levelEra(ofShards int32) {
	if u.totals.Level = max(u.totals.Level, ofShards); u.level() >= level.Two {
		u.emit(&pb.Event{What: &pb.Event_Level{Level: u.totals.Level}})
	}
}

// raiseLevel brings the timeline's level and the roster's to the higher of the two, and to level.Lowest at least. Either may be
// behind after a recovery. A new leader does that before it serves anybody, and then at every tick.
func (l *leader) raiseLevel() error {
	for {
		var stored level.Level
		var current *pb.Cluster
		l.group.View(func(pebble.Reader) { stored, current = l.machine.level(), l.machine.roster })
		least := &pb.Levels{Servers: int32(max(stored, level.Lowest)), Mounts: int32(level.Lowest)}
		if stored < level.Two { // The cluster is new, or no node of its last release can connect.
			least = &pb.Levels{Servers: int32(level.Highest), Mounts: int32(level.Highest)}
		}
		if err := l.changeRoster(l.ctx, roster.Raise(current, least), nil); err != nil {
			return err
		}
		want := max(level.Level(least.Servers), roster.Level(current))
		if stored >= want {
			return nil
		}
		var command *pb.TimelineCommand
		l.group.View(func(pebble.Reader) { command = l.machine.raiseCommand(want) })
		if _, err := propose[pb.Empty](l.ctx, l, command); err != nil {
			return err
		}
	}
}

// mayLackEarlyMoves reports whether the first two releases may have moved directories, with no record of that and no raise that
// has noted it. A backup does not say which release founded its cluster.
func (m *Machine) mayLackEarlyMoves() bool {
	isRaised := level.Two <= m.level() && m.level() < level.Four
	return isRaised && m.totals.LostMovesUntil == 0 && (m.Origin.Or(0) < level.One || m.roster.GetRestoredFrom() != 0)
}

// raiseCommand leaves the choice to the leader, since a replica's origin is no part of the group's state.
func (m *Machine) raiseCommand(to level.Level) *pb.TimelineCommand {
	return &pb.TimelineCommand{What: &pb.TimelineCommand_Raise{Raise: int32(to)}, LostMoves: to >= level.Four && m.mayLackEarlyMoves()}
}
