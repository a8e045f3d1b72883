package copier

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/realm"
)

// A user namespace shows all the ids that it does not map as one number. So that number says nothing of a file.

var errUnmapped = errors.New("this user namespace does not show which it is")

var (
	unmappedUID = sync.OnceValue(func() uint32 { return unmapped("uid") })
	unmappedGID = sync.OnceValue(func() uint32 { return unmapped("gid") })
)

// unmapped returns that number, or one that no file has if all ids are mapped.
func unmapped(kind string) uint32 {
	ranges, err := os.ReadFile("/proc/self/" + kind + "_map") // A kernel without user namespaces has none.
	if err != nil || slices.Contains(strings.Fields(string(ranges)), "4294967295") {
		return math.MaxUint32
	}
	text, _ := os.ReadFile("/proc/sys/kernel/overflow" + kind)
	if id, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 32); err == nil {
		return uint32(id)
	}
	return 65534
}

// likeness is how an attribute of two files compares.
type likeness int

const (
	different likeness = iota
	unknown            // They look the same, but the namespace hides what they are.
	same
)

// The fields of realm.OwnerXattr.
const (
	ownerField = iota
	groupField
	accessField
	defaultField
	fieldCount
)

// trueIDs are empty unless the file is in realmfs.
func (n *node) trueIDs() (fields [fieldCount]string) {
	value := make([]byte, 256)
	if err := retry(func() error { _, err := unix.Getxattr(n.path(), realm.OwnerXattr, value); return err }); err == nil {
		copy(fields[:], strings.Split(unix.ByteSliceToString(value), ":"))
	}
	return fields
}

func compareField(a, b *node, field int, lookSame, hidden bool) likeness {
	if lookSame && hidden {
		ours, theirs := a.trueIDs()[field], b.trueIDs()[field]
		if ours == "" || theirs == "" {
			return unknown
		}
		lookSame = ours == theirs
	}
	if lookSame {
		return same
	}
	return different
}

func compareOwners(a, b *node) likeness {
	return compareField(a, b, ownerField, a.stat.Uid == b.stat.Uid, a.stat.Uid == unmappedUID())
}

func compareGroups(a, b *node) likeness {
	return compareField(a, b, groupField, a.stat.Gid == b.stat.Gid, a.stat.Gid == unmappedGID())
}

// compareValues compares an extended attribute. Nil means that a file lacks it.
func compareValues(a, b *node, name string, ours, theirs []byte) likeness {
	field := accessField
	if name == defaultACL {
		field = defaultField
	}
	return compareField(a, b, field, (ours == nil) == (theirs == nil) && bytes.Equal(ours, theirs), acl.IsName(name) && namesUnmapped(ours))
}

func sameXattrs(a, b *node, ours, theirs map[string][]byte) bool {
	for name := range ours {
		if compareValues(a, b, name, ours[name], theirs[name]) != same {
			return false
		}
	}
	return len(ours) == len(theirs)
}

// namesUnmapped reports whether an ACL has an entry for a user or group with the id -1.
func namesUnmapped(value []byte) bool {
	const header, entry = 4, 8
	for at := header; at+entry <= len(value); at += entry {
		tag, id := acl.Tag(binary.LittleEndian.Uint16(value[at:])), binary.LittleEndian.Uint32(value[at+4:])
		if (tag == acl.User || tag == acl.Group) && id == math.MaxUint32 {
			return true
		}
	}
	return false
}
