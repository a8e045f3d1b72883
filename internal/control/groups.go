package control

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/realm"
)

// The kernel tells a mount its caller's user and first group, but not the other groups. So a
// command proves those before it sends a message. For each group it opens a made-up file in
// .snap that only the group may write. The kernel checks that right, and passes on only the
// opens that it allows. The file's name holds a token, which the message repeats.

// Claim says that whoever knows the token belongs to the group.
type Claim struct {
	Group uint32
	Token uint64
}

// A claim cannot be a snapshot's name, which would have a second underscore.
const (
	claimPrefix = "_group:"
	claimFormat = claimPrefix + "%d:%x"
)

func (c Claim) name() string { return fmt.Sprintf(claimFormat, c.Group, c.Token) }

// ParseClaim returns the claim that a name in .snap makes, if any.
func ParseClaim(name string) (c Claim, ok bool) {
	if !strings.HasPrefix(name, claimPrefix) { // Every lookup comes here, and scanning is slow.
		return Claim{}, false
	}
	_, err := fmt.Sscanf(name, claimFormat, &c.Group, &c.Token)
	return c, err == nil && c.name() == name
}

// proveGroups returns the token. A proof that fails only leaves the caller with fewer rights.
func proveGroups(dir *os.File) uint64 {
	groups, _ := os.Getgroups()
	if os.Geteuid() == 0 || len(groups) == 0 {
		return 0
	}
	snap, err := unix.Openat(int(dir.Fd()), realm.SnapDir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(snap)
	} else {
		snap = int(dir.Fd()) // A directory in a snapshot has no .snap, and takes claims itself.
	}
	var random [8]byte
	rand.Read(random[:])
	token := binary.BigEndian.Uint64(random[:])
	for _, group := range groups {
		// A mount takes note of the open, and then refuses it.
		fd, err := unix.Openat(snap, Claim{uint32(group), token}.name(), unix.O_WRONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			_ = unix.Close(fd) // This is some other file system.
		}
	}
	return token
}
