package placement

import (
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// domainsWanted returns how many failure domains a group should span. Stores that are
// down or full count, since neither is a reason to keep all copies in one place.
func (m *Map) domainsWanted() int { return m.domainsUpTo(Replicas) }

func (m *Map) domainsUpTo(most int) int {
	var domains []string
	for _, store := range m.Stores {
		if store.Draining || store.Removed || slices.Contains(domains, store.Domain) {
			continue
		}
		if domains = append(domains, store.Domain); len(domains) == most {
			break
		}
	}
	return len(domains)
}

// Domains returns the failure domains of a group's members, or of all columns of its set, each once.
func (m *Map) Domains(group *pb.Group) []string {
	var domains []string
	for _, kin := range m.Kin(group) {
		for _, id := range kin.GetMembers() {
			if domain := m.Store(id).GetDomain(); !slices.Contains(domains, domain) {
				domains = append(domains, domain)
			}
		}
	}
	return domains
}

// Narrow reports whether a group spans fewer failure domains than the cluster's stores allow.
// A column is narrow if it needlessly shares a domain with another of its set.
func (m *Map) Narrow(group *pb.Group) bool {
	if set := m.SetOf(group.GetId()); set != nil {
		shares := func(other *pb.Group) bool {
			return other.Id != group.Id && m.Store(other.Members[0]).GetDomain() == m.Store(group.Members[0]).GetDomain()
		}
		// With fewer domains than columns its data moves to a narrower code, if there is one.
		domains := m.domainsUpTo(len(set))
		return slices.ContainsFunc(set, shares) && (domains == len(set) || group.DataColumns == 1 && len(m.Domains(group)) < domains)
	}
	span := len(m.Domains(group))
	return span < Replicas && span < m.domainsWanted()
}

// Confined reports whether a replica group can confirm no write even with all its members, since they share a failure domain.
func (m *Map) Confined(group *pb.Group) bool {
	return !m.Quorate(group, func(uint32) bool { return true })
}

// Elsewhere returns the stores that are up, are to stay, and are in none of a group's failure domains.
func (m *Map) Elsewhere(group *pb.Group) (ids []uint32) {
	domains := m.Domains(group)
	for _, store := range m.Stores {
		if !store.Down && !store.Draining && !slices.Contains(domains, store.Domain) {
			ids = append(ids, store.Id)
		}
	}
	return ids
}

// Widens reports whether a store's copies of a narrow group would outlast the loss of its
// members' domains. Such a store keeps them, unless it is dead and an operator has drained it.
func (m *Map) Widens(group *pb.Group, id uint32) bool {
	store := m.Store(id)
	gone := store.GetDraining() && store.GetDown()
	return m.Narrow(group) && !gone && !slices.Contains(m.Domains(group), store.GetDomain())
}
