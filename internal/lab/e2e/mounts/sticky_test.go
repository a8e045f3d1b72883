package mounts

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// testStickyRace has a stranger keep renaming her file to a name that the other mount keeps creating.
func testStickyRace(t *testing.T, d dirs) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	const stranger, lasting = 1001, 3 * time.Second
	write(t, d.a+"/mine", "the stranger's")
	check(t, errors.Join(os.Chown(d.a+"/mine", stranger, stranger), syscall.Chmod(d.a, 0o1777)))
	renames := repeat(lasting, func(int) error {
		_ = syscall.Rename(d.b+"/mine", d.b+"/job")
		_ = syscall.Rename(d.b+"/job", d.b+"/mine")
		return nil
	})
	together(t, func() error {
		runtime.LockOSThread() // The thread ends with the goroutine.
		return errors.Join(unix.Setfsuid(stranger), renames())
	}, repeat(lasting, func(int) error {
		file, err := os.OpenFile(d.a+"/job", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if errors.Is(err, os.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
		_, err = file.WriteString("saved")
		err = errors.Join(err, file.Close())
		if got, readErr := os.ReadFile(d.a + "/job"); string(got) != "saved" {
			return errors.Join(fmt.Errorf("the saved file now holds %q", got), err, readErr)
		}
		return errors.Join(err, os.Remove(d.a+"/job"))
	}))
}
