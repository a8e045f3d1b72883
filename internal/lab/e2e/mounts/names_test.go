package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func testFirstListing(t *testing.T, d dirs) {
	for _, rewind := range []bool{false, true} {
		name := fmt.Sprint("/", rewind)
		check(t, os.Mkdir(d.a+name, 0o755))
		dir := open(t, d.b+name, os.O_RDONLY)
		write(t, d.a+name+"/theirs", "")
		if rewind {
			_, err := dir.Seek(0, io.SeekStart)
			check(t, err)
		} else {
			write(t, d.b+name+"/ours", "")
		}
		names, err := dir.Readdirnames(0)
		if check(t, err); !slices.Contains(names, "theirs") || !rewind && !slices.Contains(names, "ours") {
			t.Errorf("the first listing has %v", names)
		}
	}
}

// testClaimsByRename has two clients rename one file to one name, as workers claim a job.
// The loser's kernel may find the same file under both names, and then asks nobody.
func testClaimsByRename(t *testing.T, d dirs) {
	for i := range 150 {
		from, to := fmt.Sprint("/waiting", i), fmt.Sprint("/claimed", i)
		if i%3 == 0 {
			check(t, os.Mkdir(d.a+from, 0o755))
		} else {
			write(t, d.a+from, "job")
		}
		switch i % 3 {
		case 1:
			check(t, os.Link(d.a+from, d.a+from+".link"))
			open(t, d.b+from, os.O_RDONLY)
		case 2:
			open(t, d.b+from, os.O_RDWR) // It may be mapped, and so must stay one inode to the kernel.
		}
		var winners atomic.Int32
		claim := func(mount string, delay int) func() error {
			return func() error {
				for range delay {
					_, _ = os.Stat(mount + "/missing")
				}
				err := syscall.Rename(mount+from, mount+to)
				if errors.Is(err, syscall.ENOENT) {
					return nil
				}
				if err == nil {
					winners.Add(1)
				}
				return err
			}
		}
		if together(t, claim(d.a, 0), claim(d.b, i%5)); winners.Load() != 1 {
			t.Fatalf("%s was renamed %d times", from, winners.Load())
		}
	}
}

// testOneFileUnderTwoNames opens a file before and after another client has renamed it.
func testOneFileUnderTwoNames(t *testing.T, d dirs) {
	write(t, d.b+"/before", "0000")
	old := open(t, d.b+"/before", os.O_RDWR)
	reader := open(t, d.b+"/before", os.O_RDONLY)
	wantAt(t, reader, 0, "0000")
	check(t, os.Rename(d.a+"/before", d.a+"/after"))
	renamed := open(t, d.b+"/after", os.O_RDWR)
	for _, text := range []string{"1111", "2222", "333333"} {
		writeAt(t, renamed, 0, text)
		wantAt(t, reader, 0, text)
		writeAt(t, old, 1, "x")
		wantFile(t, d.b+"/after", text[:1]+"x"+text[2:])
	}
}

func TestAHandleNeverOpensAnotherFile(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 1})
	dir, mount := cluster.MountPath(0), local.Node{Kind: local.Mount}
	write(t, dir+"/first", "first")
	write(t, dir+"/second", "second")
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir+"/first", 0)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return
	}
	check(t, errors.Join(err, cluster.Kill(mount), cluster.Up(t.Context())))
	wantFile(t, dir+"/second", "second")
	fd, err := unix.OpenByHandleAt(int(open(t, dir, os.O_RDONLY).Fd()), handle, unix.O_RDONLY)
	if err == nil {
		defer unix.Close(fd)
		wantFile(t, fmt.Sprint("/proc/self/fd/", fd), "first")
	}
}

func testOpenFileGrows(t *testing.T, d dirs) {
	write(t, d.a+"/log", "one")
	reader := open(t, d.b+"/log", os.O_RDONLY)
	wantAt(t, reader, 0, "one")
	write(t, d.a+"/log", "one, two")
	time.Sleep(client.MaxAge + 100*time.Millisecond)
	got := make([]byte, 100)
	n, err := syscall.Pread(int(reader.Fd()), got, 3)
	if check(t, err); string(got[:n]) != ", two" {
		t.Errorf("the first read beyond the old end gave %q", got[:n])
	}
}
