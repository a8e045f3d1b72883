package device

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// A notification that drops pages waits in the kernel for the requests that have those
// pages locked, and no signal ends that wait. If the process is killed meanwhile, nobody
// answers the requests, the waiting thread keeps the device open, and so the kernel never
// ends the connection: the callers would hang for ever. The guard is a small process that
// aborts the connection when this one begins to die.
//
// The kernel sends it SIGHUP when the thread that started it ends. child.go has its code.

// StartGuard follows Resume. Mount calls it by itself.
func (d *Device) StartGuard() {
	var err error
	if d.endGuard, err = guard(d.number); err != nil {
		d.log.Warn("this mount has no guard, so if it is killed its callers may need umount -f", "cause", err)
		d.endGuard = func() {}
	}
}

// guard starts the guard of a file system, and returns a function that ends it and leaves the connection alone.
func guard(number uint64) (dismiss func(), err error) {
	abortFile, err := openAbort(number)
	if err != nil {
		return nil, err
	}
	defer abortFile.Close()
	command := childCommand()
	command.ExtraFiles = []*os.File{abortFile}
	// In a session of its own, it is spared a signal to the mount's process group.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGHUP, Setsid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	started, ended := make(chan error), make(chan struct{})
	go func() {
		defer close(ended)
		runtime.LockOSThread() // The thread must last for as long as the guard does.
		defer runtime.UnlockOSThread()
		started <- command.Start()
		_ = command.Wait() // Its status says nothing.
	}()
	dismiss = func() {
		_ = command.Process.Kill() // It may have ended already.
		<-ended
	}
	if err := <-started; err != nil {
		return nil, err
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		dismiss()
		return nil, fmt.Errorf("the guard did not start: %w", err)
	}
	return dismiss, nil
}

// openAbort opens the file in fusectl that aborts a mount's connection. Where fusectl is
// not mounted, root makes an instance of it that appears in no directory.
func openAbort(number uint64) (*os.File, error) {
	name := fmt.Sprint(unix.Minor(number), "/abort")
	file, err := os.OpenFile("/sys/fs/fuse/connections/"+name, os.O_WRONLY, 0)
	if err == nil || os.Geteuid() != 0 {
		return file, err
	}
	config, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("opening fusectl: %w", err)
	}
	defer unix.Close(config)
	if err := unix.FsconfigCreate(config); err != nil {
		return nil, fmt.Errorf("creating fusectl: %w", err)
	}
	top, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("mounting fusectl: %w", err)
	}
	defer unix.Close(top)
	fd, err := unix.Openat(top, name, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening %s in fusectl: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}
