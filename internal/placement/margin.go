package placement

import (
	"maps"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// This file is the only arithmetic of redundancy. Health, fsck, drains, stopping and coding
// all ask it, so that none of them can call safe what another knows to be exposed.

// Margin is how many more losses some data survives, whichever stores or failure domains
// they strike. Both numbers are negative if it cannot be read now.
type Margin struct{ Stores, Domains int }

// Covers reports whether a margin is at least as wide as another.
func (a Margin) Covers(b Margin) bool { return a.Stores >= b.Stores && a.Domains >= b.Domains }

// Margin returns that of a replica group, or of the set of a column. It counts the
// members of which holds is true. Former members count for nothing: they are about to go.
func (m *Map) Margin(group *pb.Group, holds func(group *pb.Group, member uint32) bool) Margin {
	byStore, byDomain, spare := map[uint32]int{}, map[string]int{}, -needed(group)
	for _, kin := range m.Kin(group) {
		for _, id := range kin.GetMembers() {
			if holds(kin, id) {
				byStore[id]++
				byDomain[m.Store(id).GetDomain()]++
				spare++
			}
		}
	}
	return Margin{survivedLosses(byStore, spare), survivedLosses(byDomain, spare)}
}

// needed returns how many copies or pieces a read needs.
func needed(group *pb.Group) int { return max(int(group.GetDataColumns()), 1) }

// survivedLosses takes how many copies or pieces each place has, and how many can be spared. The fullest are lost first.
func survivedLosses[K comparable](places map[K]int, spare int) (losses int) {
	if spare < 0 {
		return -1
	}
	for _, count := range slices.Backward(slices.Sorted(maps.Values(places))) {
		if spare -= count; spare < 0 {
			break
		}
		losses++
	}
	return losses
}

// Promised returns the margin that a replica group, or the set of a column, must have.
// Only a cluster that has too few failure domains for any layout lowers it.
func (m *Map) Promised(group *pb.Group) Margin {
	losses := Replicas - 1
	if set := m.SetOf(group.GetId()); set != nil {
		losses = set.Width().Parity
	}
	return Margin{losses, m.domainsUpTo(losses+1) - 1}
}

// LeastMargin is what data must have to be confirmed, and must keep while servers are stopped: it survives
// the loss of any one store, and in a cluster of three failure domains or more that of any one domain.
func (m *Map) LeastMargin() Margin {
	return Margin{Stores: 1, Domains: max(m.domainsWanted()-2, 0)}
}

// Quorate reports whether copies on some members of a replica group would have the LeastMargin. It does
// without Margin's maps, since every save asks. A shard's results depend on it, so it changes only with a level.
func (m *Map) Quorate(group *pb.Group, holds func(member uint32) bool) bool {
	count, last, apart := 0, "", false
	for _, id := range group.GetMembers() {
		if holds(id) {
			domain := m.Store(id).GetDomain()
			count, last, apart = count+1, domain, apart || count > 0 && domain != last
		}
	}
	return count >= Quorum && (apart || m.domainsWanted() < Replicas)
}

// Exposed reports whether a replica group, or the set of a column, lies so that it would not survive what
// is promised even with all its stores sound.
func (m *Map) Exposed(group *pb.Group) bool {
	return !m.Margin(group, func(*pb.Group, uint32) bool { return true }).Covers(m.Promised(group))
}

// CodeWidth returns the width in which coded data is kept. That is the chosen one, unless too few failure domains
// are left for it. Then it has the same parity and less data, down to 1+2, which is as good as three copies.
func (m *Map) CodeWidth() Width {
	chosen := WidthOf(m.Coding)
	domains := countDomains(slices.DeleteFunc(slices.Clone(m.Stores), func(s *pb.Store) bool { return s.Out || s.Draining }))
	switch {
	case domains >= chosen.Columns():
		return chosen
	case domains > chosen.Parity:
		return Width{domains - chosen.Parity, chosen.Parity}
	}
	return Width{1, Replicas - 1}
}

// Idle returns the ids of the sets that hold nothing but trash, and get nothing because they have another width.
// It takes each store's last report, or nil. What is unknown counts as holding data.
func (m *Map) Idle(report func(store uint32) *pb.StoreStatus) map[uint32]bool {
	idle, width := map[uint32]bool{}, m.CodeWidth()
	for _, set := range m.Sets {
		if set.Width() == width {
			continue
		}
		unknown, holds := 0, false
		for _, column := range set {
			for _, id := range Holders(column) {
				with := Health{Status: report(id)}.with(column.Id)
				if m.Store(id).GetOut() && id != column.Members[0] && !with.GetUnshared() {
					continue // Its last report is out of date. The member that has replaced it says what the column has or lacks.
				}
				holds = holds || with.GetBytes() > 0 && !with.GetOnlyTrash() || with.GetMissing() > 0
			}
			if member := (store{Store: m.Store(column.Members[0]), Health: Health{Status: report(column.Members[0])}}); !member.caughtUp(column) {
				unknown++
			}
		}
		// Even the shortest stripe has one piece more than it has parity.
		idle[set.ID()] = !holds && unknown <= set.Width().Parity
	}
	return idle
}
