//go:build knownbugs

package mounts

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestAnUntracedPlainWriteGoesOnAfterAnotherMountsTruncation(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.Bug(t, "untraced-write-at-a-former-end-gets-eintr", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
		untraced, log := mountUntraced(t, cluster), cluster.MountPath(0)+"/log"
		file := open(t, untraced+"/log", os.O_CREATE|os.O_WRONLY)
		writeAt(t, file, 0, "old")
		check(t, errors.Join(file.Sync(), os.Truncate(log, 0)))
		_, err := unix.Pwrite(int(file.Fd()), []byte("new"), 3)
		check(t, errors.Join(err, file.Close()))
		wantFile(t, log, "\x00\x00\x00new")
	})
}
