package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// playAll gives each scenario a directory in a new cluster, one after the other.
func playAll(t *testing.T, scenarios ...scenario) {
	playOn(t, labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2}), scenarios...)
}

func playOn(t *testing.T, cluster *local.Cluster, scenarios ...scenario) {
	playIn(t, dirs{cluster.MountPath(0), cluster.MountPath(1)}, scenarios...)
}

func playIn(t *testing.T, top dirs, scenarios ...scenario) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			d := dirs{filepath.Join(top.a, s.name), filepath.Join(top.b, s.name)}
			check(t, os.Mkdir(d.a, 0o755))
			s.run(t, d)
		})
	}
}

func TestReadsOfChangingFiles(t *testing.T) {
	t.Parallel()
	playAll(t,
		scenario{"a call by name leaves no old length", testLengthAfterCallByName},
		scenario{"a truncation under a new name reaches old descriptors", testTruncationAfterMove},
		scenario{"a lock brings the new length", testLengthAfterLock},
		scenario{"a copy goes past the kernel's pages", testCopyOfAShrunkFile},
		scenario{"a copy from a cached handle reaches a grown end", testCopyOfAGrownFile},
		scenario{"a removed file can still be mapped", testMappingARemovedFile},
		scenario{"every link of a mapped file can be opened", testManyLinksOfAMapping},
	)
}

// isLinuxBefore reports whether the kernel is older than a version.
func isLinuxBefore(t *testing.T, major, minor int) bool {
	var name unix.Utsname
	check(t, unix.Uname(&name))
	have := make([]int, 2)
	_, err := fmt.Sscanf(string(name.Release[:]), "%d.%d", &have[0], &have[1])
	check(t, err)
	return slices.Compare(have, []int{major, minor}) < 0
}

func send(file *os.File) ([]byte, error) {
	fd, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	copied := os.NewFile(uintptr(fd), "copy")
	defer copied.Close()
	var offset int64
	for n := 1; n > 0; {
		if n, err = unix.Sendfile(fd, int(file.Fd()), &offset, 1<<20); errors.Is(err, unix.EINTR) {
			n = 1
		} else if err != nil {
			return nil, err
		}
	}
	return io.ReadAll(io.NewSectionReader(copied, 0, offset))
}

func testLengthAfterCallByName(t *testing.T, d dirs) {
	calls := map[string]func(string) error{
		"/renamed":  func(path string) error { return os.Rename(path, path+".taken") },
		"/unlinked": unix.Unlink,
	}
	readers, longer := map[string][2]*os.File{}, random(5000)
	for name := range calls {
		write(t, d.a+name, random(1000))
		readers[name] = [2]*os.File{open(t, d.b+name, os.O_RDONLY), open(t, d.b+name, os.O_RDONLY)}
		_, err := io.ReadAll(readers[name][0])
		check(t, err)
		writeAt(t, open(t, d.a+name, os.O_WRONLY|os.O_SYNC), 0, longer)
	}
	for name, call := range calls {
		check(t, call(d.b+name))
	}
	time.Sleep(1100 * time.Millisecond) // So far may an open descriptor lag.
	got := make([]byte, 2*len(longer))
	if n, err := unix.Pread(int(readers["/renamed"][0].Fd()), got, 0); err != nil || string(got[:n]) != longer {
		t.Errorf("a read gave %d bytes of %d, and %v", n, len(longer), err)
	}
	if end, err := readers["/unlinked"][1].Seek(0, io.SeekEnd); err != nil || end != int64(len(longer)) {
		t.Errorf("the end is at %d of %d, and %v", end, len(longer), err)
	}
}

func mapToRead(t *testing.T, file *os.File, size int) []byte {
	t.Helper()
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	check(t, err)
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	return memory
}

// load reads a byte of a mapping, and turns SIGBUS into an error.
func load(memory []byte, at int) (value byte, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = fmt.Errorf("SIGBUS at byte %d", at)
		}
	}()
	return memory[at], nil
}

func wantLoad(t *testing.T, memory []byte, at int, want byte) {
	t.Helper()
	if got, err := load(memory, at); err != nil || got != want {
		t.Fatalf("byte %d of the mapping is %q, and not %q: %v", at, got, want, err)
	}
}

