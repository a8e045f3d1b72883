//go:build heavy

package mounts

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Each file's name says which version had been published when its create began, so it must not be found in an older one.
func TestKernelCacheSavesThroughNoOldNameAfterPauses(t *testing.T) {
	c := withKernelCache(t)
	const versions = 12
	var published, saves, refusals atomic.Int64
	reader := func() error {
		if err := unix.Access(c.b+"/show/shot/none", unix.F_OK); !errors.Is(err, syscall.ENOENT) {
			return fmt.Errorf("a missing file gave %w", err)
		}
		time.Sleep(100 * time.Microsecond)
		return nil
	}
	saver := func() error {
		err := unix.Mknod(fmt.Sprint(c.b, "/show/shot/", published.Load(), " ", saves.Add(1)), unix.S_IFREG|0o644, 0)
		if errors.Is(err, syscall.ESTALE) {
			refusals.Add(1)
			return nil
		}
		return err
	}
	check(t, os.Remove(c.a+"/show/shot/frame"))
	beside(t, func() (err error) {
		for version := int64(0); version < versions && err == nil; version++ {
			former := fmt.Sprint(c.a, "/", version)
			err = os.Mkdir(former, 0o755)
			if time.Sleep(3500 * time.Millisecond); version%3 != 0 { // Names are kept again by now.
				err = errors.Join(err, c.cluster.Pause(cachingMount))
			}
			err = errors.Join(err, unix.Renameat2(unix.AT_FDCWD, former, unix.AT_FDCWD, c.a+"/show/shot", unix.RENAME_EXCHANGE))
			published.Store(version + 1)
			err = errors.Join(err, c.cluster.Resume(cachingMount))
		}
		return err
	}, reader, reader, saver, saver)
	for version := range int64(versions) {
		entries, err := os.ReadDir(fmt.Sprint(c.a, "/", version))
		check(t, err)
		for _, entry := range entries {
			var known int64
			if _, err := fmt.Sscan(entry.Name(), &known); err != nil || known > version {
				t.Fatalf("version %d has the file %q", version, entry.Name())
			}
		}
	}
	t.Logf("%d saves, %d refused", saves.Load(), refusals.Load())
}
