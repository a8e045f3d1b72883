package mounts

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
)

var fileScenarios = []scenario{
	{"posixtest", testPosix},
	{"open sees the latest close", testOpenSeesLatestClose},
	{"readers see writes on their own mount", testOwnWrites},
	{"mmap", testMmap},
	{"truncating discards mapped stores", testTruncateMapped},
	{"O_SYNC confirms a write of any size", testSyncWrites},
	{"appends from two clients", testAppends},
	{"two clients write one file", testTwoWriters},
	{"rereading moves no data", testHotAsset},
	{"signals interrupt nothing", testSignals},
	{"renameat2", testRenameFlags},
}

func testPosix(t *testing.T, d dirs) {
	for _, name := range slices.Sorted(maps.Keys(posixtest.All)) {
		switch name {
		case "FcntlFlockLocksFile": // It wants a process to conflict with itself, and fails on ext4 too.
		case "OpenSymlinkRace": // It is among the slow scenarios.
		default:
			t.Run(name, func(t *testing.T) {
				check(t, os.Mkdir(d.a+"/"+name, 0o755))
				posixtest.All[name](t, d.a+"/"+name)
			})
		}
	}
}

func testOpenSeesLatestClose(t *testing.T, d dirs) {
	write(t, d.a+"/frame", "first")
	held := open(t, d.b+"/frame", os.O_RDONLY) // It keeps the kernel's caches alive.
	scratch := t.TempDir() + "/copy"
	moment := time.Unix(1e9, 0)
	for round, size := range []int{10, 5000, 5000, 1<<20 + 1, 4096, 4096, 0, 70000, 70001, 70002} {
		want := random(size)
		write(t, d.a+"/frame", want)
		check(t, os.Chtimes(d.a+"/frame", moment, moment)) // Times must not be what tells.
		file := open(t, d.b+"/frame", os.O_RDONLY)
		if round%2 == 0 {
			if info, err := file.Stat(); err != nil || info.Size() != int64(size) {
				t.Fatalf("round %d: fstat gives %+v, %v", round, info, err)
			}
		} else { // The kernel sends this without asking for the size.
			target := open(t, scratch, os.O_CREATE|os.O_WRONLY|os.O_TRUNC)
			_, err := unix.Sendfile(int(target.Fd()), int(file.Fd()), new(int64), 1<<30)
			check(t, err)
			wantFile(t, scratch, want)
		}
		if got, err := io.ReadAll(file); err != nil || string(got) != want {
			t.Fatalf("round %d: read %d wrong bytes of %d: %v", round, len(got), size, err)
		}
		file.Close()
		held.ReadAt(make([]byte, size), 0)
	}
}

func testOwnWrites(t *testing.T, d dirs) {
	writer := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY)
	reader := open(t, d.a+"/log", os.O_RDONLY)
	for i := range 50 {
		text := random(3000)
		writeAt(t, writer, int64(i)*1000, text)
		wantAt(t, reader, int64(i)*1000, text)
	}
	check(t, writer.Truncate(10))
	check(t, writer.Truncate(5000))
	wantAt(t, reader, 10, strings.Repeat("\x00", 4990))
}

func testMmap(t *testing.T, d dirs) {
	const size = 3 << 20
	file := open(t, d.a+"/cache", os.O_CREATE|os.O_RDWR)
	check(t, file.Truncate(size))
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer unix.Munmap(memory)
	want := random(size)
	copy(memory, want)
	check(t, unix.Msync(memory, unix.MS_SYNC))
	wantFile(t, d.b+"/cache", want)

	copy(memory[5:], "mapped")
	wantAt(t, file, 5, "mapped")
	writeAt(t, file, 5, "direct")
	if string(memory[5:11]) != "direct" {
		t.Fatalf("the mapping shows %q after a write", memory[5:11])
	}
	copy(memory[size-4:], "last")
	check(t, file.Close())
	wantFile(t, d.b+"/cache", want[:5]+"direct"+want[11:size-4]+"last")
}

