package mounts

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// The kernel discards an answer that crosses a write or another answer.
func TestNoCallIsJudgedByOldPermissions(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	for _, leases := range []bool{false, true} {
		top := withLeases(t, leases)
		for _, s := range []scenario{
			{"the mode of a file that is being appended to", func(t *testing.T, d dirs) { testModeOfABusyFile(t, d, os.O_APPEND) }},
			{"or through the kernel's pages", func(t *testing.T, d dirs) { testModeOfABusyFile(t, d, os.O_APPEND|os.O_SYNC) }},
			{"its owner", testOwnerOfABusyFile},
			{"its link count", testLinksOfABusyFile},
			{"the mode of a busy directory", func(t *testing.T, d dirs) { testModeOfABusyDir(t, d, "/shot") }},
			{"which has been renamed", func(t *testing.T, d dirs) { testModeOfABusyDir(t, d, "/renamed") }},
			{"a socket keeps its listener", testSocketOfANewGroup},
			{"a call by descriptor", testCallByDescriptor},
			{"a chown that names nobody", testEmptyChown},
			{"an allocation within a file", testAllocationClearsSetuid},
		} {
			name := fmt.Sprint(s.name, ", leases ", leases)
			t.Run(name, func(t *testing.T) {
				check(t, os.Mkdir(top.a+"/"+name, 0o755))
				s.run(t, dirs{top.a + "/" + name, top.b + "/" + name})
			})
		}
	}
}

// wantAsUser makes a call without root's rights.
func wantAsUser(want error, what string, call func() error) error {
	if err := asFormerOwner(0, call); !errors.Is(err, want) {
		return fmt.Errorf("%s gave %s", what, fmt.Sprint(err, ", want ", want))
	}
	return nil
}

