package copier

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestTheModeInPlaceOfAnACLLetsNobodyElseIn(t *testing.T) {
	labtest.NeedTool(t, "setfacl")
	for text, want := range map[string]uint32{
		"g::-,g:77:rw,o::-":         0o00,
		"g::r,u:12:rw,o::r":         0o44,
		"g::rw,u:12:-,o::r":         0o00,
		"g::rw,g:77:-,o::r":         0o60,
		"g::rwx,u:12:rx,m::r,o::rx": 0o44,
		"g::rw,m::r,o::rw":          0o46,
	} {
		dir, acl := t.TempDir(), make([]byte, 100)
		labtest.Shell(t, dir, "touch f; setfacl --set u::rw,"+text+" f")
		size, err := unix.Getxattr(dir+"/f", accessACL, acl)
		if got := allowedWithout(accessACL, acl[:max(size, 0)]); err != nil || got != want {
			t.Errorf("%s allows %o (%v), want %o", text, got, err, want)
		}
	}
	for name, want := range map[string]uint32{accessACL: 0, nfsACL: 0, "security.NTACL": 0, defaultACL: 0o77, "user.take": 0o77} {
		if got := allowedWithout(name, []byte("unknown")); got != want {
			t.Errorf("the loss of %s allows %o, want %o", name, got, want)
		}
	}
}

func TestOnlyAnNFSACLThatRepeatsTheModeIsLeftOut(t *testing.T) {
	encode := func(flags uint32, names ...string) []byte {
		acl := binary.BigEndian.AppendUint32(nil, uint32(len(names)))
		for _, name := range names {
			acl, _ = binary.Append(acl, binary.BigEndian, []uint32{0, flags, 1, uint32(len(name))})
			acl = append(append(acl, name...), make([]byte, -len(name)&3)...)
		}
		return acl
	}
	plain := encode(0, "OWNER@", "GROUP@", "EVERYONE@")
	if !repeatsMode(plain) {
		t.Error("the plain ACL counts")
	}
	for i, acl := range [][]byte{nil, plain[:len(plain)-1], encode(0, "OWNER@", "ann@studio"), encode(1, "GROUP@")} {
		if repeatsMode(acl) {
			t.Errorf("ACL %d does not count", i)
		}
	}
}
