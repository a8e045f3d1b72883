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

// These tests run alone, since a program that another test starts would save the mapped writes as it closes its copies of the files.

func repeatIfInterrupted(call func() error) (err error) {
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = call()
	}
	return err
}

func byFlock(how int) func(*os.File) error {
	return func(file *os.File) error {
		return repeatIfInterrupted(func() error { return unix.Flock(int(file.Fd()), how) })
	}
}

func byFcntl(command int, kind int16) func(*os.File) error {
	return func(file *os.File) error {
		return repeatIfInterrupted(func() error { return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: kind}) })
	}
}

// The lock is on a file of its own. It guards one file that is mapped, and one that is read.
func TestTheNextHolderOfALockSeesAllThatTheLastOneWrote(t *testing.T) {
	posix := func(kind int16) func(*os.File) error { return byFcntl(unix.F_SETLKW, kind) }
	var scenarios []scenario
	for _, way := range []struct {
		name            string
		take, end, next func(*os.File) error
	}{
		{"flock, unlocked", byFlock(unix.LOCK_EX), byFlock(unix.LOCK_UN), byFlock(unix.LOCK_EX)},
		{"flock, downgraded", byFlock(unix.LOCK_EX), byFlock(unix.LOCK_SH), byFlock(unix.LOCK_SH)},
		{"flock, closed", byFlock(unix.LOCK_EX), (*os.File).Close, byFlock(unix.LOCK_EX)},
		{"fcntl, unlocked", posix(unix.F_WRLCK), posix(unix.F_UNLCK), posix(unix.F_WRLCK)},
		{"fcntl, downgraded", posix(unix.F_WRLCK), posix(unix.F_RDLCK), posix(unix.F_RDLCK)},
		{"fcntl, closed", posix(unix.F_WRLCK), (*os.File).Close, posix(unix.F_WRLCK)},
		{"OFD, closed", byFcntl(unix.F_OFD_SETLKW, unix.F_WRLCK), (*os.File).Close, posix(unix.F_WRLCK)},
	} {
		scenarios = append(scenarios, scenario{way.name, func(t *testing.T, d dirs) {
			for _, name := range []string{"/lock", "/mapped", "/read"} {
				write(t, d.a+name, "0")
			}
			mine, theirs := open(t, d.a+"/lock", os.O_RDWR), open(t, d.b+"/lock", os.O_RDWR)
			memory := mapShared(t, open(t, d.a+"/mapped", os.O_RDWR), page)
			view, reader := mapToRead(t, open(t, d.b+"/mapped", os.O_RDONLY), page), open(t, d.b+"/read", os.O_RDONLY)
			check(t, way.take(mine))
			wantLoad(t, view, 0, '0')
			wantAt(t, reader, 0, "0")
			write(t, d.a+"/read", "1")
			memory[0] = '1'
			check(t, errors.Join(way.end(mine), way.next(theirs)))
			wantLoad(t, view, 0, '1')
			wantAt(t, reader, 0, "1")
		}})
	}
	playAll(t, scenarios...)
}

const dyingCounter = `
import fcntl, mmap, os, sys
memory = mmap.mmap(os.open(sys.argv[1] + "/counter", os.O_RDWR), 1)
memory[0]
getattr(fcntl, sys.argv[2])(os.open(sys.argv[1] + "/lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
memory[0] += 1
os._exit(0)
`

func TestALockThatEndsByAnExitGuardsAMappedCounter(t *testing.T) {
	labtest.NeedTool(t, "python3")
	count := func(call string) scenario {
		return scenario{call, func(t *testing.T, d dirs) {
			write(t, d.a+"/counter", "0")
			var programs []func() error
			for _, dir := range []string{d.a, d.b, d.a, d.b, d.a, d.b} {
				programs = append(programs, exec.Command("python3", "-c", dyingCounter, dir, call).Run)
			}
			together(t, programs...)
			wantFile(t, d.a+"/counter", "6")
		}}
	}
	playAll(t, count("flock"), count("lockf"))
}

func TestAnotherMountsFlushAndRollbackFindMappedWrites(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	shot := cluster.MountPath(0) + "/shot"
	run := func(args ...string) {
		if output, err := exec.Command(labtest.Binary(t), append([]string{"snapshot"}, args...)...).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
	}
	writeMapped := func(name string) writer {
		mapper := startWriter(t, cluster.MountPath(1)+"/shot"+name)
		mapper.do("close", fine)
		write(t, shot+name, "old")
		check(t, os.Mkdir(shot+"/.snap"+name, 0o755))
		mapper.do("reopen in a thread", fine)
		mapper.do("map", fine)
		mapper.do("store only", fine)
		return mapper
	}
	check(t, os.Mkdir(shot, 0o755))
	writeMapped("/early")
	run("create", shot, "flushed", "--flush", "1m")
	wantFile(t, shot+"/.snap/flushed/early", "!ld")

	late := writeMapped("/late")
	check(t, cluster.Pause(secondMount))
	run("rollback", shot, "late", "--yes")
	check(t, cluster.Resume(secondMount))
	late.do("sync", fmt.Sprint(syscall.ESTALE))
	wantFile(t, shot+"/late", "old")
}

func TestTheTruncationOfAMappedFileFollowsMappedWritesToOthers(t *testing.T) {
	playAll(t, scenario{"truncation", func(t *testing.T, d dirs) {
		write(t, d.a+"/frame", "......")
		write(t, d.a+"/done", ".")
		memory, done := mapShared(t, open(t, d.a+"/frame", os.O_RDWR), page), open(t, d.a+"/done", os.O_RDWR)
		wantLoad(t, mapShared(t, done, page), 0, '.')
		copy(memory, "pixels")
		check(t, errors.Join(done.Truncate(3), done.Sync(), os.Mkdir(d.b+"/.snap/done", 0o755)))
		wantFile(t, d.b+"/.snap/done/frame", "pixels")
	}})
}