func openAndClose(dir int, path string, flags int) error {
	fd, err := unix.Openat(dir, path, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// besideAWriter repeats a round while the first mount keeps writing "log".
func besideAWriter(t *testing.T, d dirs, flags int, round func() error) {
	log := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|flags)
	beside(t, func() (err error) {
		for i := 0; i < 10 && err == nil; i++ {
			err = round()
		}
		return err
	}, func() error {
		_, err := log.WriteString("line\n")
		return err
	})
}

func testModeOfABusyFile(t *testing.T, d dirs, flags int) {
	dir := int(open(t, d.a, os.O_RDONLY).Fd())
	calls := map[string]func() error{
		"open":   func() error { return openAndClose(dir, "log", unix.O_RDWR) },
		"access": func() error { return unix.Faccessat2(dir, "log", unix.W_OK, unix.AT_EACCESS) },
		"touch":  func() error { return unix.UtimesNanoAt(dir, "log", nil, 0) },
	}
	besideAWriter(t, d, flags, func() (err error) {
		for name, call := range calls {
			err = errors.Join(err,
				os.Chmod(d.a+"/log", 0o666), os.Chmod(d.b+"/log", 0o600), wantAsUser(syscall.EACCES, name, call),
				os.Chmod(d.a+"/log", 0o600), os.Chmod(d.b+"/log", 0o666), wantAsUser(nil, name, call))
		}
		return err
	})
}

func testOwnerOfABusyFile(t *testing.T, d dirs) {
	dir := int(open(t, d.a, os.O_RDONLY).Fd())
	chmod := func() error { return unix.Fchmodat(dir, "log", 0o600, 0) }
	read := func() error { return openAndClose(dir, "log", unix.O_RDONLY) }
	besideAWriter(t, d, os.O_APPEND, func() error {
		return errors.Join(
			os.Chown(d.a+"/log", 0, 0), os.Chown(d.b+"/log", formerOwner, 0), wantAsUser(nil, "chmod", chmod),
			os.Chown(d.b+"/log", 0, 0), wantAsUser(syscall.EACCES, "open", read))
	})
}

func testLinksOfABusyFile(t *testing.T, d dirs) {
	besideAWriter(t, d, os.O_APPEND, func() error {
		return errors.Join(
			os.Chmod(d.a+"/log", 0o644), os.Link(d.b+"/log", d.b+"/other"), os.Remove(d.a+"/log"),
			os.Link(d.a+"/other", d.a+"/log"), os.Remove(d.a+"/other"))
	})
}

// A call that starts at a descriptor makes no lookup of the directory.
func testModeOfABusyDir(t *testing.T, d dirs, name string) {
	check(t, os.Mkdir(d.a+"/shot", 0o755))
	write(t, d.a+"/shot/frame", "")
	dir := int(open(t, d.a+"/shot", unix.O_PATH).Fd())
	check(t, unix.Rename(d.b+"/shot", d.b+name))
	read := func() error { return openAndClose(dir, "frame", unix.O_RDONLY) }
	stat := func() error { return unix.Fstat(dir, new(unix.Stat_t)) }
	beside(t, func() (err error) {
		for i := 0; i < 100 && err == nil; i++ {
			err = errors.Join(
				os.Chmod(d.b+name, 0o700), wantAsUser(syscall.EACCES, "a closed directory", read),
				os.Chmod(d.b+name, 0o755), wantAsUser(nil, "an open directory", read))
		}
		return err
	}, slices.Repeat([]func() error{stat}, 8)...)
}

// The kernel finds a socket's listener by its inode.
func testSocketOfANewGroup(t *testing.T, d dirs) {
	path := reopen(open(t, d.a, unix.O_PATH)) + "/socket" // A socket's path must be short.
	listener, err := net.Listen("unix", path)
	check(t, err)
	defer listener.Close()
	check(t, os.Chown(d.b+"/socket", -1, newOwner))
	connection, err := net.Dial("unix", path)
	check(t, err)
	check(t, connection.Close())
}

func testCallByDescriptor(t *testing.T, d dirs) {
	write(t, d.a+"/file", "")
	file := open(t, d.a+"/file", os.O_RDONLY)
	for name, call := range map[string]func() error{
		"fsetxattr": func() error { return unix.Fsetxattr(int(file.Fd()), "user.note", nil, 0) },
		"access": func() error {
			return unix.Faccessat2(int(file.Fd()), "", unix.W_OK, unix.AT_EACCESS|unix.AT_EMPTY_PATH)
		},
	} {
		check(t, errors.Join(
			os.Chmod(d.a+"/file", 0o666), os.Chmod(d.b+"/file", 0o600), wantAsUser(syscall.EACCES, name, call),
			os.Chmod(d.b+"/file", 0o666), wantAsUser(nil, name, call)))
	}
}

func wantMode(t *testing.T, path string, want uint32) {
	t.Helper()
	var stat unix.Stat_t
	if check(t, unix.Stat(path, &stat)); stat.Mode&0o7777 != want {
		t.Errorf("%s has the mode %o, want %o", path, stat.Mode&0o7777, want)
	}
}

func testEmptyChown(t *testing.T, d dirs) {
	write(t, d.a+"/tool", "")
	dir := int(open(t, d.a, os.O_RDONLY).Fd())
	chown := func() error { return unix.Fchownat(dir, "tool", -1, -1, 0) }
	check(t, errors.Join(wantAsUser(nil, "a plain file", chown), unix.Chmod(d.a+"/tool", 0o6777)))
	check(t, wantAsUser(syscall.EPERM, "another's file", chown))
	file := open(t, d.a+"/tool", os.O_WRONLY|os.O_SYNC)
	check(t, wantAsUser(syscall.EPERM, "another's open file", chown))
	wantMode(t, d.b+"/tool", 0o6777)
	check(t, wantAsUser(nil, "a write", func() error { _, err := file.WriteString("x"); return err }))
	wantMode(t, d.b+"/tool", 0o777)
	check(t, errors.Join(os.Chown(d.a+"/tool", formerOwner, 0), unix.Chmod(d.a+"/tool", 0o6777), wantAsUser(nil, "her own file", chown)))
	wantMode(t, d.b+"/tool", 0o777)
}

func testAllocationClearsSetuid(t *testing.T, d dirs) {
	write(t, d.a+"/tool", "long enough")
	fd := int(open(t, d.a+"/tool", os.O_WRONLY).Fd())
	for _, mode := range []uint32{0, unix.FALLOC_FL_KEEP_SIZE} {
		check(t, unix.Chmod(d.b+"/tool", 0o4777))
		check(t, wantAsUser(nil, "fallocate", func() error { return unix.Fallocate(fd, mode, 0, 1) }))
		wantMode(t, d.b+"/tool", 0o777)
	}
}
