//go:build knownbugs

package mounts

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestABindFollowsItsOwnMountsRenameBesideAStat(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.RacyBug(t, "own-rename-beside-a-stat-unmounts-volumes", func(t *testing.T) {
		_, d := startAsRoot(t, 1)
		shot, final := d.a+"/shot", d.a+"/final"
		check(t, os.MkdirAll(shot+"/assets", 0o755))
		bindOver(t, shot+"/assets")
		beside(t, func() (err error) {
			for i := 0; i < 200 && err == nil; i++ {
				err = errors.Join(unix.Rename(shot, final), unix.Rename(final, shot))
			}
			return err
		}, slices.Repeat([]func() error{func() error { return allow(unix.Access(shot, unix.F_OK), syscall.ENOENT) }}, 6)...)
		check(t, checkBind(shot+"/assets"))
	})
}
