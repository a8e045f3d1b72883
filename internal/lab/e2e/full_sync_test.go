package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

const cachedWriteBytes = 256 << 10

// duringCachedWrite calls act while a write under O_SYNC waits for room. The kernel
// has put its bytes into the pages of the file "mapped", one of which has been stored to.
func duringCachedWrite(t *testing.T, act func(mount string) error) (mount string) {
	labtest.NeedFUSE(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, StoreCapacity: 64 << 20})
	here, there := cluster.MountPath(0), cluster.MountPath(1)
	check(t, os.WriteFile(here+"/victim", nil, 0o644))
	check(t, os.WriteFile(here+"/mapped", make([]byte, 1<<20), 0o644))
	file, err := os.OpenFile(here+"/mapped", os.O_RDWR|os.O_SYNC, 0)
	check(t, err)
	defer file.Close()
	memory, err := unix.Mmap(int(file.Fd()), 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	for i := 0; err == nil; i++ {
		err = os.WriteFile(fmt.Sprint(there, "/filler", i), make([]byte, 1<<20), 0o644)
	}

	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { // While files are being deleted, room is said to be coming.
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = errors.Join(os.WriteFile(there+"/scrap", nil, 0o644), os.Remove(there+"/scrap"))
		}
	})
	time.Sleep(2 * time.Second) // The first mount's allowance ends.
	memory[0] = 1
	running.Go(func() { _, _ = file.WriteAt(bytes.Repeat([]byte{'w'}, cachedWriteBytes), 0) })
	time.Sleep(time.Second)
	err = act(here)
	cancel()
	running.Wait()
	check(t, errors.Join(err, unix.Munmap(memory)))
	return here
}

// A snapshot first has the mapping written back.
func TestAWriteBackSavesNoPartOfAWriteThatWaitsForRoom(t *testing.T) {
	mount := duringCachedWrite(t, func(mount string) error { return os.Mkdir(mount+"/.snap/during", 0o755) })
	saved, err := os.ReadFile(mount + "/.snap/during/mapped")
	check(t, err)
	if found := bytes.Count(saved, []byte{'w'}); found != 0 && found != cachedWriteBytes {
		t.Errorf("the snapshot has %d of the write's %d bytes", found, cachedWriteBytes)
	}
}

// Behind the write it would take 90 s.
func TestACachedWriteThatWaitsForRoomHoldsUpNoDeletion(t *testing.T) {
	duringCachedWrite(t, func(mount string) error {
		began := time.Now()
		err := os.Remove(mount + "/victim")
		if took := time.Since(began); took > time.Minute {
			t.Errorf("the deletion took %v", took)
		}
		return err
	})
}

func TestACachedWriteWithoutRoomLosesNoStoreThatItCovers(t *testing.T) {
	mount := duringCachedWrite(t, func(string) error { return nil })
	saved, err := os.ReadFile(mount + "/mapped")
	if check(t, err); saved[0] != 1 && !bytes.HasPrefix(saved, bytes.Repeat([]byte{'w'}, cachedWriteBytes)) {
		t.Errorf("the file has neither the store nor the write, but %q", saved[:4])
	}
}

// mapForCachedWrites maps a new file, and stores to its first byte. finish returns what the file has in the end.
func mapForCachedWrites(t *testing.T, name string, size int) (file *os.File, memory []byte, finish func() []byte) {
	check(t, os.WriteFile(name, make([]byte, size), 0o644))
	file, err := os.OpenFile(name, os.O_RDWR|os.O_SYNC, 0)
	check(t, err)
	memory, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	memory[0] = 1
	return file, memory, func() []byte {
		check(t, errors.Join(unix.Munmap(memory), file.Close()))
		saved, err := os.ReadFile(name)
		check(t, err)
		return saved
	}
}

