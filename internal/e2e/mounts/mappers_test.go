package mounts

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// These tests run alone, since a program that another test starts would save the stores as it closes its copies of the files.

// The changes are at the top, whose lock the mount's first lookup of its own needs too.
func TestStoresPrecedeChangesOnAMountThatSeesNoMappers(t *testing.T) {
	cluster := startInContainers(t)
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
	cluster := startInContainers(t)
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
