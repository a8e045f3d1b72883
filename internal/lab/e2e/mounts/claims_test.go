package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestOnlyOneUntracedCallerWinsARename(t *testing.T) {
	t.Parallel()
	playUntraced(t, scenario{"claims", func(t *testing.T, d dirs) {
		open(t, d.a+"/log.0", os.O_CREATE|os.O_RDWR)
		for i := range 300 {
			// The open of a rotated log is sent back, and the mount cannot tell whose second walk is to come.
			check(t, os.Rename(fmt.Sprint(d.b, "/log.", i), fmt.Sprint(d.b, "/log.", i+1)))
			read(t, fmt.Sprint(d.a, "/log.", i+1))
			write(t, fmt.Sprint(d.b, "/todo.", i), "")
			claim := func(dir string) error {
				return syscall.Rename(fmt.Sprint(dir, "/todo.", i), fmt.Sprint(dir, "/doing.", i))
			}
			other := make(chan error)
			go func() { other <- claim(d.b) }()
			time.Sleep(time.Duration(i%40) * 100 * time.Microsecond)
			if mine, theirs := claim(d.a), <-other; (mine == nil) == (theirs == nil) {
				t.Fatalf("claim %d gave %v and %v", i, mine, theirs)
			}
		}
	}})
}

func TestTwoHoldersOfASharedFlockGetAnExclusiveOneInTurn(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"flock", func(t *testing.T, d dirs) {
		files := []*os.File{open(t, d.a+"/lock", os.O_CREATE), open(t, d.b+"/lock", os.O_RDONLY)}
		check(t, errors.Join(byFlock(unix.LOCK_SH)(files[0]), byFlock(unix.LOCK_SH)(files[1])))
		done := make(chan error, len(files))
		for _, file := range files {
			go func() { done <- errors.Join(byFlock(unix.LOCK_EX)(file), byFlock(unix.LOCK_UN)(file)) }()
		}
		within(t, time.Minute, "the locks", func() error { return errors.Join(<-done, <-done) })
	}})
}

func TestAResetLetsNoProgramGoOnWithoutItsLock(t *testing.T) {
	t.Parallel()
	needProcfs(t)
	testResetBesideLockHolder(t, labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}))
}

func testResetBesideLockHolder(t *testing.T, cluster *local.Cluster) {
	labtest.NeedTool(t, "flock")
	dir := cluster.MountPath(0)
	write(t, dir+"/pid", "")
	daemon := exec.CommandContext(t.Context(), "bash", "-c",
		`exec 3<"$0/pid"; flock 3; echo; read; echo >"$0/list"; mkdir "$0/child" 3<&-; flock -u 3; mkdir "$0/later"`, dir)
	orders, _ := daemon.StdinPipe()
	said, _ := daemon.StdoutPipe()
	check(t, daemon.Start())
	_, err := said.Read(make([]byte, 1))
	check(t, err)
	fenceAll(t, cluster)
	wantReset(t, cluster, "/pid lost a lock")
	check(t, errors.Join(orders.Close(), daemon.Wait()))
	wantMissing(t, dir+"/list")
	wantMissing(t, dir+"/child")
}

func TestAWriteByAMemberOfItsGroupLeavesAFileSetgid(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	playAll(t, scenario{"write", testWriteByMember})
}

func testWriteByMember(t *testing.T, d dirs) {
	labtest.NeedTool(t, "setpriv")
	file := open(t, d.a+"/table", os.O_CREATE|os.O_WRONLY)
	check(t, errors.Join(file.Chown(0, 2000), unix.Fchmod(int(file.Fd()), 0o2664)))
	writeAsMemberOf := func(group string) {
		writer := exec.CommandContext(t.Context(), "setpriv", "--reuid=1001", "--regid=1001", "--groups="+group, "echo", "row")
		writer.Stdout = file
		check(t, writer.Run())
	}
	writeAsMemberOf("2000")
	wantMode(t, d.b+"/table", 0o2664)
	writeAsMemberOf("2001")
	wantMode(t, d.b+"/table", 0o664)
}

func TestAFIFOOutlastsManyRenamesElsewhere(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	playAll(t, scenario{"fifo", func(t *testing.T, d dirs) {
		check(t, syscall.Mkfifo(d.a+"/0", 0o644))
		open(t, d.a+"/0", os.O_RDONLY|syscall.O_NONBLOCK)
		for i := range 20 {
			check(t, os.Rename(fmt.Sprint(d.b, "/", i), fmt.Sprint(d.b, "/", i+1)))
			open(t, fmt.Sprint(d.a, "/", i+1), os.O_WRONLY|syscall.O_NONBLOCK) // It gives ENXIO without a reader.
		}
	}})
}
