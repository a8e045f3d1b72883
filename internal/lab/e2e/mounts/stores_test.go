package mounts

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestMappingsLoseNothing(t *testing.T) {
	t.Parallel()
	playAll(t,
		scenario{"another mount's bytes stay", testStoresBesideAnotherMount},
		scenario{"another mount's truncation stays", testStoresAfterAnotherMountsTruncation},
		scenario{"untouched mappings share their pages after a rename", testTwoMappingsAfterRename},
		scenario{"stores are no holes", testStoresAreData},
	)
}

func testStoresBesideAnotherMount(t *testing.T, d dirs) {
	write(t, d.a+"/tiles", "........")
	file, other := open(t, d.a+"/tiles", os.O_RDWR), open(t, d.b+"/tiles", os.O_WRONLY|os.O_SYNC)
	memory := mapShared(t, file, page)
	memory[0], memory[2] = 'M', 'M'
	writeAt(t, other, 1, "b")
	writeAt(t, other, 4, "in")
	check(t, unix.Msync(memory, unix.MS_SYNC))
	wantFile(t, d.b+"/tiles", "MbM.in..")

	memory[0], memory[7] = '.', 'M' // The first puts an earlier value back.
	writeAt(t, other, 2, "b")
	writeAt(t, other, 8, "appended")
	_, err := os.Stat(d.a + "/tiles")
	check(t, errors.Join(err, unix.Msync(memory, unix.MS_SYNC)))
	wantFile(t, d.b+"/tiles", ".bb.in.Mappended")
}

func testStoresAfterAnotherMountsTruncation(t *testing.T, d dirs) {
	write(t, d.a+"/frame", "old contents")
	memory := mapShared(t, open(t, d.a+"/frame", os.O_RDWR), page)
	memory[10] = 'M'
	write(t, d.b+"/frame", "new")
	check(t, unix.Msync(memory, unix.MS_SYNC))
	wantFile(t, d.b+"/frame", "new")
}

func testTwoMappingsAfterRename(t *testing.T, d dirs) {
	write(t, d.a+"/first", "..")
	one := mapShared(t, open(t, d.a+"/first", os.O_RDWR), page)
	check(t, os.Rename(d.b+"/first", d.b+"/second"))
	two := mapShared(t, open(t, d.a+"/second", os.O_RDWR), page)
	one[0], two[1] = '1', '2'
	if !bytes.Equal(one[:2], two[:2]) {
		t.Errorf("the mappings show %q and %q", one[:2], two[:2])
	}
	check(t, errors.Join(unix.Msync(one, unix.MS_SYNC), unix.Msync(two, unix.MS_SYNC)))
	wantFile(t, d.b+"/second", "12")
}

func testStoresAreData(t *testing.T, d dirs) {
	const size, at = 4 << 20, 3 << 20
	mapped := open(t, d.a+"/image", os.O_CREATE|os.O_RDWR)
	check(t, errors.Join(mapped.Truncate(size), mapped.Sync()))
	mapShared(t, mapped, size)[at] = 'x'
	fd := int(open(t, d.a+"/image", os.O_RDONLY).Fd())
	data, err := unix.Seek(fd, at, unix.SEEK_DATA)
	hole, holeErr := unix.Seek(fd, at, unix.SEEK_HOLE)
	var stat unix.Stat_t
	check(t, errors.Join(err, holeErr, unix.Fstat(fd, &stat)))
	if data != at || hole <= at || stat.Blocks == 0 {
		t.Fatalf("after a store at %d there is data at %d, a hole at %d, and %d blocks", at, data, hole, stat.Blocks)
	}
}

// It runs alone: a program that another test started during the pause would wait to close its copy of the file.
func TestAKilledReaderCostsAMappingNothing(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	mine, theirs := cluster.MountPath(0)+"/frame", cluster.MountPath(1)+"/frame"
	write(t, theirs, "......")
	reader, input := exec.Command("sleep", "600"), open(t, mine, os.O_RDONLY)
	reader.Stdin = input
	check(t, errors.Join(reader.Start(), input.Close()))
	file := open(t, mine, os.O_RDWR)
	memory, meta := mapShared(t, file, page), cluster.Nodes(local.Meta)[0]
	wantLoad(t, memory, 0, '.') // A fault that waited for the meta would stop the collector, and so the timer too.
	check(t, cluster.Pause(meta))
	resumed := make(chan error, 1)
	time.AfterFunc(2*time.Second, func() { resumed <- cluster.Resume(meta) }) // Long enough for the mount to see the death.
	copy(memory, "pixels")
	check(t, reader.Process.Kill())
	check(t, <-resumed)
	_ = reader.Wait() // It was killed.
	check(t, unix.Fsync(int(file.Fd())))
	wantFile(t, theirs, "pixels")
}