func testTruncationAfterMove(t *testing.T, d dirs) {
	write(t, d.a+"/log", strings.Repeat("x", 20_000))
	file := open(t, d.b+"/log", os.O_RDONLY)
	memory := mapToRead(t, file, page)
	wantLoad(t, memory, 200, 'x')
	check(t, os.Rename(d.a+"/log", d.a+"/moved"))
	_, err := file.Stat()
	check(t, errors.Join(err, os.Truncate(d.b+"/moved", 100)))
	wantLoad(t, memory, 200, 0)
	info, err := file.Stat()
	data, readErr := io.ReadAll(file)
	check(t, errors.Join(err, readErr))
	if info.Size() != 100 || len(data) != 100 {
		t.Fatalf("fstat gives %d bytes and read %d, after a truncation to 100", info.Size(), len(data))
	}
}

// Nothing here asks for attributes, since that would hide the old length.
func testLengthAfterLock(t *testing.T, d dirs) {
	write(t, d.a+"/log", strings.Repeat("a", 100))
	file, other := open(t, d.a+"/log", os.O_RDWR), open(t, d.b+"/log", os.O_WRONLY|os.O_SYNC)
	memory := mapShared(t, file, 2*page)
	wantLoad(t, memory, 0, 'a')

	writeAt(t, other, 100, strings.Repeat("b", 100))
	check(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	if sent, err := send(file); err != nil || len(sent) != 200 {
		t.Errorf("sendfile gave %d bytes of 200, and %v", len(sent), err)
	}
	memory[150] = 'X'
	check(t, errors.Join(unix.Msync(memory, unix.MS_SYNC), unix.Flock(int(file.Fd()), unix.LOCK_UN)))
	wantAt(t, open(t, d.b+"/log", os.O_RDONLY), 149, "bXb")

	writeAt(t, other, page, "c") // The new last byte begins a page, and must not become a zero.
	check(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	wantLoad(t, memory, page, 'c')
}

// A copy through the kernel's pages would have the old bytes, which the mapping has left there.
func testCopyOfAShrunkFile(t *testing.T, d dirs) {
	write(t, d.a+"/texture", strings.Repeat("o", 2<<20))
	source, target := open(t, d.b+"/texture", os.O_RDONLY), open(t, d.b+"/copy", os.O_CREATE|os.O_WRONLY)
	wantLoad(t, mapToRead(t, source, page), 0, 'o')
	want := random(1<<20 + 100)
	write(t, d.a+"/texture", want)
	time.Sleep(1100 * time.Millisecond) // So far may an open descriptor lag.
	n, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, 1<<30, 0)
	check(t, errors.Join(err, target.Close()))
	if n != len(want) {
		t.Errorf("%d bytes were copied, of %d", n, len(want))
	}
	wantFile(t, d.a+"/copy", want)
}

// The kernel ends a copy at the size that it has, and has no page here that would make the mount look.
func testCopyOfAGrownFile(t *testing.T, d dirs) {
	write(t, d.a+"/log", "a")
	source, target := open(t, d.b+"/log", os.O_RDWR|os.O_SYNC), open(t, d.b+"/copy", os.O_CREATE|os.O_WRONLY)
	want := random(10000)
	write(t, d.a+"/log", want)
	labtest.Eventually(t, 20*time.Second, func() error {
		var kept unix.Statx_t
		if check(t, unix.Statx(int(source.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &kept)); kept.Size != uint64(len(want)) {
			return fmt.Errorf("the kernel has a size of %d", kept.Size)
		}
		return nil
	})
	_, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, 1<<30, 0)
	check(t, errors.Join(err, target.Close()))
	wantFile(t, d.a+"/copy", want)
}

func testManyLinksOfAMapping(t *testing.T, d dirs) {
	const links = 60
	write(t, d.a+"/texture", random(page))
	memory := mapShared(t, open(t, d.a+"/texture", os.O_RDWR), page)
	memory[0] = 'x'
	for i := range links {
		check(t, os.Link(d.a+"/texture", fmt.Sprint(d.a, "/", i)))
	}
	for i := range links {
		mapShared(t, open(t, fmt.Sprint(d.a, "/", i), os.O_RDWR), page)[i] = 'y'
		wantLoad(t, memory, i, 'y')
	}
}

func testMappingARemovedFile(t *testing.T, d dirs) {
	write(t, d.a+"/scratch", "old")
	file := open(t, d.b+"/scratch", os.O_RDWR)
	check(t, os.Remove(d.a+"/scratch"))
	time.Sleep(1100 * time.Millisecond) // So that the mount must ask for the file again.
	memory := mapShared(t, file, page)
	wantLoad(t, memory, 0, 'o')
	memory[0] = 'O'
	check(t, unix.Msync(memory, unix.MS_SYNC))
	wantAt(t, file, 0, "Old")
}
