package copies

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/purge"
)

// Each change comes after the last check that precedes the removal.
func TestAPurgeRemovesOnlyWhatItHasSurveyed(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	for name, c := range map[string]struct{ change, stays string }{
		"a link to a local directory": {`mv shot/z moved; ln -s "$PWD/elsewhere" shot/z`, "elsewhere/keep/frame"},
		"a link within the mount":     {`mv shot/z moved; ln -s ../other shot/z`, "other/keep/frame"},
		"a link in place of the top":  {`mv shot moved; ln -s other shot`, "other/keep/frame"},
		"a directory in its place":    {`mv shot/z moved; mv other shot/z`, "shot/z/keep/frame"},
		"a directory moved in":        {`mv other shot/z/`, "shot/z/other/keep/frame"},
		"a new frame":                 {`echo new >shot/z/keep/new`, "shot/z/keep/new"},
		"a frame rendered again":      {`echo take two >shot/z/keep/frame`, "shot/z/keep/frame"},
		"a new snapshot":              {`mkdir shot/z/.snap/new`, "shot/z/keep/frame"},
		"a hold":                      {labtest.Binary(t) + ` snapshot hold shot/z/keep s`, "shot/z/keep/frame"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			here, there := cluster.MountPath(0)+"/"+name, cluster.MountPath(1)+"/"+name
			check(t, os.Mkdir(here, 0o755), os.Symlink(labtest.Dir(t), here+"/elsewhere"))
			labtest.Shell(t, here, `for d in shot/a shot/z/keep other/keep elsewhere/keep; do mkdir -p $d; echo old >$d/frame; done
				mkdir shot/a/.snap/s shot/z/keep/.snap/s`)
			tree, err := purge.Open(here + "/shot")
			check(t, err)
			defer tree.Close()
			labtest.Shell(t, there, c.change)
			err = tree.Remove()
			if _, lost := os.Stat(there + "/" + c.stays); err == nil || lost != nil || len(tree.Deleted) > 0 {
				t.Errorf("the purge has deleted %v and given: %v", tree.Deleted, errors.Join(err, lost))
			}
		})
	}
}

func TestAPurgeRemovesManyFilesInOneCommit(t *testing.T) {
	t.Parallel()
	const files = 600
	top := labtest.Start(t, local.Options{Mounts: 1}).MountPath(0)
	// The mount point is called 0, as one file in each directory is.
	labtest.Shell(t, top, fmt.Sprintf(`for d in $(seq 6); do (mkdir -p shot/$d; cd shot/$d; seq 0 %d | xargs mkfifo) & done; wait`, files/6-1))
	tree, err := purge.Open(top + "/shot")
	check(t, err)
	defer tree.Close()
	before, err := control.Counters(top)
	check(t, err, tree.Remove())
	after, err := control.Counters(top)
	if check(t, err); after.Commits-before.Commits > files/2 || tree.RemovedFiles != files {
		t.Errorf("%d files have gone in %d commits", tree.RemovedFiles, after.Commits-before.Commits)
	}
	if _, err := os.Stat(top + "/shot"); !errors.Is(err, syscall.ENOENT) {
		t.Errorf("the tree's top gives %v", err)
	}
}

func TestAMountRemovesAtOnceOnlyWhatIsAsListedAndTheCallers(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as another user")
	}
	labtest.NeedTool(t, "setfacl")
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	for name, c := range map[string]struct{ change, stay string }{
		"as listed":                 {`true`, ""},
		"changed or replaced":       {`touch -d yesterday a; cp -a c new; mv new c`, "ac"},
		"no right to write":         {`chmod 755 .`, "abc"},
		"no right to search":        {`chmod 776 .`, "abc"},
		"an ACL keeps the user out": {`setfacl -m u:1001:rx .`, "abc"},
		"sticky":                    {`chmod +t .`, "abc"},
	} {
		t.Run(name, func(t *testing.T) {
			here, there := cluster.MountPath(0)+"/"+name, cluster.MountPath(1)+"/"+name
			check(t, os.Mkdir(there, 0), os.Chmod(there, 0o777))
			labtest.Shell(t, there, `mkfifo a b c; mkdir d`)
			page, _, err := control.List(here, "")
			dir, otherErr := os.Open(here)
			check(t, err, otherErr)
			defer dir.Close()
			labtest.Shell(t, there, c.change)
			done := make(chan struct{})
			go func() { // The thread ends with it.
				defer close(done)
				if runtime.LockOSThread(); errors.Join(unix.Setfsgid(1001), unix.Setfsuid(1001)) == nil {
					_, _ = control.RemoveFiles(fmt.Sprint("/proc/self/fd/", dir.Fd()), "", page, control.Within{}) // What stays tells all.
				}
			}()
			<-done
			left, _, err := control.List(there, "")
			stay := ""
			for _, entry := range left {
				stay += entry.Name
			}
			if check(t, err); stay != c.stay+"d" {
				t.Errorf("%q have stayed", stay)
			}
		})
	}
}

func TestAPurgeStopsAtAFileThatIsAMountPoint(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can bind a file")
	}
	top := labtest.Start(t, local.Options{Mounts: 1}).MountPath(0)
	labtest.Shell(t, top, `mkdir shot; touch shot/a "shot/b c" shot/d`)
	tree, err := purge.Open(top + "/shot")
	check(t, err, unix.Mount("/dev/null", top+"/shot/b c", "", unix.MS_BIND, ""))
	defer tree.Close()
	err = tree.Remove()
	check(t, unix.Unmount(top+"/shot/b c", 0))
	if _, lost := os.Stat(top + "/shot/b c"); err == nil || lost != nil {
		t.Errorf("the purge has given: %v", errors.Join(err, lost))
	}
}
