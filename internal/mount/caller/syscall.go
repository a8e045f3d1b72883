package caller

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Reading a thread's system call takes the right to trace it, which root has. The
// read waits while the thread's process is in execve, which may be waiting for the mount.

// SystemCall is what a thread is asleep in. Its arguments are named as for pwritev2.
type SystemCall struct {
	Number     int
	Descriptor uint64 // The first.
	Address    uint64 // The second.
	Count      uint64 // The third: of bytes or of buffers.
	Offset     uint64 // The fourth.
	Flags      uint64 // The sixth.
	// MayBeNarrow says that the thread's stack and code lie where those of a 32-bit program do, whose calls have other numbers.
	MayBeNarrow bool
}

// Unknown stands for a call that cannot be seen.
var Unknown = SystemCall{Number: -1}

// running is what procfs shows in place of the call of a thread that is not asleep.
const running = "running\n"

// AwaitSystemCall returns the call of a thread that is about to wait for the mount. It gives the thread some time to fall asleep.
func AwaitSystemCall(thread uint32, limit time.Duration) SystemCall {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(50 * time.Microsecond) {
		if text := read(thread, "syscall"); text != running {
			return ParseSystemCall(text)
		}
	}
	return Unknown
}

// ParseSystemCall reads the format of proc_pid_syscall(5).
func ParseSystemCall(text string) SystemCall {
	fields := strings.Fields(text)
	// A worker of io_uring has no program counter, and shows the call during which it was made.
	if len(fields) < 7 || fields[len(fields)-1] == "0x0" {
		return Unknown
	}
	number, err := strconv.Atoi(fields[0])
	var arguments [6]uint64
	for i := 0; i < len(arguments) && err == nil; i++ {
		arguments[i], err = strconv.ParseUint(fields[1+i], 0, 64)
	}
	if err != nil {
		return Unknown
	}
	isHigh := func(address string) bool { return len(address) > len("0xffffffff") }
	return SystemCall{number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[5], !slices.ContainsFunc(fields[7:], isHigh)}
}

// Splices reports whether the call moves data between descriptors. After an error, the kernel may try the rest again and still return a count.
func (c SystemCall) Splices() bool {
	return c.Number == unix.SYS_SPLICE || c.Number == unix.SYS_SENDFILE || c.Number == unix.SYS_COPY_FILE_RANGE
}

// ReadsXattr reports whether the call is getxattr or one of its variants.
func (c SystemCall) ReadsXattr() bool {
	return c.Number == unix.SYS_GETXATTR || c.Number == unix.SYS_LGETXATTR || c.Number == unix.SYS_FGETXATTR || c.Number == unix.SYS_GETXATTRAT
}

// IsOneOperation reports whether the call is seen, and cannot do work that was asked for after it began.
func (c SystemCall) IsOneOperation() bool {
	return c != Unknown && c.Number != unix.SYS_IO_URING_ENTER // A 32-bit program has the same number for that.
}

// checksEveryStep reports whether the call asks for the attributes of all that it looks up, symbolic links aside.
func (c SystemCall) checksEveryStep() bool {
	switch flags := c.Count; c.Number {
	case unix.SYS_NEWFSTATAT:
		return c.Offset&unix.AT_STATX_DONT_SYNC == 0
	case unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_CHDIR:
		return true
	case unix.SYS_STATX:
		return flags&unix.AT_STATX_DONT_SYNC == 0 && c.Offset&unix.STATX_BASIC_STATS != 0
	case unix.SYS_OPENAT:
		return flags&(unix.O_PATH|unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) == 0
	case oldStat, oldLstat, oldAccess:
		return runtime.GOARCH == "amd64"
	}
	return false
}

// These are the numbers on amd64 of calls that newer processors lack. The C library still makes some of them.
const (
	oldStat, oldLstat, oldAccess, oldRename, oldRmdir, oldUnlink                     = 4, 6, 21, 82, 84, 87
	oldMkdir, oldCreat, oldLink, oldSymlink, oldChmod, oldChown, oldLchown, oldMknod = 83, 85, 86, 88, 90, 92, 94, 133
)

// ShowsNoAttributes reports whether the call is known to use attributes only for checking permissions.
func (c SystemCall) ShowsNoAttributes() bool {
	switch c.Number {
	case unix.SYS_NEWFSTATAT, unix.SYS_STATX, oldStat, oldLstat:
		return false
	case unix.SYS_OPENAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT:
		return true
	case oldRename, oldRmdir, oldUnlink:
		return runtime.GOARCH == "amd64"
	case unix.SYS_OPENAT2, unix.SYS_OPEN_TREE, unix.SYS_READLINKAT, unix.SYS_EXECVE:
		return !c.MayBeNarrow
	}
	return c.checksEveryStep() || !c.MayBeNarrow && (c.ChangesByPath() || c.ReadsXattr())
}

