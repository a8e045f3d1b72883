package bench

import (
	"errors"
	"path"

	"golang.org/x/sys/unix"
)

// errUnmounted marks an answer from the empty directory that a mount has left behind. The file system under test did not give it.
var errUnmounted = errors.New("the mount has gone")

// devices has the device that each mount showed when a run began.
type devices map[Mount]uint64

func devicesOf(clients []FS) devices {
	all := devices{}
	for _, client := range clients {
		if mount, ok := client.(Mount); ok {
			if device, err := mount.device(); err == nil {
				all[mount] = device
			}
		}
	}
	return all
}

// isUnmounted is true only if it is certain that the client's directory no longer leads to its file system.
func (d devices) isUnmounted(client FS) bool {
	mount, _ := client.(Mount)
	before, known := d[mount]
	now, err := mount.device()
	return known && err == nil && now != before
}

// device sends the file system no request about its top. For a directory that is missing, it is that of the nearest above.
func (m Mount) device() (uint64, error) {
	var stat unix.Statx_t
	err := call("statx", string(m), func() error { return unix.Statx(unix.AT_FDCWD, string(m), unix.AT_STATX_DONT_SYNC, 0, &stat) })
	if parent := Mount(path.Dir(string(m))); errors.Is(err, unix.ENOENT) && parent != m {
		return parent.device()
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), err
}
