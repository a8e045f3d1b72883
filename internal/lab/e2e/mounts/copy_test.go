package mounts

import (
	"errors"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestCopiesWithinAMount(t *testing.T) {
	t.Parallel()
	playAll(t,
		scenario{"a store beside the range stays", testStoreBesideACopy},
		scenario{"a long copy lets go of its target", testLongCopy},
	)
}

// The mapping is first used during the copy, as a rule, for a byte that shares a page with the range.
func testStoreBesideACopy(t *testing.T, d dirs) {
	const offset, size = 100, 8 << 20
	contents := "x" + random(size-1)
	write(t, d.a+"/source", contents)
	source, target := open(t, d.a+"/source", os.O_RDONLY), open(t, d.a+"/target", os.O_CREATE|os.O_RDWR)
	check(t, target.Truncate(1))
	memory, done := mapShared(t, target, page), make(chan error, 1)
	go func() {
		var err error
		// The kernel cuts its own copy short for any signal, and Go's scheduler sends some.
		for to, n := int64(offset), 1; n > 0 && err == nil; {
			n, err = unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), &to, size, 0)
		}
		done <- err
	}()
	for first := []byte{0}; first[0] == 0 && len(done) == 0; {
		_, _ = target.ReadAt(first, offset) // It may be beyond the end as yet.
	}
	memory[0] = 'M'
	check(t, errors.Join(<-done, unix.Msync(memory, unix.MS_SYNC), target.Sync()))
	if got := read(t, d.b+"/target"); got[0] != 'M' || got[offset:] != contents {
		t.Fatalf("the stored byte is %q, in a copy of %d bytes", got[0], len(got))
	}
}

// During each call, a rename of the target waits with the directory locked, and snapshots wait for that.
func testLongCopy(t *testing.T, d dirs) {
	contents := random(20<<20 + 100)
	write(t, d.a+"/source", contents)
	source, target := open(t, d.a+"/source", os.O_RDONLY), open(t, d.a+"/target", os.O_CREATE|os.O_WRONLY)
	n, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, 1<<40, 0)
	if check(t, err); n > 8<<20 {
		t.Errorf("one call has copied %d bytes", n)
	}
	_, err = io.Copy(target, source)
	check(t, errors.Join(err, target.Close()))
	wantFile(t, d.b+"/target", contents)
}
