package private

import (
	"encoding/binary"
	"errors"
	"os"
	"os/user"
	"path/filepath"
	"syscall"
	"testing"
)

// allow gives a directory the ACL that `setfacl -m u:61001:PERMISSIONS` would.
func allow(t *testing.T, dir string, permissions uint16) {
	const owner, named, group, mask, other, nobody = 0x01, 0x02, 0x04, 0x10, 0x20, ^uint32(0)
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{owner, 7, nobody}, {named, permissions, 61001}, {group, 5, nobody}, {mask, 5 | permissions, nobody}, {other, 5, nobody}} {
		acl, _ = binary.Append(acl, binary.LittleEndian, entry)
	}
	if err := syscall.Setxattr(dir, "system.posix_acl_access", acl, 0); err != nil {
		t.Fatal(err)
	}
}

func TestADirectoryIsSharedIfItsACLLetsAnotherUserWrite(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "scratch")
	if err := os.MkdirAll(filepath.Join(dir, "below"), 0o755); err != nil {
		t.Fatal(err)
	}
	allow(t, dir, 5)
	if err := CheckContents(dir); err != nil {
		t.Fatalf("another user may only read: %v", err)
	}
	allow(t, dir, 7)
	for _, path := range []string{dir, filepath.Join(dir, "below")} {
		if err := CheckContents(path); !errors.Is(err, ErrShared) {
			t.Errorf("%s: got %v, though another user may write", path, err)
		}
	}
}

// Root's group is never excused, so root gives the directory to daemon, who has a group of its own.
func TestAnACLCountsThoughTheGroupIsTheOwners(t *testing.T) {
	dir := t.TempDir()
	allow(t, dir, 7)
	if os.Geteuid() == 0 {
		if err := os.Chown(dir, 1, 1); err != nil {
			t.Fatal(err)
		}
	}
	if info, err := os.Stat(dir); err != nil || !othersMayWrite(dir, info) {
		t.Errorf("the directory counts as private, or Stat gives %v", err)
	}
}

func TestAGroupIsTheOwnersOnlyIfNobodyElseIsInIt(t *testing.T) {
	ann := &user.User{Username: "ann", Uid: "1000", Gid: "1000"}
	const alone = "root:x:0:0::/root:/bin/sh\nann:x:1000:1000::/home/ann:/bin/sh\n"
	for _, c := range []struct {
		users, groups string
		want          bool
	}{
		{alone, "ann:x:1000:\nstaff:x:50:ann,bob\n", true},
		{alone, "ann:x:1000:ann\n", true},
		{alone, "ann:x:1000:bob\n", false},
		{alone, "ann:x:1000:\nalias:x:1000:bob\n", false},
		{alone + "bob:x:1001:1000::/home/bob:/bin/sh\n", "ann:x:1000:\n", false},
		{alone, "staff:x:50:\n", false},
	} {
		if got := isOnlyMember(ann, c.users, c.groups); got != c.want {
			t.Errorf("got %v with the users %q and the groups %q", got, c.users, c.groups)
		}
	}
}
