package mounts

import (
	"errors"
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestAReadIntoAMappingSurvivesTheDropOfItsPages(t *testing.T) {
	t.Parallel()
	needProcfs(t)
	if isLinuxBefore(t, 6, 11) {
		t.Skip("this kernel cannot say cheaply what an address maps")
	}
	playAll(t, scenario{"by an mmap", func(t *testing.T, d dirs) {
		testStalledReadIntoMapping(t, d, mapBriefly)
	}}, scenario{"by a resize", func(t *testing.T, d dirs) {
		testStalledReadIntoMapping(t, d, func(target *os.File) error { return target.Truncate(5 * page) })
	}}, scenario{"by another mount's change", func(t *testing.T, d dirs) {
		testStalledReadIntoMapping(t, d, func(*os.File) error {
			return errors.Join(os.Truncate(d.b+"/copy", 5*page), unix.Stat(d.a+"/copy", new(unix.Stat_t)))
		})
	}})
}

// The read's buffer begins in the second page of a mapped file. It goes on into memory at which the read stalls, with the file's pages pinned.
func testStalledReadIntoMapping(t *testing.T, d dirs, drop func(target *os.File) error) {
	const skipped, start = 7, 100
	contents := random(4 * page)
	write(t, d.a+"/source", contents)
	source, target := open(t, d.a+"/source", os.O_RDWR), open(t, d.a+"/copy", os.O_CREATE|os.O_RDWR)
	_, err := source.Read(make([]byte, skipped))
	check(t, errors.Join(err, target.Truncate(4*page)))
	memory, err := unix.Mmap(-1, 0, 3*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	defer unix.Munmap(memory)
	_, err = unix.MmapPtr(int(target.Fd()), page, unsafe.Pointer(&memory[0]), 2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	check(t, err)
	memory[0] = 's'

	awaitStall, resume := stallAt(t, memory[2*page:])
	ended := make(chan error, 1)
	go func() {
		_, err := source.Read(memory[start:])
		ended <- err
	}()
	awaitStall()
	err = drop(target)
	resume()
	check(t, errors.Join(err, <-ended, unix.Msync(memory, unix.MS_SYNC)))

	want := "s" + strings.Repeat("\x00", start-1) + contents[skipped:]
	if string(memory) != want[:3*page] {
		t.Error("the mapping lacks what was read")
	}
	if got := read(t, d.b+"/copy"); got[page:3*page] != want[:2*page] || strings.Trim(got[:page]+got[3*page:], "\x00") != "" {
		t.Error("the file differs from what was read")
	}
}

func mapBriefly(file *os.File) error {
	memory, err := unix.Mmap(int(file.Fd()), 0, page, unix.PROT_READ, unix.MAP_SHARED)
	return errors.Join(err, unix.Munmap(memory))
}
