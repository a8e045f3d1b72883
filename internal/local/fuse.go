package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	installFUSE = "install the package fuse3 (apt install fuse3, or dnf install fuse3)"
	withoutFUSE = "or run a cluster without mounts (--mounts 0)"
)

// CheckFUSE returns why this user cannot mount and what to do about it, or nil.
func CheckFUSE() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	switch {
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("FUSE is closed to this user (%w): %s, which opens it to all, or run as root, %s", err, installFUSE, withoutFUSE)
	case err != nil:
		return fmt.Errorf("FUSE is missing (%w): %s and run 'modprobe fuse'; give a container --device /dev/fuse --cap-add SYS_ADMIN; %s",
			err, installFUSE, withoutFUSE)
	}
	device.Close()
	if _, err := fusermount(); err != nil && os.Geteuid() != 0 {
		return fmt.Errorf("FUSE needs fusermount3 for users other than root: %s, %s", installFUSE, withoutFUSE)
	}
	return nil
}

func fusermount() (string, error) {
	if path, err := exec.LookPath("fusermount3"); err == nil {
		return path, nil
	}
	return exec.LookPath("fusermount")
}

var mountEscapes = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// Mounted asks the kernel's table, since touching a paused mount would hang.
func Mounted(path string) (bool, error) {
	table, err := os.ReadFile("/proc/self/mounts")
	return bytes.Contains(table, []byte(" "+mountEscapes.Replace(path)+" fuse")), err
}

// unmount detaches whatever FUSE has on the path, even if files are open there.
func unmount(path string) error {
	var failure error
	for {
		if is, err := Mounted(path); err != nil || !is {
			return err
		} else if failure != nil {
			return fmt.Errorf("unmounting %s: %w", path, failure)
		}
		failure = unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
		if helper, err := fusermount(); errors.Is(failure, unix.EPERM) && err == nil {
			var output []byte
			if output, failure = exec.Command(helper, "-u", "-z", path).CombinedOutput(); failure != nil {
				failure = fmt.Errorf("%w: %s", failure, bytes.TrimSpace(output))
			}
		}
	}
}

// probeMount opens the top directory, which takes an answer from its shard. A
// child does it, because a process cannot exit while a mount owes it an answer.
func probeMount(ctx context.Context, path string) error {
	if is, err := Mounted(path); err != nil {
		return err
	} else if !is {
		return errors.New("it has not mounted yet")
	}
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", `: < "$0"`, path)
	result := make(chan error, 1)
	go func() { result <- cmd.Run() }()
	select {
	case err := <-result:
		if err != nil {
			return fmt.Errorf("%s cannot be opened: %w", path, err)
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%s does not answer", path)
	}
}
