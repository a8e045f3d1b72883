package listener

import (
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// The kernel keeps a directory's locks on its own inode, and tells no FUSE mount. A live directory with a bind inside it, and all
// below it, has other inodes in each task. Its lock would exclude nobody, so it is refused. The listener never waits for a lock.

// ViewNames tells the root of such a bind, in a table of mounts: it lies at or below .../GatePrefix*/*LiveSuffix, with no later gate.
type ViewNames struct{ GatePrefix, LiveSuffix string }

func (v ViewNames) isLive(m *mountinfo.Info) bool {
	gate := strings.LastIndex(m.Root, "/"+v.GatePrefix)
	names := strings.Split(m.Root[gate+1:], "/")
	return gate >= 0 && len(names) > 1 && strings.HasSuffix(names[1], v.LiveSuffix)
}

func (l *listener) judgeLock(c *call) answer {
	var stat unix.Statx_t
	file, err := c.descriptor(int32(c.args[0]))
	if errors.Is(err, unix.EBADF) {
		return proceed
	} else if err == nil {
		defer unix.Close(file)
		if stat, err = identify(file); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR {
			return proceed
		}
	}
	table, err := os.Open(c.proc("mountinfo"))
	if err != nil {
		return failure(unix.ENOLCK)
	}
	defer table.Close()
	mounts, err := mountinfo.GetMountsFromReader(table, nil)
	if err != nil || slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		// A descriptor that cannot be examined may be of any mount that no other covers.
		covers := func(other *mountinfo.Info) bool { return other.Parent == m.ID && other.Mountpoint == m.Mountpoint }
		return l.views.isLive(m) && (stat.Mnt_id == uint64(m.ID) || stat.Mask == 0 && !slices.ContainsFunc(mounts, covers))
	}) {
		return failure(unix.ENOLCK)
	}
	return proceed
}