func TestAStoreAndItsMarkerWaitForTheOtherWriterAndASnapshotDoesNot(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 3})
	top, third := cluster.MountPath(0), cluster.MountPath(2)
	write(t, top+"/frame", "..")
	memory := mapToRead(t, open(t, top+"/frame", os.O_RDWR), page)
	writeAt(t, open(t, cluster.MountPath(1)+"/frame", os.O_WRONLY), 1, ".")
	check(t, cluster.Pause(secondMount))
	defer cluster.Resume(secondMount)
	stored := beginLateStore(t, memory, 'x')
	within(t, 20*time.Second, "a snapshot", func() error { return os.Mkdir(top+"/.snap/own", 0o755) })
	together(t, func() error { return errors.Join(<-stored, os.Mkdir(top+"/done", 0o755)) }, func() error {
		time.Sleep(5 * time.Second) // A store that did not wait for the lease would be over by now.
		return errors.Join(os.Mkdir(third+"/.snap/during", 0o755), cluster.Resume(secondMount))
	})
	if read(t, third+"/.snap/during/frame") != "x." {
		wantMissing(t, third+"/.snap/during/done")
	}
	wantFile(t, third+"/frame", "x.")
}

func TestMappedWritesPrecedeAWriteWhileTheTopStaysLocked(t *testing.T) {
	needProcfs(t)
	cluster := startUntraced(t)
	shot := cluster.MountPath(0) + "/shot"
	check(t, os.Mkdir(shot, 0o755))
	write(t, shot+"/frame", "......")
	memory := mapShared(t, open(t, shot+"/frame", os.O_RDWR), page)
	marker := open(t, shot+"/done", os.O_CREATE|os.O_WRONLY)
	defer lockTop(t, cluster.MountPath(0))()
	wantLoad(t, memory, 0, '.')
	copy(memory, "pixels")
	writeAt(t, marker, 0, "done")
	check(t, errors.Join(marker.Sync(), os.Mkdir(cluster.MountPath(1)+"/shot/.snap/done", 0o755)))
	wantFile(t, cluster.MountPath(1)+"/shot/.snap/done/frame", "pixels")
}

func TestAMappedWriteAfterARollbackFailsTheCloseWithESTALE(t *testing.T) {
	d := withoutLeases(t)
	check(t, os.Mkdir(d.a+"/shot", 0o755))
	mapper := startWriter(t, d.b+"/shot/frame")
	mapper.do("close", fine)
	write(t, d.a+"/shot/frame", "old")
	check(t, os.Mkdir(d.a+"/shot/.snap/old", 0o755))
	write(t, d.a+"/shot/frame", "new")
	mapper.do("reopen in a thread", fine)
	mapper.do("map", fine)
	reader := open(t, d.b+"/shot/frame", os.O_RDONLY)
	check(t, exec.Command(labtest.Binary(t), "snapshot", "rollback", d.a+"/shot", "old", "--yes").Run())
	mapper.do("store only", fine)
	mapper.do("unmap", fine)
	mapper.do("close", syscall.ESTALE.Error())
	wantErrno(t, reader.Sync(), syscall.ESTALE)
	check(t, reader.Close())
	wantFile(t, d.a+"/shot/frame", "old")
}

func TestAChangeFollowsAnotherUsersMappedWrites(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as another user")
	}
	playAll(t, scenario{"marker", func(t *testing.T, d dirs) {
		write(t, d.a+"/frame", "......")
		check(t, os.Chmod(d.a, 0o777))
		copy(mapShared(t, open(t, d.a+"/frame", os.O_RDWR), page), "pixels")
		check(t, asFormerOwner(0, func() error { return os.Mkdir(d.a+"/done", 0o755) }))
		check(t, os.Mkdir(d.b+"/.snap/done", 0o755))
		wantFile(t, d.b+"/.snap/done/frame", "pixels")
	}})
}

func TestASynchronousWriteFollowsMappedWritesToItsOwnFile(t *testing.T) {
	t.Parallel()
	testChangeOfMappedFile(t, func(file *os.File) error {
		_, err := file.WriteAt([]byte("done"), page)
		return err
	})
}

func testChangeOfMappedFile(t *testing.T, change func(*os.File) error) {
	playAll(t, scenario{"another page", func(t *testing.T, d dirs) {
		write(t, d.a+"/frame", string(make([]byte, 2*page)))
		file := open(t, d.a+"/frame", os.O_RDWR|os.O_SYNC)
		mapShared(t, file, page)[0] = 'x'
		check(t, errors.Join(change(file), os.Mkdir(d.b+"/.snap/done", 0o755)))
		wantAt(t, open(t, d.b+"/.snap/done/frame", os.O_RDONLY), 0, "x")
	}})
}

// The kernel keeps a page locked that a write fills in part, and a new size drops all pages.
func TestASynchronousWriteToAMappedFileThatHasGrownGoesOn(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"write", func(t *testing.T, d dirs) {
		write(t, d.a+"/frame", string(make([]byte, 2*page)))
		file := open(t, d.a+"/frame", os.O_RDWR|os.O_SYNC)
		mapShared(t, file, page)[0] = 'x'
		for pages := range int64(5) {
			check(t, os.Truncate(d.b+"/frame", (3+pages)*page))
			within(t, 30*time.Second, "the write", func() error {
				_, err := file.WriteAt([]byte("done"), page)
				return err
			})
		}
	}})
}
