package acl

import (
	"cmp"
	"slices"
)

// In a user namespace, the kernel shows an entry without its id if the namespace lacks that user or group.

func (e Entry) isHidden() bool { return (e.Tag == User || e.Tag == Group) && e.ID == noID }

// HasHiddenIDs reports whether the list has such an entry, and so cannot be set.
func (l List) HasHiddenIDs() bool {
	return slices.ContainsFunc(slices.Collect(l.entries()), Entry.isHidden)
}

// WithIDsOf fills in the hidden ids from another list. It reports false unless that
// has the same hidden entries in the namespace, which has only one user and one group.
func (l List) WithIDsOf(other List, uid, gid uint32) (List, bool) {
	entries := slices.Collect(l.entries())
	for e := range other.entries() {
		if e.Tag == User && e.ID != uid || e.Tag == Group && e.ID != gid {
			i := slices.Index(entries, Entry{e.Tag, e.Perm, noID})
			if i < 0 {
				return "", false
			}
			entries[i] = e
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.ID, b.ID)) })
	return Of(entries...), !slices.ContainsFunc(entries, Entry.isHidden)
}
