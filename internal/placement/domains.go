package placement

import (
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// domainsWanted returns how many failure domains a group should span. Stores that are
// down or full count, since neither is a reason to keep all copies in one place.
func (m *Map) domainsWanted() int {
	var domains []string
	for _, store := range m.Stores {
		if store.Draining || store.Removed || slices.Contains(domains, store.Domain) {
			continue
		}
		if domains = append(domains, store.Domain); len(domains) == Replicas {
			break
		}
	}
	return len(domains)
}

// Domains returns the failure domains of a group's members, each once.
func (m *Map) Domains(group *pb.Group) []string {
	var domains []string
	for _, id := range group.GetMembers() {
		if domain := m.Store(id).GetDomain(); !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return domains
}

// Narrow reports whether a group spans fewer failure domains than the cluster's stores allow.
func (m *Map) Narrow(group *pb.Group) bool {
	span := len(m.Domains(group))
	return span < Replicas && span < m.domainsWanted()
}

// Widens reports whether a store's copies of a narrow group would outlast the loss of its
// members' domains. Such a store keeps them, unless it is dead and an operator has drained it.
func (m *Map) Widens(group *pb.Group, id uint32) bool {
	store := m.Store(id)
	gone := store.GetDraining() && store.GetDown()
	return m.Narrow(group) && !gone && !slices.Contains(m.Domains(group), store.GetDomain())
}
