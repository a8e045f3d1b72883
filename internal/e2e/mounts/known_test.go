//go:build knownbugs

package mounts

import (
	"errors"
	"io"
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestCachedReadsOfShrinkingFiles(t *testing.T) {
	t.Run("saves", func(t *testing.T) {
		known.RacyBug(t, "check-read-beside-overwrite-gives-zeros", func(t *testing.T) {
			playAll(t, scenario{"sendfile", func(t *testing.T, d dirs) { testReadsBesideSaves(t, d, sendAll) }})
		})
	})
	t.Run("truncations", func(t *testing.T) {
		known.RacyBug(t, "check-read-beside-truncate-gives-zeros", func(t *testing.T) {
			playAll(t, scenario{"sendfile", func(t *testing.T, d dirs) { testReadsBesideTruncations(t, d, sendAll) }})
		})
	})
}

func TestAReadIntoAMappingStaysBesideAnotherMmap(t *testing.T) {
	known.RacyBug(t, "mount-read-into-mapping-lost", func(t *testing.T) {
		playAll(t, scenario{"mmap", func(t *testing.T, d dirs) {
			testReadIntoMapping(t, d, func(path string) error {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				memory, err := unix.Mmap(int(file.Fd()), 0, page, unix.PROT_READ, unix.MAP_SHARED)
				return errors.Join(err, unix.Munmap(memory), file.Close())
			})
		}})
	})
}

func TestTheOffsetAfterAnAppendIsTheEnd(t *testing.T) {
	known.Bug(t, "mount-append-goes-to-wrong-place", func(t *testing.T) {
		playAll(t, scenario{"offset", func(t *testing.T, d dirs) {
			file := afterAnotherMountsAppend(t, d, os.O_APPEND)
			_, err := file.WriteString("third")
			offset, seekErr := file.Seek(0, io.SeekCurrent)
			check(t, errors.Join(err, seekErr))
			if want := len("first second third"); offset != int64(want) {
				t.Fatalf("the offset is %d, in a file of %d bytes", offset, want)
			}
		}})
	})
}

// Which kernels show it depends on their version.
func TestAnAsynchronousReadSeesAFileGrow(t *testing.T) {
	known.RacyBug(t, "mount-asynchronous-read-ends-early", func(t *testing.T) {
		playAll(t, scenario{"io_submit", func(t *testing.T, d dirs) {
			write(t, d.a+"/log", "first ")
			file := open(t, d.b+"/log", os.O_RDONLY)
			write(t, d.a+"/log", "first second")
			time.Sleep(1100 * time.Millisecond) // So far may an open descriptor lag.
			if got := readAsynchronously(t, file, 6); got != "second" {
				t.Fatalf("read %q at the old end", got)
			}
		}})
	})
}

// readAsynchronously uses the structures of linux/aio_abi.h, as a little-endian machine has them.
func readAsynchronously(t *testing.T, file *os.File, offset uint64) string {
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Skip(errno)
	}
	buffer, pinner := make([]byte, 100), runtime.Pinner{}
	pinner.Pin(&buffer[0])
	defer pinner.Unpin()
	request := &[8]uint64{2: uint64(file.Fd()) << 32, uint64(uintptr(unsafe.Pointer(&buffer[0]))), uint64(len(buffer)), offset}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		t.Skip(errno)
	}
	var event [4]int64
	if _, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 || event[2] < 0 {
		t.Skip(errno, event)
	}
	return string(buffer[:event[2]])
}

// sendAll reads a file as cp does, through the kernel's pages.
func sendAll(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return send(file)
}
