package copier

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/acl"
)

// An ACL can deny what the mode grants, so dropping one could open a file to more users.
// The functions here find a mode that does not.

const (
	accessACL  = acl.AccessName
	defaultACL = acl.DefaultName
	nfsACL     = "system.nfs4_acl"

	groupAndOthers = 0o077
)

// allowedWithout returns the most that a mode may grant to the group and to others if an extended attribute is lost.
func allowedWithout(name string, value []byte) uint32 {
	switch {
	case name == accessACL:
		return leastGranted(value)
	case name == defaultACL || !strings.HasPrefix(name, "system.") && name != "security.NTACL":
		return groupAndOthers
	}
	return 0 // Another kind of ACL, which may deny anything.
}

// modeWith returns the mode that goes with an access ACL, which may be nil. A mount that
// does not enforce ACLs shows a narrower one, and setting that would change the ACL too.
func modeWith(value []byte, shown uint32) uint32 {
	list, _ := acl.Parse(value) // A faulty one leaves the mode alone.
	return list.ModeAfter(shown)
}

// leastGranted returns the rights that a POSIX ACL gives to every member of the file's
// group, and those that it gives to everybody else.
func leastGranted(value []byte) uint32 {
	list, _ := acl.Parse(value) // A faulty one grants nothing.
	return acl.File{Mode: list.ModeAfter(0), List: list}.SafeMode() & groupAndOthers
}

// repeatsMode reports whether an NFSv4 ACL names only the three classes of the mode, and passes
// nothing on to new files. NFSv4 shows such an ACL for every file. The numbers are big-endian:
//
//	| count: 4 | and for each entry: | type: 4 | flags: 4 | rights: 4 | length: 4 | who, padded to 4 |
func repeatsMode(acl []byte) bool {
	const header, fixed, inherited = 4, 16, 0x3
	if len(acl) < header {
		return false
	}
	for acl = acl[header:]; len(acl) >= fixed; {
		flags, length := binary.BigEndian.Uint32(acl[4:]), uint64(binary.BigEndian.Uint32(acl[12:]))
		size := fixed + (length+3)&^3
		if size > uint64(len(acl)) || flags&inherited != 0 ||
			!slices.Contains([]string{"OWNER@", "GROUP@", "EVERYONE@"}, string(acl[fixed:fixed+length])) {
			return false
		}
		acl = acl[size:]
	}
	return len(acl) == 0
}
