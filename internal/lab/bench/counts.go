package bench

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// counters may itself take a call, to open the mount's root.
func (m Mount) counters() client.Counters {
	counters, _ := control.Counters(string(m))
	return counters
}

func (l library) counters() client.Counters { return l.client.Counters() }

// callsOf returns a client's calls to servers, by method, if it knows them.
func callsOf(files FS) map[string]uint64 {
	if node, ok := files.(Node); ok {
		return node.counters().Calls
	}
	return nil
}

// A requestCounter counts what the kernel sends to one FUSE mount, of any file system.
// It holds a perf event for each processor. It needs root, and a kernel with FUSE's tracepoints.
type requestCounter []int

// requestTracepoint returns the tracepoint's number. It reads that from a mount
// of tracefs that is attached nowhere, since not every machine has one.
func requestTracepoint() ([]byte, error) {
	system, err := unix.Fsopen("tracefs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(system)
	if err := unix.FsconfigCreate(system); err != nil {
		return nil, err
	}
	top, err := unix.Fsmount(system, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(top)
	return os.ReadFile(fmt.Sprintf("/proc/self/fd/%d/events/fuse/fuse_request_send/id", top))
}

func newRequestCounter(client FS) (counter requestCounter, err error) {
	dir, err := pathOn(client, ".")
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	var system unix.Statfs_t
	id, err := requestTracepoint()
	if err = errors.Join(err, unix.Stat(dir, &stat), unix.Statfs(dir, &system)); err != nil {
		return nil, err
	}
	if system.Type != unix.FUSE_SUPER_MAGIC {
		return nil, fmt.Errorf("%s is not served through FUSE", dir)
	}
	event := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT}
	if _, err := fmt.Sscan(string(id), &event.Config); err != nil {
		return nil, err
	}
	// A connection has its device's number, whose major part is 0.
	filter := fmt.Sprint("connection == ", unix.Minor(stat.Dev))
	online, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*/topology")
	for _, name := range online {
		var processor int
		_, _ = fmt.Sscanf(name, "/sys/devices/system/cpu/cpu%d", &processor) // The pattern ensures a number.
		fd, err := unix.PerfEventOpen(&event, -1, processor, -1, unix.PERF_FLAG_FD_CLOEXEC)
		if err == nil {
			counter = append(counter, fd)
			err = unix.IoctlSetString(fd, unix.PERF_EVENT_IOC_SET_FILTER, filter)
		}
		if err != nil {
			counter.close()
			return nil, err
		}
	}
	return counter, nil
}

func (c requestCounter) total() (sum uint64) {
	for _, fd := range c {
		var count [8]byte
		_, _ = unix.Read(fd, count[:]) // It fails only if the buffer is too small.
		sum += binary.NativeEndian.Uint64(count[:])
	}
	return sum
}

func (c requestCounter) close() {
	for _, fd := range c {
		_ = unix.Close(fd)
	}
}

// countRequests starts counting for the writer and the reader. Where the kernel
// cannot count, the results lack that figure.
func (r *run) countRequests() (stop func()) {
	r.requests = map[int]requestCounter{}
	for client := range r.reader() + 1 {
		r.requests[client], _ = newRequestCounter(r.Clients[client])
	}
	return func() {
		for _, counter := range r.requests {
			counter.close()
		}
	}
}
