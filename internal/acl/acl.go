// Package acl holds the rules of POSIX access control lists (acl(5)), which shards, clients
// and mounts must apply alike. It keeps no state.
//
// An inode keeps its two lists in fields of their own. The format is that of Linux, in little-endian order:
//
//	| version 2 (4 bytes) | entry | entry | ...
//	entry: | tag (2) | permissions (2) | user or group id (4) |
//
// Three entries of an access list repeat the file's mode: the owner's, the mask and the
// others'. They are stored without permissions and filled in from the mode when they are read.
// So the mode and the list cannot disagree, and chmod changes nothing but the mode.
package acl

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"syscall"
)

// The names of the extended attributes. A directory passes its default list on to what is made in it.
const (
	AccessName  = "system.posix_acl_access"
	DefaultName = "system.posix_acl_default"
)

// IsName reports whether an extended attribute holds a list.
func IsName(name string) bool { return name == AccessName || name == DefaultName }

const (
	version    = 2
	headerSize = 4
	entrySize  = 8
	// MaxSize is the most that the kernel takes from a FUSE mount, in bytes.
	MaxSize = 4096
	// MaxEntries fit in MaxSize.
	MaxEntries = (MaxSize - headerSize) / entrySize

	noID = 1<<32 - 1
)

// Tag says whom an entry is for. The entries of a list are sorted by their tags.
type Tag uint16

// The tags.
const (
	Owner Tag = 1 << iota
	User
	OwningGroup
	Group
	Mask // The most that a named user or any group gets.
	Others
)

// Entry gives permissions (read 4, write 2, execute 1). Only a User or a Group has an ID.
type Entry struct {
	Tag  Tag
	Perm uint32
	ID   uint32
}

// List is an encoded list. The empty one stands for none.
type List string

// Of encodes entries as they are.
func Of(entries ...Entry) List {
	encoded := binary.LittleEndian.AppendUint32(nil, version)
	for _, e := range entries {
		if e.Tag != User && e.Tag != Group {
			e.ID = noID
		}
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(e.Tag))
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(e.Perm))
		encoded = binary.LittleEndian.AppendUint32(encoded, e.ID)
	}
	return List(encoded)
}

// OfMode returns the list that says no more than a mode.
func OfMode(mode uint32) List {
	return Of(Entry{Tag: Owner}, Entry{Tag: OwningGroup}, Entry{Tag: Others}).WithMode(mode)
}

func (l List) entries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for at := headerSize; at+entrySize <= len(l); at += entrySize {
			raw, order := []byte(l[at:at+entrySize]), binary.LittleEndian
			if !yield(Entry{Tag(order.Uint16(raw)), uint32(order.Uint16(raw[2:])), order.Uint32(raw[4:])}) {
				return
			}
		}
	}
}

// Parse checks a list that comes from outside, by the rules of Linux. The error is an errno.
func Parse(value []byte) (List, error) {
	switch {
	case len(value) > MaxSize:
		return "", syscall.E2BIG
	case len(value) == 0:
		return "", nil
	case len(value)%entrySize != headerSize || binary.LittleEndian.Uint32(value) != version:
		return "", syscall.EINVAL
	case len(value) == headerSize:
		return "", nil
	}
	var entries []Entry
	var seen, last Tag
	for e := range List(value).entries() {
		named, oneTag := e.Tag == User || e.Tag == Group, e.Tag != 0 && e.Tag <= Others && e.Tag&(e.Tag-1) == 0
		if !oneTag || e.Tag < last || e.Tag == last && !named || named && e.ID == noID || e.Perm > 7 {
			return "", syscall.EINVAL
		}
		entries, seen, last = append(entries, e), seen|e.Tag, e.Tag
	}
	required := Owner | OwningGroup | Others
	if seen&(User|Group) != 0 {
		required |= Mask
	}
	if seen&required != required {
		return "", syscall.EINVAL
	}
	return Of(entries...), nil
}

// extended reports whether a valid list says more than a mode can. Exactly such lists have a mask.
func (l List) extended() bool { return len(l) > headerSize+3*entrySize }

// shift returns where in a mode an entry's permissions are repeated, if they are.
func (l List) shift(tag Tag) (bits int, repeated bool) {
	switch {
	case tag == Owner:
		return 6, true
	case tag == Mask, tag == OwningGroup && !l.extended():
		return 3, true
	}
	return 0, tag == Others
}

// permissions returns the nine bits of the mode that the list implies.
func (l List) permissions() (mode uint32) {
	for e := range l.entries() {
		bits, repeated := l.shift(e.Tag)
		if repeated {
			mode |= e.Perm << bits
		}
	}
	return mode
}

// WithMode returns the access list of a file that has the given mode.
func (l List) WithMode(mode uint32) List {
	if l == "" {
		return ""
	}
	var entries []Entry
	for e := range l.entries() {
		bits, repeated := l.shift(e.Tag)
		if repeated {
			e.Perm = mode >> bits & 7
		}
		entries = append(entries, e)
	}
	return Of(entries...)
}

// Stored returns what an inode keeps of a valid access list. That is nothing if the mode says it all.
func (l List) Stored() List {
	if !l.extended() {
		return ""
	}
	return l.WithMode(0)
}

// ModeAfter returns a file's mode once it has been given this access list.
func (l List) ModeAfter(mode uint32) uint32 {
	if l == "" {
		return mode
	}
	return mode&^0o777 | l.permissions()
}

// NewMode returns the mode of a file that is made under this default list. The umask
// counts only if there is no list.
func (l List) NewMode(asked, umask uint32) uint32 {
	if l == "" {
		return asked &^ (umask & 0o777)
	}
	return asked & l.ModeAfter(asked)
}

// ForAnyGroup returns permissions that give nobody more than these do, whichever group the file has. Named entries keep theirs.
func (f File) ForAnyGroup() File {
	least := uint32(7)
	list := cmp.Or(f.List, OfMode(f.Mode)).WithMode(f.Mode)
	entries := slices.Collect(list.entries())
	for _, e := range entries {
		if e.Tag != Owner && e.Tag != User {
			least &= e.Perm
		}
	}
	for i, e := range entries {
		if e.Tag == OwningGroup || e.Tag == Others {
			entries[i].Perm = least
		}
	}
	list = Of(entries...)
	if f.Mode = list.ModeAfter(f.Mode); f.List != "" {
		f.List = list
	}
	return f
}
