package caller

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAWriteToTheSameInodeOfAnotherMountIsNotTheCallers(t *testing.T) {
	procfs, ours := t.TempDir(), t.TempDir()
	var stat unix.Stat_t
	if err := unix.Stat(ours, &stat); err != nil {
		t.Fatal(err)
	}
	// Both descriptors show the same inode number.
	for id, w := range []struct {
		path  string
		flags int
	}{{ours, unix.RWF_APPEND}, {"/proc", 0}} {
		dir := fmt.Sprintf("%s/%d/task/%[2]d/", procfs, id+1)
		put := func(name, format string, args ...any) error {
			return os.WriteFile(dir+name, fmt.Appendf(nil, format, args...), 0o644)
		}
		if err := errors.Join(os.MkdirAll(dir+"fd", 0o755), os.Mkdir(dir+"fdinfo", 0o755), os.Symlink(w.path, dir+"fd/5"),
			put("wchan", "request_wait_answer"), put("fdinfo/5", "pos:\t0\nflags:\t01\nino:\t%d\n", stat.Ino),
			put("syscall", "%d 0x5 0x7f0000000000 0x1 0x3 0x0 %#x 0x7ff000000000 0x7f1000000000\n", unix.SYS_PWRITEV2, w.flags)); err != nil {
			t.Fatal(err)
		}
	}
	file := File{stat.Dev, stat.Ino}
	if plain, appends := Host(procfs).KindsOfWrite(file, 3, time.Minute); plain || !appends {
		t.Errorf("plain is %v, and appends is %v", plain, appends)
	}
	if w, found := Host(procfs).CurrentWrite(file); !found || !w.Appends {
		t.Errorf("the current write is %+v (%v)", w, found)
	}
}
