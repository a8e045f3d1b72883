package mounts

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var lockScenarios = []scenario{
	{"fcntl locks", testFcntlLocks},
	{"a lock guards a counter", testLockedCounter},
	{"a wait for a lock survives signals", testLockWait},
	{"a flock outlasts the close of an earlier descriptor", func(t *testing.T, d dirs) { testLockAfterClose(t, d, takeFlock) }},
	{"an OFD lock outlasts the close of an earlier descriptor", func(t *testing.T, d dirs) { testLockAfterClose(t, d, takeOFDLock) }},
}

func takeFlock(fd int, wait bool) error {
	if wait {
		return unix.Flock(fd, unix.LOCK_EX)
	}
	return unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)
}

func takeOFDLock(fd int, wait bool) error {
	command := unix.F_OFD_SETLK
	if wait {
		command = unix.F_OFD_SETLKW
	}
	return unix.FcntlFlock(uintptr(fd), command, &unix.Flock_t{Type: unix.F_WRLCK})
}

// testLockAfterClose ends a lock by unmapping. That release is slow, since it commits a store, and
// the kernel mostly gives the next descriptor of the same thread the same owner.
func testLockAfterClose(t *testing.T, d dirs, take func(fd int, wait bool) error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	write(t, d.a+"/f", "0")
	rival := open(t, d.b+"/f", os.O_RDWR)
	openLocked := func() int {
		fd, err := unix.Open(d.a+"/f", unix.O_RDWR|unix.O_CLOEXEC, 0)
		check(t, err)
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			err = take(fd, true)
		}
		check(t, err)
		return fd
	}
	for range 10 {
		first := openLocked()
		mapping, err := unix.Mmap(first, 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		check(t, errors.Join(err, unix.Close(first)))
		mapping[0]++
		check(t, unix.Munmap(mapping))
		second := openLocked()
		for range 5 {
			check(t, unix.Fsync(second)) // These give the earlier release time.
		}
		wantErrno(t, take(int(rival.Fd()), false), syscall.EAGAIN)
		check(t, unix.Close(second))
	}
}

func lockRange(file *os.File, command int, kind int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: kind, Start: start, Len: length})
}

func testFcntlLocks(t *testing.T, d dirs) {
	a, b := open(t, d.a+"/db", os.O_CREATE|os.O_RDWR), open(t, d.b+"/db", os.O_RDWR)
	check(t, lockRange(a, unix.F_SETLK, unix.F_WRLCK, 10, 20))
	check(t, lockRange(a, unix.F_SETLK, unix.F_UNLCK, 15, 5))
	check(t, lockRange(b, unix.F_SETLK, unix.F_WRLCK, 15, 5))
	wantErrno(t, lockRange(b, unix.F_SETLK, unix.F_RDLCK, 29, 0), syscall.EAGAIN)
	check(t, unix.Flock(int(b.Fd()), unix.LOCK_EX|unix.LOCK_NB)) // The two kinds don't meet.

	conflict := unix.Flock_t{Type: unix.F_RDLCK, Start: 20}
	check(t, unix.FcntlFlock(b.Fd(), unix.F_GETLK, &conflict))
	if conflict.Type != unix.F_WRLCK || conflict.Start != 20 || conflict.Len != 10 {
		t.Fatalf("F_GETLK gives %+v", conflict)
	}
	// Closing any descriptor ends the process's locks, by the time that it returns.
	open(t, d.a+"/db", os.O_RDONLY).Close()
	check(t, lockRange(b, unix.F_SETLK, unix.F_WRLCK, 0, 0))

	wantErrno(t, unix.Flock(int(a.Fd()), unix.LOCK_SH|unix.LOCK_NB), syscall.EWOULDBLOCK)
	b.Close()
	check(t, unix.Flock(int(a.Fd()), unix.LOCK_SH))
}

// testLockedCounter reads through the page cache, and never closes or syncs.
func testLockedCounter(t *testing.T, d dirs) {
	const rounds = 25
	write(t, d.a+"/counter", "000")
	var tasks []func() error
	for _, mount := range []string{d.a, d.b, d.b} {
		reader, writer := open(t, mount+"/counter", os.O_RDONLY), open(t, mount+"/counter", os.O_WRONLY)
		tasks = append(tasks, func() (err error) {
			for round := 0; round < rounds && err == nil; round++ {
				text := make([]byte, 3)
				err = unix.Flock(int(writer.Fd()), unix.LOCK_EX)
				_, readErr := reader.ReadAt(text, 0)
				count, _ := strconv.Atoi(string(text))
				_, writeErr := writer.WriteAt(fmt.Appendf(nil, "%03d", count+1), 0)
				err = errors.Join(err, readErr, writeErr, unix.Flock(int(writer.Fd()), unix.LOCK_UN))
			}
			return err
		})
	}
	together(t, tasks...)
	wantFile(t, d.a+"/counter", fmt.Sprintf("%03d", 3*rounds))
}

func testLockWait(t *testing.T, d dirs) {
	a, b := open(t, d.a+"/db", os.O_CREATE|os.O_RDWR), open(t, d.b+"/db", os.O_RDWR)
	check(t, lockRange(a, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	const held = 300 * time.Millisecond
	began := time.Now()
	var unlocking sync.WaitGroup
	defer unlocking.Wait()
	unlocking.Go(func() {
		time.Sleep(held)
		lockRange(a, unix.F_SETLK, unix.F_UNLCK, 0, 0)
	})
	signalled(t, func() error { return lockRange(b, unix.F_SETLKW, unix.F_WRLCK, 0, 0) })
	if time.Since(began) < held {
		t.Fatal("two clients held one lock")
	}
}

// signalled runs a task on a thread that gets a signal every millisecond.
func signalled(t *testing.T, task func() error) {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, done := unix.Gettid(), make(chan struct{})
	defer close(done)
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
				unix.Tgkill(os.Getpid(), thread, unix.SIGURG)
			}
		}
	}()
	check(t, task())
}
