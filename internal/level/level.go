// Package level numbers the formats of the releases. A level covers everything on which
// nodes must agree: the stored records, the messages, and the result of each replicated
// command, with every constant that the result depends on.
//
// The level of a cluster is replicated state. The timeline raises it by an event, and each
// shard stores it as it applies that event, so all replicas of a group change their rules at
// the same command. CONTRIBUTING.md says which changes need a level.
package level

import "fmt"

// Level is the format of one release. It never falls.
type Level int32

const (
	// Disk5 and Disk6 are those of the first two releases, whose metas' disks had these format versions.
	Disk5 Level = -1
	Disk6 Level = 0
	// One is that of the last release that stored no level.
	One Level = 1
	// Two is the first that is stored.
	Two Level = 2
	// Three is the first that a running cluster is raised to.
	Three Level = 3
	// Four is the first whose release does not serve at Two.
	Four Level = 4
	// Five is the first at which a change can say what it expects to find.
	Five Level = 5

	// newest is the level of this release.
	newest = Five

	// Lowest and Highest bound the levels at which this program serves. It replays the log of a
	// lower one, and raises that before it serves. Later levels are raised by an operator.
	Lowest  = Four
	Highest = newest + madeUpLevels
)

// MadeUp reports whether the level is the one that the build tag nextlevel adds, for testing upgrades
// to a release that does not exist yet. Never raise a real cluster to it.
func (l Level) MadeUp() bool { return l > newest }

// OrTwo reads a level in a message, where an absent one means Two.
func OrTwo(sent int32) Level { return max(Level(sent), Two) }

// Origin returns the level at which a group's log began. The levels before Two are stored
// nowhere in the group, so only the format of its first disks tells them apart.
type Origin func() Level

// Or returns a group's stored level, or its origin if it has stored none. A nil Origin means One.
func (o Origin) Or(stored int32) Level {
	if stored != 0 || o == nil {
		return max(Level(stored), One)
	}
	return o()
}

// Check returns an *UnknownError if the level is too high for this program.
func (l Level) Check() error {
	if l > Highest {
		return &UnknownError{What: fmt.Sprintf("format level %d", l), Needs: l}
	}
	return nil
}

// UnknownError reports something that only a later release understands. The process
// must stop. Its data is sound, and the later release carries on from it.
type UnknownError struct {
	What  string
	Needs Level
}

// Unknown returns an *UnknownError for something whose level cannot be told.
func Unknown(format string, args ...any) error {
	return &UnknownError{What: fmt.Sprintf(format, args...), Needs: Highest + 1}
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("this program does not know %s: it runs format levels up to %d, and a release with level %d or higher "+
		"is needed ('realmfs version' shows a release's level); this node's data is intact", e.What, Highest, e.Needs)
}