func testTruncateMapped(t *testing.T, d dirs) {
	write(t, d.a+"/cache", random(8192))
	file := open(t, d.a+"/cache", os.O_RDWR)
	memory, err := unix.Mmap(int(file.Fd()), 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	copy(memory[5000:], "mapped")
	file.Stat() // New attributes make the kernel write its pages, so get that over with.
	copy(memory[5000:], "dirty")
	write(t, d.a+"/cache", "short")
	check(t, errors.Join(unix.Munmap(memory), file.Close()))
	wantFile(t, d.b+"/cache", "short")
}

func testSyncWrites(t *testing.T, d dirs) {
	file := open(t, d.a+"/journal", os.O_CREATE|os.O_WRONLY|os.O_SYNC)
	for _, size := range []int{10, 1<<20 - 100, 1 << 20, 2 << 20, 2<<20 + 10} {
		want := random(size)
		writeAt(t, file, 0, want)
		wantFile(t, d.b+"/journal", want)
	}
}

func testAppends(t *testing.T, d dirs) {
	const lines = 60
	var tasks []func() error
	for writer, mount := range []string{d.a, d.b, d.a, d.b} {
		tasks = append(tasks, func() error {
			file, err := os.OpenFile(mount+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
			for line := 0; line < lines && err == nil; line++ {
				padding := 100 * line
				if line == lines/2 {
					padding = 2<<20 + 500 // The kernel splits this one.
				}
				_, err = fmt.Fprintln(file, writer, line, strings.Repeat("x", padding))
			}
			return errors.Join(err, file.Close())
		})
	}
	together(t, tasks...)
	var next [4]int
	for text := range strings.Lines(read(t, d.b+"/log")) {
		var writer, line int
		if fmt.Sscan(text, &writer, &line); line != next[writer] || len(strings.Fields(text)) > 3 {
			t.Fatalf("%.30q follows lines %v", text, next)
		}
		next[writer]++
	}
	if next != [4]int{lines, lines, lines, lines} {
		t.Fatalf("the log has lines %v", next)
	}
}

func testTwoWriters(t *testing.T, d dirs) {
	const tile, tiles = 70001, 40
	want := random(tile * tiles)
	var tasks []func() error
	for first, mount := range []string{d.a, d.b} {
		file := open(t, mount+"/frame", os.O_CREATE|os.O_WRONLY)
		tasks = append(tasks, func() (err error) {
			for i := first; i < tiles && err == nil; i += 2 {
				_, err = file.WriteAt([]byte(want[i*tile:][:tile]), int64(i*tile))
			}
			return errors.Join(err, file.Close())
		})
	}
	together(t, tasks...)
	wantFile(t, d.a+"/frame", want)
	wantFile(t, d.b+"/frame", want)
}

func testUnlinkedButOpen(t *testing.T, d dirs) {
	want := random(3 << 20)
	write(t, d.a+"/unlinked", want)
	write(t, d.a+"/replaced", want)
	unlinked, replaced := open(t, d.b+"/unlinked", os.O_RDWR), open(t, d.b+"/replaced", os.O_RDONLY)
	check(t, os.Remove(d.a+"/unlinked"))
	write(t, d.a+"/tmp", "new")
	check(t, os.Rename(d.a+"/tmp", d.a+"/replaced"))
	time.Sleep(4 * time.Second) // Longer than a file that nobody has open is kept.
	wantAt(t, replaced, 0, want)
	writeAt(t, unlinked, 0, "still")
	check(t, errors.Join(unlinked.Sync(), unlinked.Chmod(0o600), unlinked.Truncate(2<<20)))
	wantAt(t, unlinked, 0, "still"+want[5:2<<20])
	var stat unix.Stat_t
	if err := unix.Fstat(int(unlinked.Fd()), &stat); err != nil || stat.Nlink != 0 || stat.Size != 2<<20 {
		t.Fatalf("fstat gives %+v, %v", stat, err)
	}
}

func testHotAsset(t *testing.T, d dirs) {
	want := random(5 << 20)
	write(t, d.a+"/texture", want)
	check(t, os.Mkdir(d.a+"/.snap/s", 0o755))
	fetched := func() uint64 {
		counters, err := control.Counters(d.b)
		check(t, err)
		return counters.FetchedBytes
	}
	cold := fetched()
	wantFile(t, d.b+"/texture", want)
	warm := fetched()
	check(t, os.Chmod(d.a+"/texture", 0o600))
	for range 5 {
		wantFile(t, d.b+"/texture", want)
		wantFile(t, d.b+"/.snap/s/texture", want)
	}
	if hot := fetched(); warm-cold < 5<<20 || hot != warm {
		t.Fatalf("the first read fetched %d bytes, and the others %d", warm-cold, hot-warm)
	}
}

// testSignals makes raw system calls, since package os hides EINTR.
func testSignals(t *testing.T, d dirs) {
	signalled(t, func() error {
		return repeat(time.Second/2, func(i int) error {
			fd, err := unix.Open(d.a+"/tmp", unix.O_CREAT|unix.O_EXCL|unix.O_RDWR|unix.O_CLOEXEC, 0o644)
			if err != nil {
				return err
			}
			if n, err := unix.Write(fd, make([]byte, 1500_000)); n != 1500_000 {
				return fmt.Errorf("wrote %d: %w", n, err)
			}
			return errors.Join(unix.Flock(fd, unix.LOCK_EX), unix.Fsync(fd), unix.Close(fd), unix.Rename(d.a+"/tmp", d.a+"/frame"),
				unix.Mkdir(fmt.Sprint(d.a, "/.snap/", i), 0o755), unix.Rmdir(fmt.Sprint(d.a, "/.snap/", i)))
		})()
	})
}

func testRenameFlags(t *testing.T, d dirs) {
	rename := func(from, to string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, d.a+from, unix.AT_FDCWD, d.a+to, flags)
	}
	check(t, os.MkdirAll(d.a+"/x/dir", 0o755))
	write(t, d.a+"/x/dir/inner", "inner")
	write(t, d.a+"/file", "file")
	wantErrno(t, rename("/file", "/x/dir/inner", unix.RENAME_NOREPLACE), syscall.EEXIST)
	wantErrno(t, rename("/file", "/none", unix.RENAME_EXCHANGE), syscall.ENOENT)
	wantErrno(t, rename("/x", "/x/dir/loop", 0), syscall.EINVAL)
	check(t, rename("/file", "/x/dir", unix.RENAME_EXCHANGE))
	for _, mount := range []string{d.a, d.b} {
		wantFile(t, mount+"/file/inner", "inner")
		wantFile(t, mount+"/x/dir", "file")
	}
	wantErrno(t, rename("/file", "/x", 0), syscall.ENOTEMPTY)
}
