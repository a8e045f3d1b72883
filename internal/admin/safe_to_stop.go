package admin

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// StopVerdict says whether some servers can be stopped together, at the moment of a report.
type StopVerdict struct {
	Safe    bool     `json:"safe_to_stop"`
	Nodes   []string `json:"nodes"`   // The servers that were asked about.
	Reasons []string `json:"reasons"` // Why it is not safe.
}

// SafeToStop judges whether everything stays available without some servers. Each name is that of
// a meta, a store or a failure domain, or an address, or a store's id. What is unknown counts as unsafe.
func (r *Report) SafeToStop(names []string) StopVerdict {
	verdict := StopVerdict{Nodes: []string{}, Reasons: []string{}}
	stopping, found := map[string]bool{}, map[string]bool{} // By address, and by name.
	match := func(node, address, domain string, aliases ...string) {
		for _, name := range names {
			isName := func(alias string) bool { return strings.EqualFold(alias, strings.TrimSpace(name)) }
			inDomain := domain != "" && placement.DomainKey(domain) == placement.DomainKey(name)
			if inDomain || slices.ContainsFunc(append(aliases, node, address), isName) {
				stopping[address], found[name] = true, true
			}
		}
		if stopping[address] {
			verdict.Nodes = append(verdict.Nodes, node)
		}
	}
	for _, meta := range r.Metas {
		match(meta.Name, meta.Address, "")
	}
	for _, store := range r.Stores {
		match(store.Name, store.Address, store.Domain, strconv.Itoa(int(store.ID)))
	}
	verdict.Reasons = append(verdict.Reasons, r.crewsAtRisk(stopping)...)
	if r.cluster == nil {
		verdict.Reasons = append(verdict.Reasons, "the timeline or a shard does not answer, so nobody can tell what the stores lack")
		return verdict
	}
	for _, name := range names {
		if !found[name] {
			verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("the cluster has no meta, store or failure domain %q: 'realmfs status --all' shows them", name))
		}
	}
	verdict.Reasons = append(verdict.Reasons, r.groupsAtRisk(stopping)...)
	verdict.Reasons = append(verdict.Reasons, r.setsAtRisk(stopping)...)
	verdict.Safe = len(verdict.Reasons) == 0
	return verdict
}

// crewsAtRisk wants a majority of each crew left that has caught up and is in touch. A meta that is still recovering
// does not vote, and the one that is stopped must hear from such a majority when it starts again (R15).
func (r *Report) crewsAtRisk(stopping map[string]bool) (reasons []string) {
	for crew, members := range r.roster.GetCrews() {
		var unwell []string
		var staying []MetaReport
		concerned := false
		for _, meta := range r.Metas {
			switch {
			case meta.Crew != crew:
			case stopping[meta.Address]:
				concerned = true
			case meta.State == Up:
				staying = append(staying, meta)
			default:
				unwell = append(unwell, fmt.Sprintf("%s is %s", meta.Name, meta.State))
			}
		}
		for _, l := range r.broken {
			if slices.Contains(staying, l.from) && slices.Contains(staying, l.to) {
				unwell = append(unwell, l.String())
			}
		}
		if left, seats := r.mostInTouch(staying), len(members.Seats); concerned && left <= seats/2 {
			reasons = append(reasons, fmt.Sprintf("crew %d would have %d of its %d metas working, and needs %d%s", crew, left, seats, seats/2+1, because(unwell)))
		}
	}
	for _, meta := range r.Metas {
		if stopping[meta.Address] && roster.IsSource(r.roster, meta.Address) {
			reasons = append(reasons, meta.Name+" is still handing its data over to the meta that has taken its seat")
		}
	}
	return reasons
}

// groupsAtRisk wants two members left that have caught up, in each replica group that relies on one of the stores.
func (r *Report) groupsAtRisk(stopping map[string]bool) []string {
	risk := r.newRisk(stopping)
	for _, group := range r.cluster.Groups {
		risk.weigh(group)
	}
	return risk.reasons(fmt.Sprintf("%d replica groups would have fewer than %d stores that are up and caught up, or all in one failure domain", len(r.cluster.Groups), placement.Quorum))
}

// setsAtRisk likewise wants one column more than a stripe can be read from.
func (r *Report) setsAtRisk(stopping map[string]bool) []string {
	risk, sets := r.newRisk(stopping), r.setsInUse(r.cluster)
	for _, set := range sets {
		risk.weigh(set[0])
	}
	reasons := risk.reasons(fmt.Sprintf("%d sets of coded data would have no parity to spare", len(sets)))
	if r.Erasure.ExposedBytes > 0 && slices.ContainsFunc(r.Stores, func(store StoreReport) bool { return stopping[store.Address] && store.Groups > 0 }) {
		reasons = append(reasons, "some coded data may have no parity left, and has yet to move to new stripes")
	}
	return reasons
}

// risk counts the replica groups, or the sets, that stopping some stores would leave with too few.
type risk struct {
	cluster  *placement.Map
	stores   map[uint32]StoreReport
	stopping map[string]bool // By address.
	count    int
	unwell   map[string]bool // What is wrong with their other stores.
}

func (r *Report) newRisk(stopping map[string]bool) *risk {
	return &risk{cluster: r.cluster, stores: r.storesByID(), stopping: stopping, unwell: map[string]bool{}}
}

func (r *risk) stops(id uint32) bool { return r.stopping[r.stores[id].Address] }

// weigh takes a replica group, or any column of a set.
func (r *risk) weigh(group *pb.Group) {
	if !slices.ContainsFunc(r.cluster.Sources(group), r.stops) {
		return
	}
	var lagging []uint32
	left := r.cluster.Margin(group, func(kin *pb.Group, id uint32) bool {
		if !r.stops(id) && !r.stores[id].holdsAll(kin) {
			lagging = append(lagging, id)
			return false
		}
		return !r.stops(id)
	})
	if left.Covers(r.cluster.LeastMargin()) {
		return
	}
	r.count++
	for _, id := range lagging {
		r.unwell[fmt.Sprintf("%s is %s", r.stores[id].Name, r.stores[id].State)] = true
	}
}

func (r *risk) reasons(what string) []string {
	if r.count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d of %s%s", r.count, what, because(slices.Sorted(maps.Keys(r.unwell))))}
}

// holdsAll reports whether a store is known to have all of a group, though it may be busy with another.
func (r StoreReport) holdsAll(group *pb.Group) bool {
	return r.State != Silent && slices.Contains([]cause{well, outOfRoom, sourceless, copying, checking, unshared}, r.cause) &&
		r.status.GetMapPosition() >= group.Since &&
		!slices.ContainsFunc(r.status.GetGroups(), func(g *pb.GroupStatus) bool { return g.Id == group.Id && g.Behind })
}

func because(causes []string) string {
	if len(causes) == 0 {
		return ""
	}
	return ": " + Abridge(causes)
}
