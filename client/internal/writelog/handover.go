package writelog

import (
	"maps"

	"github.com/realmfs/realmfs/internal/realm"
)

// State is what another program needs to go on with an empty log.
type State struct {
	Commits   uint64
	Abandoned map[realm.Shard]uint64
}

// Drain starts to commit whatever is left, and reports whether the log is empty.
func (l *Log) Drain() (isEmpty bool) {
	l.Cut()
	return len(l.queue)+len(l.open.changes)+len(l.splitWrites) == 0 && !l.open.cutWanted
}

// Save is for an empty log.
func (l *Log) Save() State { return State{l.commits, maps.Clone(l.abandoned)} }

// Restore undoes Save, in a new log. That may then send commits.
func (l *Log) Restore(state State) {
	l.commits = state.Commits
	maps.Copy(l.abandoned, state.Abandoned)
	l.tendSoon()
}
