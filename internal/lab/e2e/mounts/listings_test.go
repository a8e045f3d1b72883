package mounts

import (
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// longListing is more names than one page has.
const longListing = 600

func makeFrames(t *testing.T, dir, take string) {
	t.Helper()
	for i := range longListing {
		check(t, syscall.Mknod(fmt.Sprintf("%s/%04d.%s", dir, i, take), syscall.S_IFREG|0o644, 0))
	}
}

// beginListing reads the first name.
func beginListing(t *testing.T, path string) *os.File {
	t.Helper()
	dir := open(t, path, os.O_RDONLY)
	_, err := dir.Readdirnames(1)
	check(t, err)
	return dir
}

// ENOENT will not do, since the C library takes that for the end.
func testListingOfDeletedSnapshot(t *testing.T, d dirs) {
	for _, dir := range []string{"/begun", "/opened"} {
		check(t, os.Mkdir(d.a+dir, 0o755))
		makeFrames(t, d.a+dir, "exr")
	}
	check(t, os.Mkdir(d.a+"/.snap/review", 0o755))
	begun, opened := beginListing(t, d.b+"/.snap/review/begun"), open(t, d.b+"/.snap/review/opened", os.O_RDONLY)
	check(t, syscall.Rmdir(d.a+"/.snap/review"))
	for dir, left := range map[*os.File]int{begun: longListing - 1, opened: longListing} {
		if names, err := dir.Readdirnames(0); err != nil || len(names) != left {
			wantErrno(t, err, syscall.ESTALE)
		}
	}
}

func testListingBesideRollback(t *testing.T, d dirs) {
	makeFrames(t, d.a, "take1")
	first, err := control.CreateSnapshot(d.a, "take1", 0)
	check(t, err)
	rollBack := func(name string) {
		_, err := control.Subject{Dir: d.a, Name: name}.Rollback(first.Sequence, control.RestoreOptions{Progress: func(uint64) {}})
		check(t, err)
	}

	// One name is in one page, so its rollback disturbs no listing.
	dir := beginListing(t, d.b)
	rollBack("0599.take1")
	_, err = dir.Readdirnames(0)
	check(t, err)

	for _, frame := range []string{"/0000", "/0599"} {
		check(t, os.Rename(d.a+frame+".take1", d.a+frame+".take2"))
	}
	dir = beginListing(t, d.b)
	rollBack("")
	_, err = dir.Readdirnames(0)
	wantErrno(t, err, syscall.ESTALE)

	_, err = dir.Seek(0, io.SeekStart)
	check(t, err)
	names, err := dir.Readdirnames(0)
	if err != nil || len(names) != longListing || !slices.Contains(names, "0000.take1") || !slices.Contains(names, "0599.take1") {
		t.Fatalf("the rewound listing has %d names, or the wrong ones: %v", len(names), err)
	}
}

// The directory has names before the rollback, and its successor has after it. The shard forgets it a little later.
func testListingOfWhatARollbackRemoves(t *testing.T, d dirs) {
	check(t, os.MkdirAll(d.a+"/pass/take1", 0o755))
	first, err := control.CreateSnapshot(d.a, "take1", 0)
	check(t, err)
	check(t, os.RemoveAll(d.a+"/pass"))
	check(t, os.MkdirAll(d.a+"/pass/take2", 0o755))
	opened := []*os.File{open(t, d.a+"/pass", os.O_RDONLY), open(t, d.b+"/pass", os.O_RDONLY)}
	_, err = control.Subject{Dir: d.a}.Rollback(first.Sequence, control.RestoreOptions{Progress: func(uint64) {}})
	check(t, err)
	for range 10 {
		for _, dir := range opened {
			_, err = dir.Readdirnames(0)
			wantErrno(t, err, syscall.ESTALE)
		}
		time.Sleep(500 * time.Millisecond)
	}
}