// openFlags reports false if the call is no open, or has its flags in memory.
func (c SystemCall) openFlags() (flags uint64, isOpen bool) {
	const oldOpen = 2
	if c.Number == oldOpen && runtime.GOARCH == "amd64" {
		return c.Address, true
	}
	return c.Count, c.Number == unix.SYS_OPENAT
}

// MayCreateFile reports whether the call is known to be an open with O_CREAT.
func (c SystemCall) MayCreateFile() bool {
	flags, isOpen := c.openFlags()
	return !c.MayBeNarrow && isOpen && flags&unix.O_CREAT != 0
}

// ChangesLastName reports whether the call is known to look up the last names of its paths only once it has
// walked all of them, and then to change those names.
func (c SystemCall) ChangesLastName() bool {
	switch c.Number {
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_UNLINKAT, unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT:
		return !c.MayBeNarrow
	case oldRename, oldUnlink, oldMkdir, oldMknod, oldSymlink:
		return !c.MayBeNarrow && runtime.GOARCH == "amd64"
	}
	return false
}

// OpensPath reports whether the call is an open with O_PATH.
func (c SystemCall) OpensPath() bool {
	flags, isOpen := c.openFlags()
	return isOpen && flags&unix.O_PATH != 0
}

// StatsDescriptor reports whether the call is fstat, in any of its forms.
func (c SystemCall) StatsDescriptor() bool {
	return c.Number == unix.SYS_FSTAT || c.Number == unix.SYS_NEWFSTATAT && c.Offset&unix.AT_EMPTY_PATH != 0 ||
		c.Number == unix.SYS_STATX && c.Count&unix.AT_EMPTY_PATH != 0
}

// MayOpenPath reports whether the call may do that without showing it.
func (c SystemCall) MayOpenPath() bool {
	return c.Number == Unknown.Number || c.Number == unix.SYS_OPENAT2 || c.Number == unix.SYS_OPEN_TREE
}

// IsStat reports whether the call is known to show a file's attributes, and to judge nothing by them.
func (c SystemCall) IsStat() bool {
	isOld := (c.Number == oldStat || c.Number == oldLstat) && runtime.GOARCH == "amd64"
	return isOld || c.Number == unix.SYS_FSTAT || c.Number == unix.SYS_NEWFSTATAT || c.Number == unix.SYS_STATX
}

// Opens reports whether the call is known to be one that keeps what it finds, as a descriptor or a mount.
func (c SystemCall) Opens() bool {
	_, isOpen := c.openFlags()
	return isOpen || c.Number == unix.SYS_OPENAT2 || c.Number == unix.SYS_OPEN_TREE || c.Number == unix.SYS_MOUNT
}

// UsesWhatItFinds reports whether the call is known to look at, open, run or connect to what a path leads to.
func (c SystemCall) UsesWhatItFinds() bool {
	switch c.Number {
	case unix.SYS_CONNECT, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_EXECVE:
		return true
	}
	return c.IsStat() || c.Opens() || c.checksEveryStep()
}

// MayRename is false only of the calls that are known to be no rename. A 32-bit program has other numbers.
func (c SystemCall) MayRename() bool {
	switch c.Number {
	case Unknown.Number, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, oldRename, unix.SYS_IO_URING_ENTER:
		return true
	}
	return c.MayBeNarrow && !c.UsesWhatItFinds()
}

// LocksFileAndDirectory reports whether the call is known to be one that waits for a file's lock while it has a directory's.
func (c SystemCall) LocksFileAndDirectory() bool {
	isOld := (c.Number == oldUnlink || c.Number == oldLink) && runtime.GOARCH == "amd64"
	return c.Renames() || !c.MayBeNarrow && (isOld || c.Number == unix.SYS_UNLINKAT || c.Number == unix.SYS_LINKAT)
}

// ChangesByPath reports whether the call is known to change what a path leads to.
// All such calls but bind walk their path a second time after ESTALE, and that one is left out.
func (c SystemCall) ChangesByPath() bool {
	switch c.Number {
	case unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2,
		unix.SYS_TRUNCATE, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR:
		return true
	case unix.SYS_UTIMENSAT:
		return c.Address != 0 // That is the path.
	}
	switch c.Number { // Other processors give these numbers to other calls.
	case oldMkdir, oldCreat, oldLink, oldSymlink, oldMknod, oldRename, oldRmdir, oldUnlink, oldChmod, oldChown, oldLchown:
		return runtime.GOARCH == "amd64"
	}
	flags, isOpen := c.openFlags()
	return isOpen && flags&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) != 0
}

