package caller

import (
	"sync"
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

// Destinations returns the mapped files into which a thread's read or pread puts a piece. It finds none for other
// calls, whose buffers are named in the caller's memory, and none before Linux 6.11. It may wait for the process's mmap or execve.
func (c SystemCall) Destinations(thread uint32, piece Piece) (found []Destination) {
	if c.Number != unix.SYS_READ && c.Number != unix.SYS_PREAD64 {
		return nil
	}
	mappings := sharedMappings(thread, c.Address, c.Address+c.Count)
	if len(mappings) == 0 {
		return nil
	}
	start, inode := c.place(func(name string) string { return read(thread, name) }, c.Number == unix.SYS_READ)
	if inode != piece.Inode || piece.Offset < start || piece.Offset+piece.Size > start+c.Count {
		return nil
	}
	address := c.Address + piece.Offset - start
	for _, m := range mappings {
		if from, to := max(address, m.start), min(address+piece.Size, m.end); from < to {
			found = append(found, Destination{unix.Mkdev(m.major, m.minor), m.inode, m.offset + from - m.start, from - address, to - address})
		}
	}
	return found
}

// KernelNamesMappings is false before Linux 6.11, where a search for Destinations would be wasted.
var KernelNamesMappings = sync.OnceValue(func() bool {
	fd, err := unix.Open("/proc/self/maps", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return true // The trouble may pass.
	}
	defer unix.Close(fd)
	_, errno := queryMapping(fd, 0)
	return errno != unix.ENOTTY
})

// mapQuery is the argument of PROCMAP_QUERY in linux/fs.h.
type mapQuery struct {
	size, wanted, address uint64
	start, end, flags     uint64
	_                     uint64
	offset, inode         uint64
	major, minor          uint32
	_                     [3]uint64
}

func queryMapping(maps int, address uint64) (mapQuery, unix.Errno) {
	const size = unsafe.Sizeof(mapQuery{})
	const ioctl = 3<<30 | size<<16 | 'f'<<8 | 17
	m := mapQuery{size: uint64(size), address: address}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(maps), ioctl, uintptr(unsafe.Pointer(&m)))
	return m, errno
}

// sharedMappings returns the writable ones among those that cover some addresses.
func sharedMappings(thread uint32, from, to uint64) (found []mapQuery) {
	const writableAndShared = 0x2 | 0x8
	fd, err := unix.Open(pathOf(thread, "maps"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	for from < to {
		m, errno := queryMapping(fd, from)
		if errno != 0 {
			break
		}
		if from = m.end; m.flags&writableAndShared == writableAndShared {
			found = append(found, m)
		}
	}
	return found
}
