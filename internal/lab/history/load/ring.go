package load

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// The numbers and layouts in this file are those of <linux/io_uring.h>.
const (
	ringOpenat   = 18
	ringStatx    = 21
	ringRenameat = 35
	ringUnlinkat = 36
	ringMkdirat  = 37
	ringLinkat   = 39

	ringGetEvents     = 1
	ringEntriesOffset = 0x10000000
)

// ringRequest is a struct io_uring_sqe.
type ringRequest struct {
	opcode      uint8
	_           [3]uint8
	fd          int32
	addr2, addr uint64
	length      uint32
	flags       uint32
	_           [4]uint64
}

// ringParams is a struct io_uring_params, with names for the fields that a ring of one entry needs.
type ringParams struct {
	_, resultCount         uint32
	_                      [8]uint32
	_, requestTail         uint32
	_                      [8]uint32
	resultHead, resultTail uint32
	_, _, _, results       uint32
	_                      [4]uint32
}

// ring is an io_uring that makes one call at a time. The kernel's own threads carry out its
// calls by path, so a file system cannot learn anything from the caller's stack.
type ring struct {
	fd              int
	params          ringParams
	queues, entries []byte
}

// ringsWork reports whether this kernel offers io_uring to this process.
func ringsWork() bool {
	r, err := newRing()
	if err == nil {
		r.close()
	}
	return err == nil
}

func newRing() (*ring, error) {
	r := new(ring)
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.params)), 0)
	if errno != 0 {
		return nil, fmt.Errorf("set up an io_uring: %w", errno)
	}
	r.fd = int(fd)
	var queuesErr, entriesErr error
	r.queues, queuesErr = unix.Mmap(r.fd, 0, unix.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	r.entries, entriesErr = unix.Mmap(r.fd, ringEntriesOffset, int(unsafe.Sizeof(ringRequest{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(queuesErr, entriesErr); err != nil {
		r.close()
		return nil, fmt.Errorf("map an io_uring: %w", err)
	}
	return r, nil
}

func (r *ring) close() {
	_, _, _ = unix.Munmap(r.queues), unix.Munmap(r.entries), unix.Close(r.fd) // Nothing is in flight.
}

func (r *ring) word(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

// do submits a request and waits for its result. It makes the call again if a signal interrupted it.
func (r *ring) do(request ringRequest) (result int, err error) {
	const resultSize, resultOffset = 16, 8 // Of a struct io_uring_cqe, and of res in it.
	// The kernel signals the thread that submitted, which must not be in another goroutine's call by then.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err = again(func() error {
		*(*ringRequest)(unsafe.Pointer(&r.entries[0])) = request
		r.word(r.params.requestTail).Add(1)
		head := r.word(r.params.resultHead)
		for head.Load() == r.word(r.params.resultTail).Load() {
			_, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.fd), 1, 1, ringGetEvents, 0, 0)
			if errno != 0 && errno != unix.EINTR {
				return fmt.Errorf("enter an io_uring: %w", errno)
			}
		}
		result = int(int32(r.word(r.params.results + head.Load()%r.params.resultCount*resultSize + resultOffset).Load()))
		head.Add(1)
		if result < 0 {
			return unix.Errno(-result)
		}
		return nil
	})
	return result, err
}

// ringCall makes one call on a name through a new ring. Out is its second name or its buffer, if it has one.
func ringCall(request ringRequest, name string, out unsafe.Pointer) (int, error) {
	r, err := newRing()
	if err != nil {
		return 0, err
	}
	defer r.close()
	var pinner runtime.Pinner
	defer pinner.Unpin()
	text := cString(name)
	pinner.Pin(text)
	request.addr = uint64(uintptr(text))
	if out != nil {
		pinner.Pin(out)
		request.addr2 = uint64(uintptr(out))
	}
	return r.do(request)
}

func cString(text string) unsafe.Pointer { return unsafe.Pointer(&[]byte(text + "\x00")[0]) }

func ringOpen(dir int, name string, flags int) (int, error) {
	return ringCall(ringRequest{opcode: ringOpenat, fd: int32(dir), length: history.FileMode, flags: uint32(flags | unix.O_CLOEXEC)}, name, nil)
}

func ringStat(dir int, name string) (*unix.Statx_t, error) {
	stat := new(unix.Statx_t)
	_, err := ringCall(ringRequest{opcode: ringStatx, fd: int32(dir), length: unix.STATX_BASIC_STATS}, name, unsafe.Pointer(stat))
	return stat, err
}

// ringChangeName is changeName for all kinds but Chmod, which io_uring lacks.
func ringChangeName(kind history.Kind, dir int, name string, toDir int, to string) error {
	request, second := ringRequest{fd: int32(dir)}, unsafe.Pointer(nil)
	switch kind {
	case history.Rename:
		request.opcode, request.length, second = ringRenameat, uint32(toDir), cString(to)
	case history.Exchange:
		request.opcode, request.length, request.flags, second = ringRenameat, uint32(toDir), unix.RENAME_EXCHANGE, cString(to)
	case history.Link:
		request.opcode, request.length, second = ringLinkat, uint32(toDir), cString(to)
	case history.Mkdir:
		request.opcode, request.length = ringMkdirat, history.DirMode
	case history.Rmdir:
		request.opcode, request.flags = ringUnlinkat, unix.AT_REMOVEDIR
	default:
		request.opcode = ringUnlinkat
	}
	_, err := ringCall(request, name, second)
	return err
}
