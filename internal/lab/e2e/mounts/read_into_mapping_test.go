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
	var scenarios []scenario
	for call, fill := range map[string]func(*os.File, []byte) error{
		"read": func(source *os.File, memory []byte) error {
			_, err := source.Read(memory)
			return err
		},
		"readv": func(source *os.File, memory []byte) error {
			_, err := unix.Readv(int(source.Fd()), [][]byte{memory[:10], nil, memory[10:page], memory[page:]})
			return err
		},
		"preadv2": func(source *os.File, memory []byte) error { // The first buffer lies elsewhere.
			_, err := unix.Preadv2(int(source.Fd()), [][]byte{make([]byte, skippedBytes-1), memory}, 1, 0)
			return err
		},
	} {
		for cause, drop := range map[string]func(d dirs, target *os.File) error{
			"an mmap":  func(_ dirs, target *os.File) error { return mapBriefly(target) },
			"a resize": func(_ dirs, target *os.File) error { return target.Truncate(5 * page) },
			"another mount's change": func(d dirs, _ *os.File) error {
				return errors.Join(os.Truncate(d.b+"/copy", 5*page), unix.Stat(d.a+"/copy", new(unix.Stat_t)))
			},
		} {
			scenarios = append(scenarios, scenario{call + " and " + cause, func(t *testing.T, d dirs) {
				testStalledReadIntoMapping(t, d, d.a, fill, func(target *os.File) error { return drop(d, target) })
			}})
		}
	}
	playAll(t, scenarios...)
}

// skippedBytes is where the source's position is, and where the bytes for the mapping begin.
const skippedBytes = 7

// The read's buffer begins in the second page of a mapped file. It goes on into memory at which the read stalls, with the file's pages pinned.
func testStalledReadIntoMapping(t *testing.T, d dirs, sources string, fill func(*os.File, []byte) error, drop func(target *os.File) error) {
	const skipped, start = skippedBytes, 100
	contents := random(4 * page)
	write(t, sources+"/source", contents)
	source, target := open(t, sources+"/source", os.O_RDWR), open(t, d.a+"/copy", os.O_CREATE|os.O_RDWR)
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
	go func() { ended <- fill(source, memory[start:]) }()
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