// A page stays locked while its read waits for the stores, and a greater size must wait for that page.
func TestCallersThatWaitForAPageCanBeKilled(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	mine, theirs := cluster.MountPath(0)+"/texture", cluster.MountPath(1)+"/texture"
	write(t, theirs, random(3<<20))
	file := open(t, mine, os.O_RDONLY)
	for _, store := range cluster.Nodes(local.Store) {
		check(t, cluster.Pause(store))
		defer func() { check(t, cluster.Resume(store)) }()
	}
	check(t, errors.Join(unix.Fadvise(int(file.Fd()), 0, page, unix.FADV_WILLNEED), os.Truncate(theirs, 4<<20)))
	for range 2 { // The first one's answer is crossed by the notification, and so does nothing.
		caller, ended := exec.Command("timeout", "--foreground", "--signal=KILL", "1", "stat", mine), make(chan error, 1)
		go func() { ended <- caller.Run() }()
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatal("a stat that has been killed does not end")
		}
	}
}

func TestARefusedStoreIsNotSavedLater(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	path := cluster.MountPath(0) + "/frame"
	fenced := startWriter(t, path)
	for _, order := range []string{"half", "map", "sync"} {
		fenced.do(order, fine)
	}
	fenceAll(t, cluster)
	write(t, path, "finished")
	memory := mapShared(t, open(t, path, os.O_RDWR), page)
	fenced.do("store", eio)
	fenced.do("exit", "")
	// Stores are refused until the kernel has released the fenced handle.
	labtest.Eventually(t, time.Minute, func() error {
		memory[7]++
		_ = unix.Msync(memory, unix.MS_SYNC) // This handle has heard of the loss for good.
		if err := os.Mkdir(cluster.MountPath(0)+"/.snap/now", 0o755); err != nil {
			return err
		}
		saved := read(t, cluster.MountPath(0)+"/.snap/now/frame")
		check(t, os.Remove(cluster.MountPath(0)+"/.snap/now"))
		if !strings.HasPrefix(saved, "finishe") {
			t.Fatalf("the frame has become %q", saved)
		} else if saved == "finished" {
			return errors.New("the new store is not saved")
		}
		return nil
	})
}

func TestAWriteAppendsAsItsOwnFlagsSay(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root's mount can see its callers' flags")
	}
	playAll(t, scenario{"RWF_APPEND", func(t *testing.T, d dirs) {
		file := afterAnotherMountsAppend(t, d, 0)
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("third")}, -1, unix.RWF_APPEND)
		check(t, errors.Join(err, file.Close()))
		wantFile(t, d.b+"/log", "first second third")
	}}, scenario{"from a 32-bit program", func(t *testing.T, d dirs) {
		program := filepath.Join(t.TempDir(), "append")
		build := exec.Command("go", "build", "-buildvcs=false", "-o", program, "./testdata/append")
		build.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0")
		if runtime.GOARCH != "amd64" || build.Run() != nil {
			t.Skip("no such program can be built here")
		}
		appender := exec.Command(program)
		appender.Stdout = afterAnotherMountsAppend(t, d, 0)
		if err := appender.Run(); errors.Is(err, unix.ENOEXEC) {
			t.Skip("this kernel runs no such program")
		} else {
			check(t, err)
		}
		wantFile(t, d.b+"/log", "first second third")
	}}, scenario{"a later append has the right offset", func(t *testing.T, d dirs) {
		file := afterAnotherMountsAppend(t, d, os.O_APPEND)
		_, err := file.WriteString("third ")
		_, laterErr := file.WriteString("fourth")
		offset, seekErr := file.Seek(0, io.SeekCurrent)
		check(t, errors.Join(err, laterErr, seekErr))
		if want := len("first second third fourth"); offset != int64(want) {
			t.Fatalf("the offset is %d, in a file of %d bytes", offset, want)
		}
	}}, scenario{"RWF_NOAPPEND", func(t *testing.T, d dirs) {
		if isLinuxBefore(t, 6, 9) {
			t.Skip("this kernel lacks the flag")
		}
		file := afterAnotherMountsAppend(t, d, os.O_APPEND)
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("FIRST")}, 0, unix.RWF_NOAPPEND)
		check(t, errors.Join(err, file.Close()))
		wantFile(t, d.b+"/log", "FIRST second ")
	}})
}

// afterAnotherMountsAppend returns a file whose end the kernel takes to be before "second ".
func afterAnotherMountsAppend(t *testing.T, d dirs, flags int) *os.File {
	file := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|flags)
	_, err := file.WriteString("first ")
	check(t, errors.Join(err, file.Sync()))
	writeAt(t, open(t, d.b+"/log", os.O_WRONLY|os.O_SYNC), 6, "second ")
	return file
}
