package copier

import (
	"errors"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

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

// hiddenIDs asks a mount of realmfs for a file's true owner and group. They are empty on any other file system.
func (n *node) hiddenIDs() (ids [2]string) {
	value := make([]byte, 32)
	if err := retry(func() error { _, err := unix.Getxattr(n.path(), realm.OwnerXattr, value); return err }); err == nil {
		ids[0], ids[1], _ = strings.Cut(unix.ByteSliceToString(value), ":")
	}
	return ids
}

func sameHidden(a, b *node, which int) bool {
	id := a.hiddenIDs()[which]
	return id != "" && id == b.hiddenIDs()[which]
}

func sameOwner(a, b *node) bool {
	return a.stat.Uid == b.stat.Uid && (a.stat.Uid != unmappedUID() || sameHidden(a, b, 0))
}

func sameGroup(a, b *node) bool {
	return a.stat.Gid == b.stat.Gid && (a.stat.Gid != unmappedGID() || sameHidden(a, b, 1))
}
