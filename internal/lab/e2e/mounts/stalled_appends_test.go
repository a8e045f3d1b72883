package mounts

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// These tests run one at a time, since a program that another test starts would wait to close its copy of a file whose write has stalled.

var besideAWaitingWrite = []scenario{
	{"O_SYNC", func(t *testing.T, d dirs) { testFaultBesideAWaitingAppend(t, d, os.O_WRONLY|os.O_SYNC) }},
	{"O_RDWR", func(t *testing.T, d dirs) { testFaultBesideAWaitingAppend(t, d, os.O_RDWR) }},
	{"and a cached writer", func(t *testing.T, d dirs) {
		open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_SYNC)
		testFaultBesideAWaitingAppend(t, d, os.O_WRONLY|os.O_SYNC)
	}},
}

func TestAFaultSucceedsWhileAnAppendWaitsForItsPage(t *testing.T) {
	needProcfs(t)
	playAll(t, append(besideAWaitingWrite, scenario{"or a plain write that lengthens the file", testFaultBesideAWaitingPlainWrite})...)
}

func TestAFaultSucceedsBesideAnAppendAsOnAnOldKernel(t *testing.T) {
	playOn(t, startAsOnAnOldKernel(t), besideAWaitingWrite...)
}

func TestAnUntracedAppendSparesAStoreAtAFormerEnd(t *testing.T) {
	playUntraced(t, besideAWaitingWrite...)
}

// The append stalls with the inode's lock until the fault has the last page.
func testFaultBesideAWaitingAppend(t *testing.T, d dirs, flags int) {
	write(t, d.a+"/log", "...")
	log := open(t, d.a+"/log", flags|os.O_APPEND)
	check(t, storeBeside(t, d, 500*time.Millisecond, func(record []byte) error {
		_, err := log.Write(record)
		return err
	}))
	check(t, log.Sync())
	wantFile(t, d.b+"/log", "...bMb\x00\x00\x00")
}

func testFaultBesideAWaitingPlainWrite(t *testing.T, d dirs) {
	write(t, d.a+"/log", "...")
	log := open(t, d.a+"/log", os.O_WRONLY|os.O_SYNC)
	check(t, storeBeside(t, d, 500*time.Millisecond, func(record []byte) error {
		_, err := log.WriteAt(record, 1)
		return err
	}))
	check(t, log.Sync())
	wantFile(t, d.b+"/log", ".\x00\x00\x00Mb")
}

// storeBeside stalls a write of three zeros, and meanwhile stores into another mount's append. It returns the store's error.
func storeBeside(t *testing.T, d dirs, stall time.Duration, put func(record []byte) error) error {
	memory := mapShared(t, open(t, d.a+"/log", os.O_RDWR), page)
	source, play := stallingWrite(t)
	var stored <-chan error
	play(func() error { return put(source[len(source)/2:][:3]) }, func() error {
		appendTo(t, d.b+"/log", "bbb")
		stored = beginStore(t, memory[4:], 'M')
		time.Sleep(stall) // If the fault does not wait by then, the test only shows less.
		return nil
	})
	return <-stored
}

// Only a flag of the call makes these appends, so they go through the kernel's pages.
func TestTheSizeDoesNotRiseUnderAnUntracedCachedAppend(t *testing.T) {
	playUntraced(t, scenario{"load", func(t *testing.T, d dirs) { testMappingBesideAStalledAppend(t, d, 0, 0, unix.RWF_APPEND) }},
		scenario{"store", func(t *testing.T, d dirs) {
			write(t, d.a+"/log", "...")
			log, want := open(t, d.a+"/log", os.O_WRONLY|os.O_SYNC), "...bMb\x00\x00\x00"
			if storeBeside(t, d, 1500*time.Millisecond, func(record []byte) error { return appendAgainAfterEINTR(log, record, unix.RWF_APPEND) }) != nil {
				want = "...bbb\x00\x00\x00"
			}
			check(t, log.Sync())
			wantFile(t, d.b+"/log", want)
		}})
}

func TestAStalledAppendSparesAStoreOnAMountThatCannotReachItself(t *testing.T) {
	cluster, _ := startAsRoot(t, 2)
	top := open(t, cluster.MountPath(1), unix.O_PATH)
	detachSecondMount(t, cluster)
	d, theirs := dirs{from(top, ""), cluster.MountPath(0)}, strings.Repeat("b", page)
	log := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_SYNC)
	source, play := stallingWrite(t)
	record := source[len(source)/2:][:page]
	play(func() error { return appendAgainAfterEINTR(log, record, unix.RWF_APPEND) }, func() error {
		write(t, d.b+"/log", theirs)
		return <-beginStore(t, mapShared(t, open(t, d.a+"/log", os.O_RDWR), page), 'M')
	})
	check(t, log.Sync())
	wantFile(t, d.b+"/log", "M"+theirs[1:]+string(record))
}

func TestAStalledAppendSparesAStoreOnAMountThatLosesItsPlaceAfterTheOpen(t *testing.T) {
	cluster, _ := startAsRoot(t, 2)
	top, err := unix.OpenTree(unix.AT_FDCWD, cluster.MountPath(1), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	check(t, err)
	held := os.NewFile(uintptr(top), "top")
	defer held.Close()
	detachSecondMount(t, cluster) // It comes back without a private copy.
	check(t, unix.MoveMount(top, "", unix.AT_FDCWD, cluster.MountPath(1), unix.MOVE_MOUNT_F_EMPTY_PATH))
	d, theirs := dirs{from(held, ""), cluster.MountPath(0)}, strings.Repeat("b", page)
	log := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_SYNC)
	check(t, unix.Unmount(cluster.MountPath(1), unix.MNT_DETACH))

	source, play := stallingWrite(t)
	record, stored := source[len(source)/2:][:page], make(chan error, 1)
	play(func() error { return appendAgainAfterEINTR(log, record, unix.RWF_APPEND) }, func() error {
		write(t, d.b+"/log", theirs)
		go func() { stored <- <-beginStore(t, mapShared(t, open(t, d.a+"/log", os.O_RDWR), page), 'M') }()
		time.Sleep(2 * time.Second) // The store should wait for the append.
		return nil
	})
	check(t, errors.Join(<-stored, log.Sync()))
	wantFile(t, d.b+"/log", "M"+theirs[1:]+string(record))
}

