package placement

import "strings"

// DomainKey is equal for two spellings of one failure domain: those that differ only by case or white space.
func DomainKey(name string) string { return strings.ToLower(strings.Join(strings.Fields(name), "")) }

// Spelling returns how the oldest store in a failure domain spells it. The map's stores are
// compared by their spellings, so each store that joins is given this one.
func (m *Map) Spelling(domain string) (_ string, known bool) {
	key := DomainKey(domain)
	for _, store := range m.Stores {
		if !store.Removed && DomainKey(store.Domain) == key {
			return store.Domain, true
		}
	}
	return "", false
}
