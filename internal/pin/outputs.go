package pin

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// output is a file of a realmfs mount that the command inherits, open for writing. A mount may not know its writes to be the task's.
type output struct {
	fd        int
	device    device
	ino       uint64
	isClaimed bool // A mount's verdict covers it.
}

// inheritedOutputs asks no server.
func inheritedOutputs(table []*mountinfo.Info) (outputs []output, _ error) {
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name()) // The kernel has written it.
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err != nil || flags&unix.O_ACCMODE == unix.O_RDONLY {
			continue
		}
		stat, err := statKnown(fd)
		if err != nil {
			continue
		}
		o := output{fd: fd, device: device{int(stat.Dev_major), int(stat.Dev_minor)}, ino: stat.Ino}
		if stat.Mode&unix.S_IFMT == unix.S_IFREG && slices.ContainsFunc(table, o.isIn) {
			outputs = append(outputs, o)
		}
	}
	return outputs, err
}

func (o output) isIn(m *mountinfo.Info) bool {
	return m.FSType == fileSystemType && deviceOf(m) == o.device
}

// claimOutputs returns the inode numbers of those in a mount at which a task is about to begin.
func (l *layout) claimOutputs(m *mountinfo.Info) (inos []uint64) {
	for i, o := range l.outputs {
		if o.isIn(m) {
			l.outputs[i].isClaimed, inos = true, append(inos, o.ino)
		}
	}
	return inos
}

// syncOutputs confirms the outputs that no verdict covers. After a failure it also receives the errors
// of the others. Their mount would otherwise refuse all changes, since no program would ever be told.
func (l *layout) syncOutputs(hasFailed bool) (failures error) {
	for _, o := range l.outputs {
		if o.isClaimed && !hasFailed {
			continue
		}
		if err := unix.Fsync(o.fd); err != nil && !o.isClaimed {
			failures = errors.Join(failures, fmt.Errorf("the command's writes to descriptor %d cannot be confirmed: %w", o.fd, err))
		}
	}
	return failures
}