// appendAgainAfterEINTR repeats the call as most libraries do. A mount that cannot see its flags refuses it at a former end.
func appendAgainAfterEINTR(file *os.File, data []byte, flags int) (err error) {
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		_, err = unix.Pwritev2(int(file.Fd()), [][]byte{data}, -1, flags)
	}
	return err
}

func TestAnUntracedSeekOfACachedHandleFindsAnotherMountsAppend(t *testing.T) {
	playUntraced(t, scenario{"seek", func(t *testing.T, d dirs) {
		file := open(t, d.a+"/log", os.O_CREATE|os.O_RDWR|os.O_SYNC)
		appendTo(t, d.b+"/log", "bbb")
		within(t, time.Minute, "the seek", func() (err error) {
			for end := int64(0); end != 3 && err == nil; { // An open descriptor may lag.
				end, err = file.Seek(0, unix.SEEK_END)
			}
			return err
		})
	}})
}

// tailMapper appends to a file or stores to its last byte, at random.
const tailMapper = `
import mmap, os, random, sys, time
end = time.time() + 10
while time.time() < end:
    if random.random() < 0.5:
        file = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND | random.choice([0, os.O_SYNC]))
        os.write(file, b"x" * random.choice([61, 305, 4880]))
    else:
        file = os.open(sys.argv[1], os.O_RDWR | random.choice([0, os.O_SYNC]) | random.choice([0, int(sys.argv[2])]))
        with mmap.mmap(file, 0) as memory:
            memory[-1] = 0
    os.close(file)
`

func TestAMappingFollowsCachedAppendsOfTwoMounts(t *testing.T) {
	labtest.NeedTool(t, "python3")
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	write(t, cluster.MountPath(0)+"/log", "first")
	mappersFlag := os.O_APPEND
	if readsThroughPages(t) { // Such a descriptor cannot be mapped there.
		mappersFlag = 0
	}
	var programs []func() error
	for i := range 6 {
		programs = append(programs, exec.Command("python3", "-c", tailMapper, cluster.MountPath(i%2)+"/log", strconv.Itoa(mappersFlag)).Run)
	}
	together(t, programs...)
}

func TestASynchronousAppendIsWholeAndConfirmed(t *testing.T) {
	needProcfs(t)
	playAll(t, scenario{"stalled", testStalledSynchronousAppend}, scenario{"of any shape", func(t *testing.T, d dirs) {
		for _, counts := range appendAllShapes(t, d) {
			if counts > 1 {
				t.Errorf("an append took %d calls", counts)
			}
		}
	}}, scenario{"from a mapping of its own file", func(t *testing.T, d dirs) {
		text := random(2 << 20)
		write(t, d.b+"/log", text)
		memory := mapShared(t, open(t, d.a+"/log", os.O_RDWR), len(text))
		if n, err := unix.Write(int(open(t, d.a+"/log", os.O_WRONLY|os.O_APPEND|os.O_SYNC).Fd()), memory); n != len(text) {
			t.Errorf("%d bytes, %v", n, err)
		}
		wantFile(t, d.b+"/log", text+text)
	}})
}

func testStalledSynchronousAppend(t *testing.T, d dirs) {
	write(t, d.a+"/log", "first")
	log := open(t, d.a+"/log", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	source, play := stallingWrite(t)
	play(func() error {
		_, err := log.Write(source)
		return err
	}, func() error { return os.Mkdir(d.a+"/.snap/during", 0o755) })
	check(t, os.Mkdir(d.b+"/.snap/after", 0o755))
	wantFile(t, d.b+"/.snap/during/log", "first")
	wantFile(t, d.b+"/.snap/after/log", "first"+string(source))
}

func TestAnUntracedSynchronousAppendReturnsWhatIsConfirmed(t *testing.T) {
	playUntraced(t, scenario{"of any shape", func(t *testing.T, d dirs) {
		if counts := appendAllShapes(t, d); counts[0] != 1 || counts[2] < 2 || counts[3] < 2 {
			t.Errorf("the appends took %v calls", counts)
		}
	}})
}

// appendAllShapes returns how many calls each has taken. The other mount's snapshot after each call must hold what that has returned.
func appendAllShapes(t *testing.T, d dirs) (counts []int) {
	runtime.LockOSThread() // The mount must tell one thread's calls apart.
	defer runtime.UnlockOSThread()
	log, want := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC), ""
	for _, shape := range []struct{ size, buffer int }{{1000, 1000}, {device.MaxWrite, 1 << 20}, {3 << 20, 3 << 20}, {100_000, 100}} {
		calls := 0
		for rest := []byte(random(shape.size)); len(rest) > 0; calls++ {
			n, err := unix.Writev(int(log.Fd()), slices.Collect(slices.Chunk(rest, shape.buffer)))
			if errors.Is(err, syscall.EINTR) {
				continue
			}
			check(t, err)
			want, rest = want+string(rest[:n]), rest[n:]
			snapshot := d.b + "/.snap/" + strconv.Itoa(len(want))
			check(t, os.Mkdir(snapshot, 0o755))
			wantFile(t, snapshot+"/log", want)
		}
		counts = append(counts, calls)
	}
	return counts
}
