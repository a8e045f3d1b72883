package mounts

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	mib   = 1 << 20
	punch = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
)

func TestHolesAndUnnamedFiles(t *testing.T) {
	t.Parallel()
	playAll(t,
		scenario{"a punch frees blocks, and a snapshot keeps them", testPunch},
		scenario{"random punches give what a local disk does", testRandomHoles},
		scenario{"files without a name", testUnnamedFiles},
	)
}

func fallocate(t *testing.T, file *os.File, mode uint32, offset, length int64) {
	t.Helper()
	check(t, unix.Fallocate(int(file.Fd()), mode, offset, length))
}

func wantSeek(t *testing.T, file *os.File, from int64, whence int, want int64) {
	t.Helper()
	if got, err := file.Seek(from, whence); got != want || err != nil {
		t.Fatalf("seeking %d from %d gave %d, %v; want %d", whence, from, got, err, want)
	}
}

func testPunch(t *testing.T, d dirs) {
	const holes = 4
	before := random(2 * holes * mib)
	write(t, d.a+"/cache", before)
	check(t, os.Mkdir(d.a+"/.snap/s", 0))
	file, after := open(t, d.a+"/cache", os.O_RDWR), []byte(before)
	for i := range int64(holes) {
		fallocate(t, file, punch, 2*i*mib+100, mib-100)
		clear(after[2*i*mib+100 : (2*i+1)*mib])
		wantSeek(t, file, 2*i*mib, unix.SEEK_HOLE, 2*i*mib+100)
	}
	check(t, file.Close())
	wantFile(t, d.b+"/cache", string(after))
	wantFile(t, d.b+"/.snap/s/cache", before)
	wantSeek(t, open(t, d.b+"/cache", os.O_RDONLY), 100, unix.SEEK_DATA, mib)
	var stat unix.Stat_t
	if check(t, unix.Stat(d.b+"/cache", &stat)); stat.Blocks*512 > holes*(mib+512) {
		t.Fatalf("the file still has %d blocks", stat.Blocks)
	}
}

// testRandomHoles compares punches with a local disk, beside writes, reads and a shared mapping.
func testRandomHoles(t *testing.T, d dirs) {
	const span, mapped = 4 * mib, 2 * mib
	paths := []string{d.a + "/file", t.TempDir() + "/file"}
	var results [2][]string
	for i, path := range paths {
		dice, file := rand.New(rand.NewPCG(1, 0)), open(t, path, os.O_RDWR|os.O_CREATE)
		check(t, file.Truncate(mapped))
		memory, err := unix.Mmap(int(file.Fd()), 0, mapped, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		check(t, err)
		for step := range 150 {
			at := dice.Int64N(span) &^ pick[int64](dice, 0, 4095, mib-1)
			length := pick(dice, 1+dice.Int64N(9000), mib, 1+dice.Int64N(2*mib))
			switch dice.IntN(6) {
			case 0, 1:
				mode := pick[uint32](dice, punch, unix.FALLOC_FL_ZERO_RANGE, unix.FALLOC_FL_ZERO_RANGE|unix.FALLOC_FL_KEEP_SIZE)
				if i == 1 { // The local disk may be a tmpfs, which cannot zero a range in one call.
					fallocate(t, file, mode&unix.FALLOC_FL_KEEP_SIZE, at, length)
					mode = punch
				}
				fallocate(t, file, mode, at, length)
			case 2:
				writeAt(t, file, at, strings.Repeat(string(rune('a'+step%26)), int(length)))
			case 3:
				copy(memory[at%mapped:], "stored")
			case 4:
				check(t, file.Truncate(max(at, mapped)))
			case 5:
				results[i] = append(results[i], fmt.Sprint(step, crc32.ChecksumIEEE([]byte(read(t, path))), crc32.ChecksumIEEE(memory)))
			}
		}
		check(t, errors.Join(unix.Msync(memory, unix.MS_SYNC), unix.Munmap(memory), file.Close()))
	}
	if !slices.Equal(results[0], results[1]) {
		t.Fatalf("read %q, want %q", results[0], results[1])
	}
	wantFile(t, d.b+"/file", read(t, paths[1]))
}

// testUnnamedFiles links into several directories, so that some are on other shards.
func testUnnamedFiles(t *testing.T, d dirs) {
	link := func(file *os.File, path string) error {
		return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file.Fd()), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	}
	var files []*os.File
	for i := range 5 { // The last is never named.
		files = append(files, open(t, d.a, os.O_RDWR|unix.O_TMPFILE))
		writeAt(t, files[i], 0, "half")
		check(t, files[i].Sync())
	}
	check(t, os.Mkdir(d.a+"/.snap/before", 0))
	time.Sleep(3 * time.Second) // An orphan that nobody has open would be gone by now.
	for i, file := range files[:4] {
		dir := fmt.Sprint("/", i)
		check(t, os.Mkdir(d.a+dir, 0o755))
		writeAt(t, file, 4, " and whole")
		check(t, link(file, d.a+dir+"/frame"))
		wantFile(t, d.b+dir+"/frame", "half and whole")
		check(t, os.Mkdir(d.a+dir+"/.snap/after", 0))
		writeAt(t, file, 0, "HALF")
		check(t, file.Close())
		wantFile(t, d.b+dir+"/frame", "HALF and whole")
		wantFile(t, d.b+dir+"/.snap/after/frame", "half and whole")
	}
	if entries, err := os.ReadDir(d.b + "/.snap/before"); len(entries) > 0 || err != nil {
		t.Fatalf("the first snapshot has %v, %v", entries, err)
	}
	_, err := os.OpenFile(d.a+"/.snap/before", os.O_RDWR|unix.O_TMPFILE, 0o644)
	wantErrno(t, err, unix.EROFS)
}
