package acl

import (
	"cmp"
	"slices"
)

const search = 1

// IsOpenToAll reports whether every user may search a directory.
func (f File) IsOpenToAll() bool {
	return f.Allows(f.UID, nil, search) && f.Allows(noID, nil, search) &&
		!slices.ContainsFunc(f.named(), func(e Entry) bool { return e.Tag == User && !f.Allows(e.ID, nil, search) })
}

// Behind returns the permissions of a directory for users who must also be able to search another.
// Nobody gets more than both allow. One list cannot ask for two groups at once, so a user who
// needs one group for each directory gets less.
func (f File) Behind(guard File) File {
	if f == guard || guard.IsOpenToAll() {
		return f
	}
	sure := func(uid uint32, groups ...uint32) (perm uint32) {
		for perm = 7; perm > 0 && (!guard.Allows(uid, groups, search) || !f.Allows(uid, groups, perm)); {
			perm--
		}
		return perm
	}
	entries := []Entry{{Tag: Owner, Perm: sure(f.UID)}, {Tag: OwningGroup, Perm: sure(noID, f.GID)}, {Tag: Others, Perm: f.Mode & 7 * (guard.Mode & search)}}
	mask := Entry{Tag: Mask, Perm: entries[1].Perm}
	for _, e := range slices.Concat(f.named(), guard.named(), []Entry{{Tag: User, ID: guard.UID}, {Tag: Group, ID: guard.GID}}) {
		switch {
		case e.Tag == User && e.ID != f.UID:
			e.Perm = sure(e.ID)
		case e.Tag == Group && e.ID != f.GID:
			e.Perm = sure(noID, e.ID)
		default:
			continue
		}
		// Linux disregards a list whose mask is empty.
		entries, mask.Perm = append(entries, e), mask.Perm|e.Perm|search
	}
	if len(entries) > 3 {
		entries = append(entries, mask)
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.ID, b.ID)) })
	list := Of(slices.Compact(entries)...)
	return File{Mode: list.ModeAfter(f.Mode), UID: f.UID, GID: f.GID, List: list.Stored()}
}

func (f File) named() []Entry {
	return slices.DeleteFunc(slices.Collect(f.List.entries()), func(e Entry) bool { return e.Tag != User && e.Tag != Group })
}