func TestACachedWriteBeyondAQuotaLosesNoStoreThatItCovers(t *testing.T) {
	labtest.NeedFUSE(t)
	const size, from = 10_000, 100
	show := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}).MountPath(0) + "/show"
	check(t, os.Mkdir(show, 0o755))
	check(t, exec.Command(labtest.Binary(t), "quota", "set", show, "--bytes", fmt.Sprint(size)).Run())
	file, memory, finish := mapForCachedWrites(t, show+"/mapped", size)
	memory[from] = 2
	count, err := unix.Pwrite(int(file.Fd()), bytes.Repeat([]byte{'w'}, 2*size), from)
	want := make([]byte, size)
	want[0], want[from] = 1, 2
	if err == nil { // It is refused if the kernel has happened to write the page back.
		copy(want[from:], bytes.Repeat([]byte{'w'}, size))
	}
	if err == nil && count != size-from || err != nil && !errors.Is(err, unix.EDQUOT) {
		t.Errorf("the write gave %d and %v", count, err)
	}
	check(t, file.Sync())
	if _, err := unix.Pwrite(int(file.Fd()), bytes.Repeat([]byte{'x'}, 2*size), 0); !errors.Is(err, unix.EDQUOT) {
		t.Errorf("a write that covers no store gave %v", err)
	}
	if saved := finish(); !bytes.Equal(saved, want) {
		t.Errorf("after a count of %d the file has %d bytes, with %q at the write's start", count, len(saved), saved[from-2:from+2])
	}
}

func TestACachedWriteThatIsKilledLosesNoStoreThatItCovers(t *testing.T) {
	labtest.NeedFUSE(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	name, meta := cluster.MountPath(0)+"/mapped", local.Node{Kind: local.Meta}
	file, memory, finish := mapForCachedWrites(t, name, 4096)
	writer := exec.Command("sh", "-c", "read go; echo written")
	writer.Stdout = file
	start, err := writer.StdinPipe()
	check(t, errors.Join(err, writer.Start())) // Its exec writes the mapping back.
	memory[0] = 2
	check(t, errors.Join(cluster.Pause(meta), start.Close())) // The write waits for its lease.
	time.Sleep(time.Second)
	check(t, writer.Process.Kill())
	time.Sleep(2 * time.Second)
	check(t, cluster.Resume(meta))
	if _ = writer.Wait(); finish()[0] < 2 {
		t.Error("the file has neither the store nor the write")
	}
}

// coverBehindWriteBacks has a quota refuse a write over a store. The kernel sends only so many
// write-backs at a time, so the mount cannot see that store in time. told is the result of close.
func coverBehindWriteBacks(t *testing.T) (lost bool, told error) {
	labtest.NeedFUSE(t)
	const size, blocked = 10_000, 200
	page := os.Getpagesize()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	here, other := cluster.MountPath(0), local.Node{Kind: local.Mount, Index: 1}
	check(t, os.Mkdir(here+"/show", 0o755))
	check(t, exec.Command(labtest.Binary(t), "quota", "set", here+"/show", "--bytes", fmt.Sprint(size)).Run())
	file, memory, _ := mapForCachedWrites(t, here+"/show/mapped", size)
	shared, pages, finish := mapForCachedWrites(t, here+"/shared", 2*blocked*page)
	for i := range blocked {
		pages[2*i*page] = 1
	}
	rival, err := os.OpenFile(cluster.MountPath(1)+"/shared", os.O_WRONLY, 0)
	check(t, err)
	_, err = rival.WriteAt([]byte("x"), int64(page))
	check(t, errors.Join(err, cluster.Pause(other), unix.SyncFileRange(int(shared.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)))

	memory[0] = 2
	resumed := make(chan error)
	time.AfterFunc(4*time.Second, func() { resumed <- cluster.Resume(other) })
	_, _ = unix.Pwrite(int(file.Fd()), bytes.Repeat([]byte{'w'}, 2*size), 0)
	check(t, errors.Join(<-resumed, rival.Close()))
	finish()
	told = errors.Join(unix.Munmap(memory), file.Close())
	saved, err := os.ReadFile(here + "/show/mapped")
	check(t, err)
	return saved[0] < 2, told
}

func TestARefusedWriteLosesNoStoreBehindOtherWriteBacks(t *testing.T) {
	if lost, told := coverBehindWriteBacks(t); lost || told != nil {
		t.Errorf("the file has neither the store nor the write: %v, and close gave %v", lost, told)
	}
}
