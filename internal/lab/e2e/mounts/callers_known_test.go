//go:build knownbugs

package mounts

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestNoReadActsInTheFormerParentOfARemovedDirectory(t *testing.T) {
	t.Parallel()
	known.Bug(t, "mount-dotdot-acts-in-old-parent", func(t *testing.T) { playAll(t, scenario{"read", testReadAboveRemoved}) })
}

func testReadAboveRemoved(t *testing.T, d dirs) {
	shot := holdShot(t, d)
	check(t, errors.Join(os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"), os.RemoveAll(d.a+"/sq2/shot")))
	if notes, _ := os.ReadFile(from(shot, "/../notes")); string(notes) == "sq1" {
		t.Error("the former parent's notes were read")
	}
	wantErrno(t, syscall.Stat(from(shot, "/notes"), new(syscall.Stat_t)), syscall.ENOENT)
	check(t, syscall.Fstat(int(shot.Fd()), new(syscall.Stat_t)))
	wantFile(t, d.b+"/sq1/notes", "sq1")
}

func TestAResetLetsNoUnseenProgramGoOnWithoutItsLock(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.Bug(t, "lock-holder-goes-on-after-a-reset", func(t *testing.T) { testResetBesideLockHolder(t, startInContainers(t)) })
}

func TestAnOpenFileWithManyLinksKeepsItsPath(t *testing.T) {
	t.Parallel()
	known.Bug(t, "file-with-many-links-loses-its-path", func(t *testing.T) {
		playAll(t, scenario{"links", func(t *testing.T, d dirs) {
			write(t, d.a+"/program", "code")
			program := open(t, d.a+"/program", os.O_RDONLY)
			for i := range 20 {
				check(t, unix.Linkat(unix.AT_FDCWD, reopen(program), unix.AT_FDCWD, fmt.Sprint(d.a, "/", i), unix.AT_SYMLINK_FOLLOW))
			}
			check(t, syscall.Stat(d.a+"/program", new(syscall.Stat_t)))
			if path := pathOf(t, program); path != d.a+"/program" {
				t.Errorf("the open file is said to be %s", path)
			}
		}})
	})
}

func TestAWriteByAnUnseenMemberOfItsGroupLeavesAFileSetgid(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.Bug(t, "second-group-clears-setgid", func(t *testing.T) { playInContainers(t, scenario{"write", testWriteByMember}) })
}

func TestAnUnseenRootNeedsItsCapabilityToo(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.RacyBug(t, "unseen-root-passes-for-the-former-owner", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
		proc := t.TempDir()
		check(t, unix.Mount("/proc", proc, "", unix.MS_BIND, ""))
		blind := mountInPidNamespace(t, cluster, "--host-proc", proc)
		check(t, unix.Unmount(proc, unix.MNT_DETACH))
		testRootAsFormerOwner(t, dirs{cluster.MountPath(0), blind})
	})
}

func TestAnUnseenCallerReadsNoACLAfterItsRemoval(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.RacyBug(t, "removed-acl-shows-in-a-container", func(t *testing.T) {
		playInContainers(t, scenario{"getxattr", func(t *testing.T, d dirs) {
			path := d.a + "/file"
			write(t, path, "")
			check(t, errors.Join(unix.Setxattr(path, acl.AccessName, sharedWith(newOwner), 0), unix.Removexattr(path, acl.AccessName)))
			_, err := unix.Getxattr(path, acl.AccessName, make([]byte, page))
			wantErrno(t, err, syscall.ENODATA)
		}})
	})
}
