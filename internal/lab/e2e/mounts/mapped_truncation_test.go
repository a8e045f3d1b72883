package mounts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestATruncationFollowsMappedWritesToItsOwnFile(t *testing.T) {
	needProcfs(t)
	playAll(t, scenario{"by path", testTruncationByPath}, scenario{"after an ESTALE", testTruncationAfterESTALE},
		scenario{"by descriptor", func(t *testing.T, d dirs) { testTruncationsBesideCommits(t, d, os.O_RDWR) }},
		scenario{"under O_SYNC", func(t *testing.T, d dirs) { testTruncationsBesideCommits(t, d, os.O_RDWR|os.O_SYNC) }})
}

func TestAnUntracedTruncationByPathFollowsMappedWritesToItsOwnFile(t *testing.T) {
	playUntraced(t, scenario{"truncate", testTruncationByPath})
}

func testTruncationByPath(t *testing.T, d dirs) {
	write(t, d.a+"/frame", string(make([]byte, 3*page)))
	storeAndTruncate(t, d)
}

func storeAndTruncate(t *testing.T, d dirs) {
	memory := mapShared(t, open(t, d.a+"/frame", os.O_RDWR), page)
	for i, name := range []string{"x", "y"} {
		copy(memory, name)
		check(t, errors.Join(os.Truncate(d.a+"/frame", int64(2-i)*page), os.Mkdir(d.b+"/.snap/"+name, 0o755)))
		wantAt(t, open(t, d.b+"/.snap/"+name+"/frame", os.O_RDONLY), 0, name)
	}
}

// Each size is stored in the file before it is set.
func testTruncationsBesideCommits(t *testing.T, d dirs, flags int) {
	write(t, d.a+"/frame", "\x02\x00")
	file, theirs := open(t, d.a+"/frame", flags), open(t, d.b+"/frame", os.O_RDONLY)
	memory, found := mapShared(t, file, page), make([]byte, 1<<16)
	dir := open(t, d.a, os.O_RDONLY)
	beside(t, repeat(3*time.Second, func(i int) error {
		size := min(3+i, len(found)-1)
		binary.LittleEndian.PutUint16(memory, uint16(size))
		return file.Truncate(int64(size))
	}), dir.Sync, func() error {
		size, err := unix.Pread(int(theirs.Fd()), found, 0)
		if stored := int(binary.LittleEndian.Uint16(found)); err == nil && size > stored {
			return fmt.Errorf("the file has the size %d, and the last store is that of %d", size, stored)
		}
		return err
	})
}

func testTruncationAfterESTALE(t *testing.T, d dirs) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	write(t, d.a+"/frame", string(make([]byte, 3*page)))
	write(t, d.a+"/other", string(make([]byte, 8<<20)))
	check(t, os.Mkdir(d.a+"/.snap/old", 0o755))
	old := open(t, d.a+"/.snap/old/other", os.O_RDONLY)
	check(t, unix.Rmdir(d.a+"/.snap/old"))
	labtest.Eventually(t, time.Minute, func() error {
		check(t, unix.Fadvise(int(old.Fd()), 0, 0, unix.FADV_DONTNEED))
		if _, err := old.ReadAt(make([]byte, 1), 7<<20); !errors.Is(err, unix.ESTALE) {
			return fmt.Errorf("a read in a deleted snapshot gave %w", err)
		}
		return nil
	})
	storeAndTruncate(t, d)
}

func TestATruncationThatKeepsTheSizeFollowsMappedWritesToItsOwnFile(t *testing.T) {
	playAll(t, scenario{"ftruncate", func(t *testing.T, d dirs) {
		write(t, d.a+"/frame", ".")
		check(t, os.Chtimes(d.a+"/frame", time.Time{}, time.Unix(1, 0)))
		file := open(t, d.a+"/frame", os.O_RDWR)
		mapShared(t, file, page)[0] = 'x'
		check(t, file.Truncate(1))
		labtest.Eventually(t, 10*time.Second, func() error {
			if info, err := os.Stat(d.b + "/frame"); err != nil || info.ModTime().Unix() == 1 {
				return errors.Join(err, errors.New("the mtime is the old one"))
			}
			return nil
		})
		wantFile(t, d.b+"/frame", "x")
	}})
}

// The stores are too many for one commit.
func TestATruncationFollowsManyMappedWritesToItsOwnFile(t *testing.T) {
	const size = 48 << 20
	playAll(t, scenario{"ftruncate", func(t *testing.T, d dirs) {
		file := open(t, d.a+"/cache", os.O_CREATE|os.O_RDWR)
		check(t, errors.Join(file.Truncate(size), file.Sync()))
		memory, theirs := mapShared(t, file, size), open(t, d.b+"/cache", os.O_RDONLY)
		for at := 0; at < size; at += page {
			memory[at] = 'x'
		}
		beside(t, func() error { return errors.Join(file.Truncate(size+1), file.Sync()) }, func() error {
			last := make([]byte, page+1)
			if n, _ := unix.Pread(int(theirs.Fd()), last, size-page); n == len(last) && last[0] != 'x' {
				return errors.New("the file has its new size, and lacks the last store")
			}
			return nil
		})
	}})
}

func TestAnUntracedTruncationThroughProcfsFollowsMappedWritesToItsOwnFile(t *testing.T) {
	playUntraced(t, scenario{"truncate", func(t *testing.T, d dirs) {
		write(t, d.a+"/frame", "...")
		file := open(t, d.a+"/frame", os.O_RDWR)
		mapShared(t, file, page)[0] = 'x'
		check(t, errors.Join(os.Truncate(reopen(file), 3), os.Mkdir(d.b+"/.snap/after", 0o755)))
		wantFile(t, d.b+"/.snap/after/frame", "x..")
	}})
}
