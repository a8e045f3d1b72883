// Package device carries requests and answers between the kernel and a file system,
// through /dev/fuse. go-fuse decodes them. Nothing here survives a crash.
//
// go-fuse's own loop keeps up to 17 threads blocked in read(2). Each holds one of Go's
// processors until the runtime's monitor takes it back, and the monitor then polls
// every 20 µs. Here one goroutine at a time reads (turn.go). It polls briefly after an answer (reader.go), and
// then leaves the waiting to the poller that also serves the sockets. Calls that cannot block are made without telling the scheduler.
//
// The process must not use package os to open a file in its own mount: that would add it to the
// poller, which asks the file system and waits.
package device

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The operations that the loop must tell apart, from linux/fuse.h.
const (
	opLookup      = 1
	opForget      = 2
	opGetAttr     = 3
	opReadLink    = 5
	opOpen        = 14
	opRead        = 15
	opWrite       = 16
	opRelease     = 18
	opGetXattr    = 22
	opListXattr   = 23
	opFlush       = 25
	opInit        = 26
	opOpenDir     = 27
	opReadDir     = 28
	opReleaseDir  = 29
	opIoctl       = 39
	opBatchForget = 42
	opReadDirPlus = 44
)

// maxSpare workers wait for their turn to read, since a new one must first grow its stack.
const maxSpare = 32

// Other requests can be left to wait while so many bytes are copied. Longer copies run side by side.
const (
	briefRead  = 32 << 10
	briefWrite = 257 << 10
)

// Device is the connection of one mount.
type Device struct {
	dir      string
	number   uint64 // Of its file system, or 0 if that is unknown.
	file     *os.File
	conn     syscall.RawConn
	protocol *fuse.ProtocolServer
	log      *slog.Logger
	endGuard func()

	mapsDirect atomic.Bool
	copies     atomic.Bool // See CopiesWriteBacks.
	writeBacks writeBacks
	negotiated atomic.Pointer[negotiation]
	holds      holds

	workers sync.WaitGroup
	spare   atomic.Int32
	start   chan *buffer // It gives the turn to a spare worker.
	ended   chan error
	turn    turn
	reader  reader
}

// Mount mounts a file system, whose requests wait until Serve is called. Of the
// options for mounting, it heeds FsName, Name and Options.
func Mount(dir string, fs fuse.RawFileSystem, options fuse.MountOptions, log *slog.Logger) (*Device, error) {
	fd, err := attach(dir, options)
	if err != nil {
		return nil, err
	}
	d := newDevice(dir, fs, options, log)
	if err := d.open(fd); err != nil {
		return nil, errors.Join(err, unix.Close(fd), Detach(dir))
	}
	d.number, _ = deviceNumber(unix.AT_FDCWD, dir)
	d.StartGuard()
	return d, nil
}

func newDevice(dir string, fs fuse.RawFileSystem, options fuse.MountOptions, log *slog.Logger) *Device {
	options.MaxWrite = MaxWrite
	return &Device{
		protocol: fuse.NewProtocolServer(fs, &options), log: log,
		dir: dir, start: make(chan *buffer), ended: make(chan error), reader: reader{mayPoll: runtime.GOMAXPROCS(0) > 1},
	}
}

// open takes a connection's descriptor, unless it fails.
func (d *Device) open(fd int) error {
	if err := errors.Join(unix.SetNonblock(fd, false), d.turn.waker.open(fd), d.reader.waker.open(fd)); err != nil {
		d.turn.waker.close()
		d.reader.waker.close()
		return err
	}
	d.file = os.NewFile(uintptr(fd), "/dev/fuse") // It still blocks, which keeps it out of Go's poller.
	d.conn, _ = d.file.SyscallConn()              // Fails only on nil.
	return unix.SetNonblock(fd, true)
}

// Serve answers requests until the kernel ends the connection, calls abandon, and waits
// for those under way. The kernel bounds them: one for each thread, and MaxBackground more.
func (d *Device) Serve(abandon func()) error {
	var dispatcher sync.WaitGroup
	d.ReviewHeld() // Those of an earlier program.
	d.startWorker(take(MaxRequest))
	dispatcher.Go(func() { d.turn.dispatch(d.startWorker) })
	err := <-d.ended
	abandon()
	d.turn.waker.close()
	d.reader.waker.close()
	dispatcher.Wait()
	close(d.start)
	d.workers.Wait()
	d.endGuard()
	if !errors.Is(err, unix.ENODEV) {
		return errors.Join(fmt.Errorf("reading /dev/fuse: %w", err), d.file.Close())
	}
	return d.file.Close()
}

