package faults

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// access is a call that is about to read a file, or to write it if the watch's mask says so.
type access struct {
	inode         uint64
	offset, count uint64 // Both are 0 unless the mask is FAN_PRE_ACCESS.
}

// watchDisk has every access to the file system at dir wait for decide, which returns the
// error that it is to get, if any. That covers only files that are opened from now on.
// It lasts until stop, before which decide must be able to return. It needs Linux 6.14.
func watchDisk(dir string, mask uint64, decide func(access) unix.Errno) (stop func() error, err error) {
	fd, err := unix.FanotifyInit(unix.FAN_CLASS_PRE_CONTENT|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK, unix.O_RDONLY|unix.O_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("watch reads with fanotify: %w", err)
	}
	events := os.NewFile(uintptr(fd), "fanotify")
	if err := unix.FanotifyMark(fd, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, mask, unix.AT_FDCWD, dir); err != nil {
		return nil, errors.Join(fmt.Errorf("watch the reads of %s with fanotify: %w", dir, err), events.Close())
	}
	ended := make(chan error, 1)
	go func() { ended <- answer(events, decide) }()
	return func() error { return errors.Join(events.Close(), <-ended) }, nil
}

// answer returns once events is closed, which lets every access go on that still waits.
func answer(events *os.File, decide func(access) unix.Errno) error {
	const rangeAt = 8 // In struct fanotify_event_info_range.
	buffer := make([]byte, 4096)
	for {
		n, err := events.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		for rest := buffer[:n]; len(rest) > 0; {
			event := (*unix.FanotifyEventMetadata)(unsafe.Pointer(&rest[0]))
			var stat unix.Stat_t
			_ = unix.Fstat(int(event.Fd), &stat) // It is open.
			a := access{inode: stat.Ino}
			if info := rest[event.Metadata_len:event.Event_len]; len(info) >= rangeAt+16 {
				a.offset, a.count = binary.NativeEndian.Uint64(info[rangeAt:]), binary.NativeEndian.Uint64(info[rangeAt+8:])
			}
			response := unix.FanotifyResponse{Fd: event.Fd, Response: unix.FAN_ALLOW}
			if errno := decide(a); errno != 0 {
				response.Response = unix.FAN_DENY | uint32(errno)<<unix.FAN_ERRNO_SHIFT
			}
			_ = binary.Write(events, binary.NativeEndian, response) // It fails if the caller has died.
			_ = unix.Close(int(event.Fd))                           // Nothing was written.
			rest = rest[event.Event_len:]
		}
	}
}
