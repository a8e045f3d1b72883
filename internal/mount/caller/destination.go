package caller

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Destination is a part of a read's buffer that lies in a shared, writable mapping of a file.
type Destination struct {
	Device, Inode uint64 // The file's st_dev and st_ino.
	Offset        uint64 // In the file.
	Start, End    uint64 // Among the bytes that are read.
}

// Piece is what one request reads.
type Piece struct{ Inode, Offset, Size uint64 }

// maxBuffers is the most that one readv can have.
const maxBuffers = 1024

// buffer is laid out as a struct iovec.
type buffer struct{ address, size uint64 }

// Destinations returns the mapped files into which a thread's call of the read family puts a piece. It finds none for
// an asynchronous read. It may wait for the process's mmap or execve, and for a page of its memory.
func (c SystemCall) Destinations(thread uint32, piece Piece) (found []Destination) {
	buffers, total := c.buffersToFill(thread), uint64(0)
	for _, b := range buffers {
		total += b.size
	}
	from, to := extentOf(buffers)
	mappings := mappingsBetween(thread, from, to, writable|shared)
	if len(mappings) == 0 {
		return nil
	}
	usesPosition := c.Number == unix.SYS_READ || c.Number == unix.SYS_READV || int64(c.Offset) == -1
	start, inode := c.place(func(name string) string { return read(thread, name) }, usesPosition)
	if inode != piece.Inode || piece.Offset < start || piece.Offset+piece.Size > start+total {
		return nil
	}
	for _, b := range buffers {
		if first, end := max(start, piece.Offset), min(start+b.size, piece.Offset+piece.Size); first < end {
			found = append(found, destinationsOf(buffer{b.address + first - start, end - first}, first-piece.Offset, mappings)...)
		}
		start += b.size
	}
	return found
}

// extentOf returns the addresses between which some buffers lie.
func extentOf(buffers []buffer) (from, to uint64) {
	from = math.MaxUint64
	for _, b := range buffers {
		if b.size > 0 {
			from, to = min(from, b.address), max(to, b.address+b.size)
		}
	}
	return from, to
}

// destinationsOf takes the memory that gets a piece's bytes from some index on.
func destinationsOf(b buffer, index uint64, mappings []mapQuery) (found []Destination) {
	for _, m := range mappings {
		if from, to := max(b.address, m.start), min(b.address+b.size, m.end); from < to {
			found = append(found, Destination{unix.Mkdev(m.major, m.minor), m.inode, m.offset + from - m.start, index + from - b.address, index + to - b.address})
		}
	}
	return found
}

func (c SystemCall) buffersToFill(thread uint32) []buffer {
	switch c.Number {
	case unix.SYS_READ, unix.SYS_PREAD64:
		return []buffer{{c.Address, c.Count}}
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return c.listedBuffers(thread)
	}
	return nil
}

// listedBuffers reads the list of a readv or a writev.
func (c SystemCall) listedBuffers(thread uint32) []buffer {
	if c.Count == 0 || c.Count > maxBuffers {
		return nil
	}
	buffers, size := make([]buffer, c.Count), int(c.Count*uint64(unsafe.Sizeof(buffer{})))
	ours := unix.Iovec{Base: (*byte)(unsafe.Pointer(&buffers[0]))}
	ours.SetLen(size)
	if n, _ := unix.ProcessVMReadv(int(thread), []unix.Iovec{ours}, []unix.RemoteIovec{{Base: uintptr(c.Address), Len: size}}, 0); n == size {
		return buffers
	}
	return nil
}

// mapQuery is the argument of PROCMAP_QUERY in linux/fs.h.
type mapQuery struct {
	size, wanted, address uint64
	start, end, flags     uint64
	_                     uint64
	offset, inode         uint64
	major, minor          uint32
	_                     [3]uint64
}

// These are among a mapQuery's flags.
const writable, shared = 0x2, 0x8

// mappingsBetween returns those that cover some addresses, and have all of the given flags.
func mappingsBetween(thread uint32, from, to, flags uint64) (found []mapQuery) {
	const size = unsafe.Sizeof(mapQuery{})
	const ioctl = 3<<30 | size<<16 | 'f'<<8 | 17
	const orNext = 0x10
	if from >= to {
		return nil
	}
	fd, err := unix.Open(pathOf(thread, "maps"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	for from < to {
		m := mapQuery{size: uint64(size), address: from, wanted: orNext}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), ioctl, uintptr(unsafe.Pointer(&m))); errno == unix.ENOTTY {
			return parseMappings(read(thread, "maps"), from, to, flags) // That is far slower, and all there is before Linux 6.11.
		} else if errno != 0 || m.start >= to {
			break
		}
		if from = m.end; m.flags&flags == flags {
			found = append(found, m)
		}
	}
	return found
}

// parseMappings reads the format of proc_pid_maps(5).
func parseMappings(text string, from, to, flags uint64) (found []mapQuery) {
	for line := range strings.Lines(text) {
		_, rest, _ := strings.Cut(line, " ")
		if len(rest) < 4 || flags&writable != 0 && rest[1] != 'w' || flags&shared != 0 && rest[3] != 's' {
			continue
		}
		var m mapQuery
		var rights string
		_, err := fmt.Sscanf(line, "%x-%x %s %x %x:%x %d", &m.start, &m.end, &rights, &m.offset, &m.major, &m.minor, &m.inode)
		if err == nil && m.start < to && from < m.end {
			found = append(found, m)
		}
	}
	return found
}

// MapsForWriting reports whether a thread has a shared, writable mapping of a file. It may wait as Destinations does.
func MapsForWriting(thread uint32, device, inode uint64) (maps, known bool) {
	text, err := os.ReadFile(pathOf(thread, "maps"))
	return hasWritableMapping(string(text), device, inode), !errors.Is(err, os.ErrPermission)
}

func hasWritableMapping(maps string, device, inode uint64) bool {
	return slices.ContainsFunc(parseMappings(maps, 0, math.MaxUint64, writable|shared), func(m mapQuery) bool {
		return m.inode == inode && unix.Mkdev(m.major, m.minor) == device
	})
}
