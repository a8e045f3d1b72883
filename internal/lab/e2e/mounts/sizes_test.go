package mounts

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Before Linux 6.6 every handle that reads is cached. On later kernels this kind still is.
const cachedHandle = os.O_RDWR | os.O_SYNC

func TestAnOpenFileFollowsAnotherMountsTruncation(t *testing.T) {
	t.Parallel()
	playAll(t,
		scenario{"direct", func(t *testing.T, d dirs) { testShrinkingAndGrowing(t, d, os.O_RDONLY) }},
		scenario{"cached", func(t *testing.T, d dirs) { testShrinkingAndGrowing(t, d, cachedHandle) }},
		scenario{"a seek after a direct write", func(t *testing.T, d dirs) { testSeekAfterAWrite(t, d, os.O_RDWR) }},
		scenario{"a seek after a cached write", func(t *testing.T, d dirs) { testSeekAfterAWrite(t, d, cachedHandle) }},
		scenario{"bytes in a pipe stay", testSplicedBytesOutlastAnotherMountsTruncation},
	)
}

func TestAReadOnlyMountFollowsATruncation(t *testing.T) {
	t.Parallel()
	_, d := startAsRoot(t, 2)
	check(t, unix.Mount("", d.b, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	testShrinkingAndGrowing(t, d, os.O_RDONLY)
}

func testShrinkingAndGrowing(t *testing.T, d dirs, flags int) {
	write(t, d.a+"/cache", "x")
	file := open(t, d.b+"/cache", flags)
	memory := mapToRead(t, file, 6*page)
	for _, size := range []int{5*page + 1, page + 100, 3*page + 7, 50} {
		want := random(size)
		write(t, d.a+"/cache", want)
		open(t, d.b+"/cache", os.O_RDONLY)
		wantLoad(t, memory, size-1, want[size-1])
		wantLoad(t, memory, size, 0)
		if sent, err := send(file); err != nil || string(sent) != want {
			t.Fatalf("sendfile gave %d bytes of %d, and %v", len(sent), size, err)
		}
	}
	if path := pathOf(t, file); path != d.b+"/cache" {
		t.Errorf("the open file is said to be %s", path)
	}
}

// The seek has the inode locked, so the mount cannot use that lock to see that the write is over.
func testSeekAfterAWrite(t *testing.T, d dirs, flags int) {
	file := open(t, d.b+"/log", os.O_CREATE|flags)
	writeAt(t, file, 0, strings.Repeat("x", 3*page))
	wantLoad(t, mapToRead(t, file, page), 0, 'x')
	check(t, os.Truncate(d.a+"/log", 100))
	time.Sleep(1100 * time.Millisecond) // So far may an open descriptor lag.
	if end, err := file.Seek(0, io.SeekEnd); err != nil || end != 100 {
		t.Errorf("the end is at %d, and %v", end, err)
	}
}

func testSplicedBytesOutlastAnotherMountsTruncation(t *testing.T, d dirs) {
	write(t, d.a+"/log", "first second")
	drain := spliceIntoPipe(t, d.b+"/log")
	check(t, errors.Join(os.Truncate(d.a+"/log", 5), os.Chmod(d.b+"/log", 0o600)))
	wantFile(t, d.b+"/log", "first")
	if got := drain(); got != "first second" {
		t.Errorf("the pipe has %q", got)
	}
}

// spliceIntoPipe lends a pipe the first page of a file. The result reads the pipe.
func spliceIntoPipe(t *testing.T, path string) (drain func() string) {
	from, to, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { check(t, from.Close()) })
	_, err = unix.Splice(int(open(t, path, os.O_RDONLY).Fd()), nil, int(to.Fd()), nil, page, 0)
	check(t, errors.Join(err, to.Close()))
	return func() string {
		got, err := io.ReadAll(from)
		check(t, err)
		return string(got)
	}
}
