package mounts

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// Package managers install a program as a hard link into their cache, and programs find their plug-ins by /proc/self/exe.
func TestAnOpenFileKeepsItsPathWhenAnotherMountRemovesAnotherLink(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"links", func(t *testing.T, d dirs) {
		write(t, d.a+"/program", "code")
		check(t, errors.Join(os.Link(d.a+"/program", d.a+"/cached"), os.Link(d.a+"/program", d.a+"/spare")))
		program := open(t, d.b+"/program", os.O_RDONLY)
		wantFile(t, d.b+"/cached", "code")
		wantFile(t, d.b+"/spare", "code")
		for _, name := range []string{"/cached", "/spare"} {
			check(t, os.Remove(d.a+name))
			wantFile(t, d.b+"/program", "code")
			if path := pathOf(t, program); path != d.b+"/program" {
				t.Fatalf("without %s, the open file is said to be %s", name, path)
			}
		}
	}})
}

func TestAnOpenFileWithManyLinksKeepsItsPath(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	playAll(t, scenario{"links", testManyLinks}, scenario{"renamed", testRenameAmongManyLinks}, scenario{"by-path", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, `echo code >program; exec 9<program
			for i in {1..25}; do ln program $i; done
			chmod +x program; chown 1 program; rm 1; ls -l program; realpath program
			[[ $(readlink /proc/self/fd/9) == "$PWD/program" ]]`)
	}})
}

func TestAnUntracedOpenFileWithManyLinksKeepsItsPath(t *testing.T) {
	t.Parallel()
	playUntraced(t, scenario{"links", testManyLinks}, scenario{"renamed", testRenameAmongManyLinks})
}

func testManyLinks(t *testing.T, d dirs) {
	write(t, d.a+"/program", "code")
	program := open(t, d.a+"/program", os.O_RDONLY)
	for i := range 20 {
		check(t, unix.Linkat(unix.AT_FDCWD, reopen(program), unix.AT_FDCWD, fmt.Sprint(d.a, "/", i), unix.AT_SYMLINK_FOLLOW))
	}
	check(t, syscall.Stat(d.a+"/program", new(syscall.Stat_t)))
	if path := pathOf(t, program); path != d.a+"/program" {
		t.Errorf("the open file is said to be %s", path)
	}
}

func testRenameAmongManyLinks(t *testing.T, d dirs) {
	write(t, d.a+"/program", "code")
	write(t, d.a+"/other", "")
	program := open(t, d.a+"/program", unix.O_PATH)
	for i := range 40 {
		check(t, os.Link(d.a+"/program", fmt.Sprint(d.a, "/", i)))
	}
	check(t, errors.Join(os.Remove(d.b+"/0"), syscall.Rename(d.a+"/program", d.a+"/renamed")))
	if path := pathOf(t, program); path != d.a+"/renamed" {
		t.Errorf("the open file is said to be %s", path)
	}
	check(t, syscall.Rename(d.a+"/39", d.a+"/renamed")) // POSIX says that this does nothing.
	wantFile(t, d.b+"/39", "code")
	if path := pathOf(t, program); path != d.a+"/renamed" {
		t.Errorf("after a rename onto it, the open file is said to be %s", path)
	}
}

// A rename does nothing if both its lookups give one node. The other mount's rename may come between them.
func TestOnlyOneMountWinsTheRenameOfAFileWithManyLinks(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"claims", func(t *testing.T, d dirs) {
		name := func(dir string, i int) string { return fmt.Sprint(dir, "/claim.", i) }
		open(t, name(d.a, 0), os.O_CREATE|os.O_RDONLY)
		for i := range 20 {
			check(t, os.Link(name(d.a, 0), fmt.Sprint(d.a, "/", i)))
		}
		for i := range 300 {
			other := make(chan error)
			go func() { other <- syscall.Rename(name(d.b, i), name(d.b, i+1)) }()
			time.Sleep(time.Duration(i%40) * 100 * time.Microsecond)
			if mine, theirs := syscall.Rename(name(d.a, i), name(d.a, i+1)), <-other; (mine == nil) == (theirs == nil) {
				t.Fatalf("claim %d gave %v and %v", i, mine, theirs)
			}
		}
	}})
}
