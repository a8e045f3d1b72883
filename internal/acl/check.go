package acl

import (
	"cmp"
	"slices"
)

// File is what decides who may use a file or a directory.
type File struct {
	Mode, UID, GID uint32
	List           List // As it is stored, or with the mode filled in.
}

// Allows reports whether a user other than root is sure to have some permissions.
//
// The user is known to belong to the given groups, and may belong to others. An entry for a
// group can give less than everybody else has. So a user who is in none of the file's known
// groups needs the permissions of every group, as well as those of the others.
func (f File) Allows(uid uint32, groups []uint32, want uint32) bool {
	grants := func(perm uint32) bool { return perm&want == want }
	if uid == f.UID {
		return grants(f.Mode >> 6)
	}
	list, mask := f.List, f.Mode>>3
	if list == "" {
		list = OfMode(f.Mode)
	}
	everyGroup := true
	for e := range list.entries() {
		granted := grants(e.Perm & mask)
		if e.Tag == User && e.ID == uid {
			return granted
		}
		if e.Tag == OwningGroup {
			e.ID = f.GID
		} else if e.Tag != Group {
			continue
		}
		if granted && slices.Contains(groups, e.ID) {
			return true
		}
		everyGroup = everyGroup && granted
	}
	return everyGroup && grants(f.Mode)
}

// HidesIDs reports whether the list names somebody who had no number in the user namespace of its reader.
func (l List) HidesIDs() bool {
	for e := range l.entries() {
		if (e.Tag == User || e.Tag == Group) && e.ID == noID {
			return true
		}
	}
	return false
}

// SafeMode returns a mode that, without the list, gives nobody more than the list does.
func (f File) SafeMode() uint32 {
	mask := f.Mode >> 3 & 7
	group, others := mask, f.Mode&7
	for e := range f.List.entries() {
		if e.Tag == User || e.Tag == OwningGroup { // A named user may be in the owning group.
			group &= e.Perm
		}
		if e.Tag == User || e.Tag == Group {
			others &= e.Perm & mask
		}
	}
	return f.Mode&^0o77 | group<<3 | others
}

// AllowsKnown is Allows for a user who is in no group but the given ones.
func (f File) AllowsKnown(uid uint32, groups []uint32, want uint32) bool {
	if f.Mode&0o070 == 0 { // Linux then goes by the mode alone.
		f.List = ""
	}
	list := cmp.Or(f.List, OfMode(f.Mode))
	isHers := func(e Entry) bool {
		return e.Tag == User && e.ID == uid || e.Tag == OwningGroup && slices.Contains(groups, f.GID) || e.Tag == Group && slices.Contains(groups, e.ID)
	}
	if uid != f.UID && !slices.ContainsFunc(slices.Collect(list.entries()), isHers) {
		return f.Mode&want == want
	}
	return f.Allows(uid, groups, want)
}

// AllowsAll reports whether every user has some permissions.
func (f File) AllowsAll(want uint32) bool {
	if f.List == "" {
		return f.Mode&(want*0o111) == want*0o111
	}
	isBarred := func(e Entry) bool { return e.Tag == User && !f.Allows(e.ID, nil, want) }
	return f.Allows(f.UID, nil, want) && f.Allows(noID, nil, want) && !slices.ContainsFunc(slices.Collect(f.List.entries()), isBarred)
}
