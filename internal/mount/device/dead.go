package device

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ProbeXattr is an extended attribute for which a living mount answers at once, whatever its servers do.
// The kernel takes no lock for it, and checks no permission.
const ProbeXattr = "system.realmfs.probe"

// ClearDead removes a mount of the given FUSE subtype from a directory, if its process has died or does not answer in time.
// A killed process can keep its connection while a thread waits in the kernel (guard.go). Its callers are then freed.
func ClearDead(dir, subtype string, patience time.Duration) error {
	if !isMountPoint(dir, "fuse."+subtype) {
		return nil
	}
	answered := make(chan error, 1)
	go func() { // It ends with the connection at the latest.
		_, err := unix.Getxattr(dir, ProbeXattr, nil)
		answered <- err
	}()
	select {
	case err := <-answered:
		if !errors.Is(err, unix.ENOTCONN) && !errors.Is(err, unix.ECONNABORTED) {
			return nil
		}
	case <-time.After(patience):
		if err := abort(dir); err != nil {
			return fmt.Errorf("the mount at %s does not answer, and needs 'umount -f': %w", dir, err)
		}
	}
	return Detach(dir)
}

func abort(dir string) error {
	number, err := deviceNumber(unix.AT_FDCWD, dir)
	if err != nil {
		return err
	}
	file, err := openAbort(number)
	if err != nil {
		return err
	}
	_, err = file.WriteString("1")
	return errors.Join(err, file.Close())
}

// isMountPoint sends the mount no request.
func isMountPoint(dir, fileSystemType string) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, 0, &stat)
	if err != nil || stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return false
	}
	mounts, _ := os.ReadFile(mountTable)
	for line := range strings.Lines(string(mounts)) {
		if strings.Contains(line, asListed(unix.Mkdev(stat.Dev_major, stat.Dev_minor))) {
			return strings.Contains(line, " - "+fileSystemType+" ")
		}
	}
	return false
}
