package control

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/realm"
)

// The kernel tells a mount its caller's user and first group, but not the other groups. So a
// command proves those before it sends a message. For each group it opens a made-up file in
// .snap that only the group may write. The kernel checks that right, and passes on only the
// opens that it allows. The file's name holds a token, which the message repeats.
//
// Nor does the kernel hold an ioctl to a mount's being read-only, and a mount cannot see how it has
// been bound or remounted. So before a change, a command opens one more such file for writing.

// Claim says that whoever knows the token belongs to the group, or else that she has
// reached the directory through a mount that is not read-only.
type Claim struct {
	Group    uint32
	Writable bool
	Token    uint64
}

const (
	// Noted is a mount's answer to the open of a claim. The kernel never gives it.
	Noted = syscall.EALREADY
	// errUnproved is its answer to a change without the proof.
	errUnproved = syscall.ENOKEY
	// ErrUnprovedGroups is its answer to a diff that depends on groups which it can neither see nor has had proved.
	ErrUnprovedGroups = syscall.EIDRM
)

// Unproved is the group of a claim that admits to further groups, as in a user namespace that hides their numbers.
const Unproved = 1<<32 - 1

// A claim cannot be a snapshot's name, which would have a second underscore.
const (
	groupPrefix    = "_group:"
	groupFormat    = groupPrefix + "%d:%x"
	writablePrefix = "_writable:"
	writableFormat = writablePrefix + "%x"
)

func (c Claim) name() string {
	if c.Writable {
		return fmt.Sprintf(writableFormat, c.Token)
	}
	return fmt.Sprintf(groupFormat, c.Group, c.Token)
}

// ParseClaim returns the claim that a name in .snap makes, if any.
func ParseClaim(name string) (c Claim, ok bool) {
	var err error
	switch { // Every lookup comes here, and scanning is slow.
	case strings.HasPrefix(name, groupPrefix):
		_, err = fmt.Sscanf(name, groupFormat, &c.Group, &c.Token)
	case strings.HasPrefix(name, writablePrefix):
		c.Writable = true
		_, err = fmt.Sscanf(name, writableFormat, &c.Token)
	default:
		return Claim{}, false
	}
	return c, err == nil && c.name() == name
}

// GroupsVariable names the environment variable in which 'realmfs pin' lists its user's groups, since its user namespace
// hides their numbers. They are only candidates: the kernel checks each claim.
const GroupsVariable = "REALMFS_GROUPS"

// Groups returns the numbers of the groups that this process may be in.
func Groups() []int {
	groups, _ := os.Getgroups()
	groups = append(groups, numbersIn(os.Getenv(GroupsVariable))...)
	slices.Sort(groups)
	return slices.Compact(groups)
}

// heldGroups has one number for each further group. In a task, getgroups can give more (package listener).
func heldGroups() (groups []int) {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		groups, _ = os.Getgroups()
	}
	_, line, _ := strings.Cut(string(status), "\nGroups:")
	line, _, _ = strings.Cut(line, "\n")
	return append(groups, numbersIn(line)...)
}

func numbersIn(text string) (numbers []int) {
	for word := range strings.FieldsSeq(text) {
		if number, err := strconv.Atoi(word); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// isTrueRoot is false of root of a user namespace, who may be an ordinary user to a mount.
func isTrueRoot() bool {
	if os.Geteuid() != 0 {
		return false
	}
	ids, _ := os.ReadFile("/proc/self/uid_map") // A needless proof does no harm.
	return slices.Equal(strings.Fields(string(ids)), []string{"0", "0", "4294967295"})
}

// prove returns the token, and for a change why the mount could not be proved writable. A
// group's proof that fails only leaves the caller with fewer rights.
func prove(dir *os.File, change bool) (token uint64, readOnly error) {
	var groups []int
	needsGroups := !isTrueRoot()
	if needsGroups {
		groups = Groups()
	}
	if !change && len(groups) == 0 {
		return 0, nil
	}
	snap := int(dir.Fd()) // A directory in a snapshot has no .snap, and takes claims itself. To look for one would fail a strict task.
	if !isInSnapshot(snap) {
		if opened, err := unix.Openat(snap, realm.SnapDir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
			defer unix.Close(opened)
			snap = opened
		}
	}
	var random [8]byte
	rand.Read(random[:])
	token = binary.BigEndian.Uint64(random[:])
	if change {
		readOnly = Claim{Writable: true, Token: token}.make(snap)
	}
	proved := slices.DeleteFunc(groups, func(group int) bool { return Claim{Group: uint32(group), Token: token}.make(snap) != nil })
	held := heldGroups()
	// The mount knows the first group, which a namespace may call 0.
	isUnknown := func(group int) bool { return !slices.Contains(proved, group) && (group != 0 || os.Getegid() != 0) }
	if needsGroups && len(proved) < len(held) && slices.ContainsFunc(held, isUnknown) {
		_ = Claim{Group: Unproved, Token: token}.make(snap) // Its lookup is enough.
	}
	return token, readOnly
}

// SnapshotBit is set in the st_ino of all that lies in a snapshot.
const SnapshotBit = 1 << 62

// isInSnapshot asks no server.
func isInSnapshot(fd int) bool {
	var stat unix.Statx_t
	return unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat) == nil && stat.Ino&SnapshotBit != 0
}

// make returns nil if a mount has taken note of the claim.
func (c Claim) make(dir int) error {
	fd, err := unix.Openat(dir, c.name(), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	switch {
	case err == nil:
		_ = unix.Close(fd) // This is some other file system.
		return ErrNotMounted
	case errors.Is(err, Noted):
		return nil
	}
	return err
}
