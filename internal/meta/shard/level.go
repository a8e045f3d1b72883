package shard

import (
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// level returns the shard's stored level, by whose rules the present command is applied.
func (m *Machine) level() level.Level { return m.Origin.Or(m.totals.Level) }

// raise never lowers the level.
func (u *update) raise(to int32) {
	was := u.Level
	u.totals.Level = max(u.totals.Level, to)
	if u.followLevel(); was < level.One && u.Level > was {
		u.upgrade()
	}
	if was < level.Two && u.Level >= level.Two {
		u.summer.Count(countBudget) // That is all that a new shard needs.
	}
	u.publishLevel()
}

func (m *Machine) publishLevel() { m.outdated.Store(m.level() < level.Lowest) }

// checkKnown returns a *level.UnknownError for a command of a later release.
func checkKnown(command *pb.ShardCommand) error {
	if len(command.ProtoReflect().GetUnknown()) > 0 || command.GetStripes() != nil && command.GetStripes().What == nil {
		return level.Unknown("a command in a shard's log")
	}
	return checkKnownEvents(command.GetAdvance())
}

func checkKnownEvents(news *pb.Events) error {
	highest := news.GetSeed().GetLevel()
	for _, event := range news.GetEvents() {
		if event.What == nil {
			return level.Unknown("the timeline's event at position %d", event.Position)
		}
		highest = max(highest, event.GetLevel())
	}
	return level.Level(highest).Check()
}