// OnlyLooks reports whether the call is known to change nothing by a path, and to keep nothing that a later change could start from.
// So no open counts: a descriptor for reading will do for unlinkat, fchmod, flock or an ioctl. Nor does readlink, whose answer is a path.
func (c SystemCall) OnlyLooks() bool {
	switch c.Number {
	case unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_STATFS, unix.SYS_EXECVE,
		unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_FLISTXATTR:
		return !c.MayBeNarrow
	}
	isOld := c.Number == oldAccess && runtime.GOARCH == "amd64"
	return !c.MayBeNarrow && (isOld || c.IsStat() || c.ReadsXattr())
}

// KeepsNoDirectoryUnseen reports whether the call is known to move no directory, and to keep none but by opening it, of which the mount hears.
func (c SystemCall) KeepsNoDirectoryUnseen() bool {
	const oldReadlink = 89
	flags, isOpen := c.openFlags()
	readsLink := c.Number == unix.SYS_READLINKAT || c.Number == oldReadlink && runtime.GOARCH == "amd64"
	return c.OnlyLooks() || !c.MayBeNarrow && (readsLink || isOpen && flags&unix.O_PATH == 0)
}

// UsesContents reports whether the call is known to work on the contents of a file that is already open.
func (c SystemCall) UsesContents() bool {
	switch c.Number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_LSEEK, unix.SYS_MMAP,
		unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return !c.MayBeNarrow
	}
	return !c.MayBeNarrow && c.Splices()
}

// narrowPwritev2 is that call's number in a 32-bit program. No call of a 64-bit one has it.
var narrowPwritev2 = map[string]int{"amd64": 379, "arm64": 393}

// WriteFlags returns the RWF flags of the write that a call makes. Those of an asynchronous write are not known.
func (c SystemCall) WriteFlags() (flags uint64, known bool) {
	if narrow, exists := narrowPwritev2[runtime.GOARCH]; c.Number == unix.SYS_PWRITEV2 || exists && c.Number == narrow {
		return c.Flags, true
	}
	switch c.Number {
	case Unknown.Number, unix.SYS_IO_SUBMIT, unix.SYS_IO_URING_ENTER:
		return 0, false
	}
	return 0, true
}

// Write is a call of the write family that a thread is asleep in.
type Write struct {
	Inode uint64 // The file's st_ino.
	// Offset is where the call began to write, since a descriptor's position moves only as a
	// call returns. An append may have begun elsewhere.
	Offset   uint64
	Buffers  uint64
	MaxBytes uint64   // Its length, if it has one buffer.
	Appends  bool     // By its own flags or its descriptor's.
	listed   []buffer // Those of a writev, if they could be read.
}

// PagesOf returns how many pages of the call's buffers have the bytes between two offsets of the file.
func (w Write) PagesOf(from, to uint64) (pages uint64, known bool) {
	start, pageSize := w.Offset, uint64(unix.Getpagesize())
	for _, b := range w.listed {
		if first, end := max(start, from), min(start+b.size, to); first < end {
			pages += (b.address+end-start-1)/pageSize - (b.address+first-start)/pageSize + 1
		}
		start += b.size
	}
	return pages, w.listed != nil
}

// CurrentWrite reports false if the thread is running, is in another call, or cannot be seen.
func CurrentWrite(thread uint32) (Write, bool) {
	call := ParseSystemCall(read(thread, "syscall"))
	w, found := call.asWrite(func(name string) string { return read(thread, name) })
	if found && w.Buffers > 1 {
		w.listed = call.listedBuffers(thread)
	}
	return w, found
}

// asWrite takes a function that reads the calling thread's files in procfs.
func (c SystemCall) asWrite(read func(name string) string) (Write, bool) {
	w := Write{Offset: c.Offset, Buffers: 1, MaxBytes: c.Count}
	switch c.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		w.Buffers, w.MaxBytes = c.Count, math.MaxInt32
	default:
		return w, false
	}
	w.Offset, w.Inode = c.place(read, c.Number == unix.SYS_WRITE || c.Number == unix.SYS_WRITEV || int64(c.Offset) == -1)
	own, _ := c.WriteFlags()
	opened, _ := field(read(fmt.Sprint("fdinfo/", c.Descriptor)), "flags:", 8)
	w.Appends = own&unix.RWF_APPEND != 0 || opened&unix.O_APPEND != 0 && own&unix.RWF_NOAPPEND == 0
	return w, w.Inode != 0
}

// place returns the offset at which a read or a write began, and its file's st_ino or 0.
func (c SystemCall) place(read func(name string) string, usesPosition bool) (offset, inode uint64) {
	info := read(fmt.Sprint("fdinfo/", c.Descriptor))
	if offset = c.Offset; usesPosition {
		offset, _ = field(info, "pos:", 10)
	}
	inode, _ = field(info, "ino:", 10)
	return offset, inode
}