func (d *Device) startWorker(inbox *buffer) {
	select {
	case d.start <- inbox:
	default:
		d.workers.Go(func() {
			for ; inbox != nil; inbox = d.awaitTurn() {
				d.work(inbox)
			}
		})
	}
}

// work reads requests and answers them, so they begin in the order in which they came. It returns when
// another worker has the turn. Waking another thread costs more than an answer from the cache does.
// So a second worker starts only if a request comes while this one is busy with one that is not brief, or has been relieved.
func (d *Device) work(inbox *buffer) {
	for ; inbox != nil; inbox = d.turn.take() {
		size, errno := d.readRequest(inbox.bytes)
		if errno != 0 {
			d.ended <- errno
			return
		}
		request, next := inbox.split(size)
		over := d.noteWriteBack(request.bytes[:size])
		if d.turn.leave(next); !isBrief(request.bytes[:size]) {
			d.turn.offer()
		}
		if !d.holds.keeps(request.bytes[:size], false) {
			d.answer(request.bytes[:size])
		}
		over()
		d.holds.underWay.Add(-1)
		request.free()
	}
}

// isBrief reports whether a request can often be answered from memory, with little work.
func isBrief(request []byte) bool {
	switch as[fuse.InHeader](request).Opcode {
	case opInit, opLookup, opGetAttr, opReadLink, opGetXattr, opOpen, opFlush, opOpenDir, opReadDir, opReadDirPlus:
		return true
	case opRelease:
		return !mayDropPages(request)
	case opRead:
		return payloadSize(request) <= briefRead
	case opWrite:
		return len(request) <= briefWrite
	}
	return false
}

// Relieve lets other requests be read while the present one is under way. The file system must
// call it before a request waits for anything but a mutex whose holders never wait.
func (d *Device) Relieve() { d.turn.offer() }

// awaitTurn returns nil if the worker is not needed.
func (d *Device) awaitTurn() *buffer {
	defer d.spare.Add(-1)
	if d.spare.Add(1) > maxSpare {
		return nil
	}
	return <-d.start
}

// readRequest deals with FORGETs itself. They have no answer and no bound, so they could pile up.
func (d *Device) readRequest(p []byte) (size int, errno syscall.Errno) {
	for {
		size, errno = d.reader.read(d.conn, &d.holds, p)
		if op := as[fuse.InHeader](p).Opcode; errno != 0 || op != opForget && op != opBatchForget {
			return size, errno
		}
		d.protocol.HandleRequest([][]byte{p[:size]}, nil)
		d.holds.underWay.Add(-1)
	}
}

func (d *Device) answer(request []byte) {
	header, answer := as[fuse.InHeader](request), take(payloadSize(request))
	defer answer.free()
	size, status := 0, fuse.EBADF
	if !usesOwnHandle(request) {
		size, status = d.protocol.HandleRequest([][]byte{request}, [][]byte{answer.bytes})
	}
	if size > 0 && as[fuse.OutHeader](answer.bytes).Status == -int32(Restart) {
		d.restart(request)
		return
	} else if !status.Ok() { // Or the caller would wait for ever.
		size = copy(answer.bytes, bytesOf(&fuse.OutHeader{Length: uint32(outHeaderSize), Status: -int32(status), Unique: header.Unique}))
	} else if size == 0 {
		return
	} else if header.Opcode == opInit {
		d.negotiate(request, answer.bytes)
	}
	errno := d.write(answer.bytes[:size], mayDropPages(request))
	if errno != 0 && errno != unix.ENOENT && errno != unix.ENODEV { // The request or the mount has gone.
		d.log.Warn("the kernel refused an answer", "operation", header.Opcode, "error", errno)
	}
}

// payloadSize returns how many bytes of data a request asks for.
func payloadSize(request []byte) int {
	switch as[fuse.InHeader](request).Opcode {
	case opRead, opReadDir, opReadDirPlus:
		return int(as[fuse.ReadIn](request).Size)
	case opGetXattr, opListXattr:
		return int(as[fuse.GetXAttrIn](request).Size)
	case opIoctl:
		return int(as[fuse.IoctlIn](request).OutSize)
	}
	return unix.PathMax // For a link's target.
}

func (d *Device) write(p []byte, mayBlock bool) (errno syscall.Errno) {
	err := d.conn.Control(func(fd uintptr) {
		if mayBlock {
			_, _, errno = unix.Syscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		} else {
			_, errno = briefCall(unix.SYS_WRITE, fd, p)
		}
	})
	if err != nil { // Serve has returned.
		return unix.ENODEV
	}
	return errno
}

func briefCall(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	return int(n), errno
}

// as reads the start of a buffer as one of the kernel's structures.
func as[T any](p []byte) *T { return (*T)(unsafe.Pointer(&p[0])) }

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
