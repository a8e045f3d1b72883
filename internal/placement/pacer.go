package placement

import (
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// quietPlanEvery is how often the groups of a quiet cluster are planned. It is also
// how long after a change to the map the stores' reports on that change are expected.
const quietPlanEvery = 5 * time.Second

// restPerStore spaces the plans while groups move, as some nearly always do in a large cluster.
// Planning then takes about 2% of a core at any size.
const restPerStore = 2 * time.Millisecond

// Pacer spares a quiet or large cluster most of the planning, which takes tens of milliseconds among a thousand stores.
type Pacer struct {
	position         realm.Position
	changed, planned time.Time
}

// Plan is like the function Plan. It always notices a store that is silent or full, but may put off other changes for some seconds.
func (p *Pacer) Plan(m *Map, health map[uint32]Health, policy Policy) *pb.MapChange {
	if m.Position != p.position {
		p.position, p.changed = m.Position, policy.Now
	}
	moving := slices.ContainsFunc(m.GroupsAndColumns(), func(group *pb.Group) bool { return len(group.Former) > 0 })
	rest := quietPlanEvery
	if moving || policy.Now.Sub(p.changed) < quietPlanEvery {
		rest = min(rest, time.Duration(len(m.Stores))*restPerStore)
	}
	if policy.Now.Sub(p.planned) < rest && planFlags(m, health, policy) == nil {
		return nil
	}
	p.planned = policy.Now
	return Plan(m, health, policy)
}
