// Package users names the users of this machine, also those of LDAP and other directories.
package users

import (
	"cmp"
	"context"
	"hash/crc32"
	"os/exec"
	"os/user"
	"strconv"
	"strings"
	"time"
)

// lookupLimit keeps a directory server that is down from holding up a listing.
const lookupLimit = 2 * time.Second

// Mirrors hold snapshots under user numbers of their own, far above those that systems give out.
const (
	firstMirror = 0xfff00000
	mirrorMask  = 0x0007ffff
)

// OfMirror returns the user number of the mirror that has a name.
func OfMirror(name string) uint32 {
	return firstMirror | crc32.ChecksumIEEE([]byte(strings.ToLower(strings.TrimSpace(name))))&mirrorMask
}

// Names looks each user up once.
type Names map[uint32]string

// Of returns a user's name, or else the number.
func (names Names) Of(uid uint32) string {
	if uid&^mirrorMask == firstMirror {
		return "a mirror"
	}
	if names[uid] == "" {
		number := strconv.FormatUint(uint64(uid), 10)
		names[uid] = cmp.Or(lookUp(number), number)
	}
	return names[uid]
}

func lookUp(number string) string {
	if known, err := user.LookupId(number); err == nil {
		return known.Username
	}
	// The packaged program is static, so it reads only /etc/passwd by itself.
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	entry, _ := exec.CommandContext(ctx, "getent", "passwd", number).Output() // It prints nothing if it fails.
	name, _, _ := strings.Cut(string(entry), ":")
	return name
}
