package mounts

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// These tests run alone, since a program that another test starts would save the stores as it closes its copies of the files.

// The changes are at the top, whose lock the mount's first lookup of its own needs too.
func TestStoresPrecedeChangesOnAMountThatSeesNoMappers(t *testing.T) {
	cluster := startUntraced(t)
	testStoresPrecedeChanges(t, dirs{cluster.MountPath(0), cluster.MountPath(1)})
}

// lockingMapper stores to a frame. Then it maps a page whose read has stalled, which keeps its list of mappings locked.
const lockingMapper = `
import ctypes, mmap, os, sys
frame, texture = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 6), os.open(sys.argv[2], os.O_RDONLY)
frame[:] = b"pixels"
print(flush=True)
input()
os.posix_fadvise(texture, 0, 1, os.POSIX_FADV_WILLNEED)
ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, texture, ctypes.c_long(0))
input()
`

func TestStoresPrecedeChangesWhileTheirMapperKeepsProcfsWaiting(t *testing.T) {
	needProcfs(t)
	labtest.NeedTool(t, "python3")
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	top := cluster.MountPath(0)
	write(t, top+"/frame", "......")
	write(t, top+"/texture", "wood")
	check(t, os.Mkdir(top+"/shot", 0o755))
	check(t, os.Rename(top+"/frame", top+"/shot/frame"))
	mapper := exec.Command("python3", "-c", lockingMapper, top+"/shot/frame", cluster.MountPath(1)+"/texture")
	orders, err := mapper.StdinPipe()
	answers, answersErr := mapper.StdoutPipe()
	check(t, errors.Join(err, answersErr, mapper.Start()))
	defer func() { _, _ = orders.Close(), mapper.Wait() }() // It fails for want of a line.
	_, err = bufio.NewReader(answers).ReadString('\n')
	check(t, errors.Join(err, cluster.Pause(secondMount)))
	defer func() { check(t, cluster.Resume(secondMount)) }()
	_, err = fmt.Fprintln(orders)
	check(t, err)
	for range 200 { // If it has not got there by then, the test only shows less.
		if strings.HasPrefix(read(t, fmt.Sprint("/proc/", mapper.Process.Pid, "/syscall")), fmt.Sprint(unix.SYS_MMAP, " ")) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	check(t, os.Mkdir(top+"/shot/.snap/done", 0o755))
	wantFile(t, top+"/shot/.snap/done/frame", "pixels")
}

// The kernel holds up a file's write-backs during its truncation, and its opens during a cached write.
func TestChangesOfMappedFilesDoNotWaitForEachOther(t *testing.T) {
	cluster := startUntraced(t)
	var tasks []func() error
	for i := range 3 {
		file := open(t, fmt.Sprint(cluster.MountPath(0), "/", i), os.O_CREATE|os.O_RDWR|os.O_SYNC)
		check(t, file.Truncate(page))
		marker := open(t, fmt.Sprint(cluster.MountPath(0), "/done", i), os.O_CREATE|os.O_WRONLY|os.O_SYNC)
		memory := mapShared(t, file, page)
		tasks = append(tasks, repeat(time.Second, func(step int) error {
			_, err := unix.Getrandom(memory[:1], 0) // A fault in this process's own code would hold up its collector.
			for _, changed := range []*os.File{file, marker} {
				_, writeErr := changed.WriteAt([]byte("x"), 3*page+1)
				err = errors.Join(err, writeErr, changed.Truncate(page+int64(step%2)))
			}
			return err
		}))
	}
	within(t, time.Minute, "the changes", func() error { together(t, tasks...); return nil })
}

// Before Linux 6.16 the kernel does not wait for the answers to its write-backs, and a change would overtake so many.
func TestManyStoresPrecedeAChange(t *testing.T) {
	playAll(t, scenario{"every other page", func(t *testing.T, d dirs) {
		const pages = 1000
		file := open(t, d.a+"/frame", os.O_CREATE|os.O_RDWR)
		check(t, file.Truncate(2*pages*page))
		memory := mapShared(t, file, 2*pages*page)
		for i := range pages {
			memory[2*i*page] = 'x'
		}
		check(t, os.Mkdir(d.a+"/.snap/done", 0o755))
		if saved := strings.Count(read(t, d.b+"/.snap/done/frame"), "x"); saved != pages {
			t.Errorf("the snapshot has %d of %d stores", saved, pages)
		}
	}})
}

// A remount drops unused names, as a want of memory does. The change would keep the directory of secrets from being looked up again.
func TestStoresPrecedeAChangeInTheTopAfterTheKernelHasDroppedItsNames(t *testing.T) {
	needProcfs(t)
	cluster := startUntraced(t)
	write(t, cluster.MountPath(0)+"/frame", "......")
	testStoresAfterDroppedNames(t, cluster)
}

// The pin ends with the first mapping, and no change comes between the two.
func TestStoresToAFileThatIsMappedAgainPrecedeAChangeInTheTop(t *testing.T) {
	needProcfs(t)
	cluster := startUntraced(t)
	name := cluster.MountPath(0) + "/frame"
	write(t, name, "......")
	file := open(t, name, os.O_RDWR)
	memory := mapShared(t, file, page)
	wantLoad(t, memory, 0, '.')
	check(t, errors.Join(unmap(memory), file.Close()))
	time.Sleep(time.Second) // If the release has not come by then, the test only shows less.
	testStoresAfterDroppedNames(t, cluster)
}

// Nor can a user copy her mount, if she may make no user namespace. The pin must end with the file.
func TestStoresPrecedeAChangeInTheTopOfAMountThatCannotBeCopied(t *testing.T) {
	needProcfs(t)
	cluster := startUntraced(t)
	top := cluster.MountPath(0)
	check(t, unix.Mount("", top, "", unix.MS_UNBINDABLE, ""))
	write(t, top+"/frame", "......")
	t.Run("while the file is open", func(t *testing.T) { testStoresAfterDroppedNames(t, cluster) })
	labtest.Eventually(t, time.Minute, func() error { return unix.Unmount(top, 0) })
}

func testStoresAfterDroppedNames(t *testing.T, cluster *local.Cluster) {
	top := cluster.MountPath(0)
	memory := mapShared(t, open(t, top+"/frame", os.O_RDWR), page)
	wantLoad(t, memory, 0, '.')
	check(t, unix.Mount("", top, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, ""))
	copy(memory, "pixels")
	check(t, errors.Join(os.Mkdir(top+"/done", 0o755), os.Mkdir(cluster.MountPath(1)+"/.snap/done", 0o755)))
	wantFile(t, cluster.MountPath(1)+"/.snap/done/frame", "pixels")
}

// A paused mount covers this one, so each secret name takes the five seconds that are allowed.
func TestAChangeWaitsOnlyOnceForAMountThatCannotReachItself(t *testing.T) {
	needProcfs(t)
	cluster := startUntraced(t)
	top := cluster.MountPath(0)
	var tables []*os.File
	for i := range 40 {
		write(t, fmt.Sprint(top, "/", i), "row")
		tables = append(tables, open(t, fmt.Sprint(top, "/", i), os.O_RDWR))
	}
	log := open(t, top+"/log", os.O_CREATE|os.O_WRONLY)
	for _, table := range tables {
		wantLoad(t, mapShared(t, table, page), 0, 'r')
	}
	check(t, unix.Mount(cluster.MountPath(1), top, "", unix.MS_BIND, ""))
	defer unix.Unmount(top, unix.MNT_DETACH)
	check(t, cluster.Pause(secondMount))
	defer cluster.Resume(secondMount)
	within(t, time.Minute, "a write", func() error { _, err := log.WriteString("done"); return err })
}

// lockTop begins to remove a file to which a write has stalled.
func lockTop(t *testing.T, top string) (unlock func()) {
	source, err := unix.Mmap(-1, 0, page, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	awaitStall, resume := stallAt(t, source)
	other := open(t, top+"/other", os.O_CREATE|os.O_WRONLY)
	var callers sync.WaitGroup
	callers.Go(func() { _, _ = other.Write(source) })
	awaitStall()
	callers.Go(func() { _ = os.Remove(other.Name()) })
	time.Sleep(300 * time.Millisecond) // If it has not got far enough by then, the test only shows less.
	return func() { resume(); callers.Wait() }
}

// The first cached write of a file that can be mapped waits two seconds for the top's
// lock. After the first piece, that pause would be taken for the end.
func TestAWriteThatWaitsForTheTopIsNotCutInHalf(t *testing.T) {
	needProcfs(t)
	cluster := startUntraced(t)
	top, frame := cluster.MountPath(0), random(1<<20)
	file := open(t, top+"/frame", os.O_CREATE|os.O_RDWR|os.O_SYNC)
	defer lockTop(t, top)()
	began := time.Now()
	written := make(chan error)
	go func() { _, err := file.WriteString(frame); written <- errors.Join(err, file.Close()) }()
	defer func() { check(t, <-written) }()
	for i := 0; ; i++ {
		size, err := sizeInNewSnapshot(cluster.MountPath(1), fmt.Sprint(i), "frame")
		if check(t, err); size == int64(len(frame)) || time.Since(began) >= 2*time.Second {
			return
		} else if size != 0 {
			t.Fatalf("a snapshot has %d of %d bytes", size, len(frame))
		}
	}
}

// Each file is opened with O_RDWR between two pieces. With a wait for the top, no write could end within two seconds.
func TestAWriteDoesNotPauseWhenItsFileBecomesMappable(t *testing.T) {
	needProcfs(t)
	top := startUntraced(t).MountPath(0)
	var files []*os.File
	for i := range 10 { // On a slow machine a write can take that long anyway.
		files = append(files, open(t, fmt.Sprint(top, "/", i), os.O_CREATE|os.O_WRONLY|os.O_SYNC))
	}
	defer lockTop(t, top)()
	for _, file := range files {
		frame, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		check(t, err)
		awaitStall, resume := stallAt(t, frame[768<<10:][:page])
		began, written := time.Now(), make(chan error)
		go func() { _, err := file.Write(frame); written <- err }()
		awaitStall()
		mappable, err := unix.Open(fmt.Sprint("/proc/self/fd/", file.Fd()), unix.O_RDWR|unix.O_CLOEXEC, 0)
		resume()
		err = errors.Join(err, <-written)
		took := time.Since(began)
		if check(t, errors.Join(err, unix.Close(mappable))); took < 2*time.Second {
			return
		}
	}
	t.Error("each write has paused for so long that a snapshot could have half of it")
}

// A lookup gives another node while a write waits for a paused client. That one has pages of its own, and no stores.
func TestStoresPrecedeChangesIfTheFileIsMappedAsTwoNodes(t *testing.T) {
	needProcfs(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	write(t, d.a+"/frame", ".")
	file := open(t, d.a+"/frame", os.O_RDWR)
	memory := mapShared(t, file, page)
	writeAt(t, open(t, d.b+"/frame", os.O_WRONLY), 0, "b")
	check(t, cluster.Pause(secondMount))
	var twin int
	together(t, func() error { _, err := file.WriteAt([]byte("a"), 0); return err }, func() (err error) {
		time.Sleep(time.Second) // If the write does not wait by then, the test only shows less.
		twin, err = unix.Open(d.a+"/frame", unix.O_PATH|unix.O_CLOEXEC, 0)
		return errors.Join(err, cluster.Resume(secondMount))
	})
	defer unix.Close(twin)
	for range 8 { // Procfs lists mappings by their addresses, and one of these should come first.
		mapToRead(t, open(t, fmt.Sprint("/proc/self/fd/", twin), os.O_RDONLY), page)
	}
	wantStoresSaved := func(names ...string) {
		for _, name := range names {
			memory[0] = name[0]
			within(t, time.Minute, "a change", func() error { return os.Mkdir(d.a+"/.snap/"+name, 0o755) })
			wantFile(t, d.b+"/.snap/"+name+"/frame", name)
		}
	}
	wantStoresSaved("1", "2", "3", "4", "5")

	// The mount remembers the address at which it has found the file.
	former, reader := memory, open(t, fmt.Sprint("/proc/self/fd/", twin), os.O_RDONLY)
	memory = mapShared(t, file, page)
	_, err := unix.MmapPtr(int(reader.Fd()), 0, unsafe.Pointer(&former[0]), page, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
	check(t, err)
	wantStoresSaved("6", "7", "8", "9")
}
