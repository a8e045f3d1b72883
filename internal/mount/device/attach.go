package device

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// helper finds the program that mounts and unmounts for those who are not root.
func helper() string {
	for _, name := range []string{"fusermount3", "/bin/fusermount3", "fusermount", "/bin/fusermount"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	return "fusermount3"
}

// flagOptions are the rights that mount(2) withholds by a bit, and takes no word for.
var flagOptions = map[string]uintptr{"dev": unix.MS_NODEV, "suid": unix.MS_NOSUID, "exec": unix.MS_NOEXEC}

// attach returns the descriptor of a new mount. Root's is open to other users.
func attach(dir string, options fuse.MountOptions) (int, error) {
	list := append([]string{fmt.Sprint("max_read=", MaxRequest)}, options.Options...)
	if os.Geteuid() != 0 {
		return askHelper(dir, append(list, "fsname="+options.FsName, "subtype="+options.Name))
	}
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d,allow_other", fd, unix.S_IFDIR, os.Getegid())
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	for _, option := range list {
		right, denied := strings.CutPrefix(option, "no")
		switch bit := flagOptions[right]; {
		case bit == 0:
			data += "," + option
		case denied:
			flags |= bit
		default:
			flags &^= bit
		}
	}
	if err := unix.Mount(options.FsName, dir, "fuse."+options.Name, flags, data); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// askHelper gets the descriptor through a socket, whose number the helper finds in its environment.
func askHelper(dir string, options []string) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "socket"), os.NewFile(uintptr(pair[1]), "socket")
	defer ours.Close()
	defer theirs.Close()
	for i, option := range options {
		options[i] = strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(option)
	}
	command := exec.Command(helper(), "-o", strings.Join(options, ","), "--", dir)
	command.Env, command.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	if err := run(command); err != nil {
		return 0, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if messages, _ := unix.ParseSocketControlMessage(control[:size]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			return fds[0], nil
		}
	}
	return 0, errors.Join(errors.New(command.Path+" sent no descriptor"), err)
}

// deviceNumber tells which file system a path is in, without asking that.
func deviceNumber(dir int, path string) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(dir, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, 0, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), err
}

// Number returns the st_dev of the mount's files, or 0 if that is unknown.
func (d *Device) Number() uint64 { return d.number }

// Leave detaches this mount, and no other that has its directory by now.
func (d *Device) Leave() error {
	if number, err := deviceNumber(unix.AT_FDCWD, d.dir); err == nil && d.number != 0 && number != d.number {
		return nil
	}
	return Detach(d.dir)
}

// Detach takes a mount out of the tree. Whoever uses it can go on until the process exits.
func Detach(dir string) (err error) {
	if os.Geteuid() != 0 {
		err = run(exec.Command(helper(), "-uz", dir))
	} else if err = unix.Unmount(dir, unix.MNT_DETACH); errors.Is(err, unix.EINVAL) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("unmount %s: %w", dir, err)
	}
	return nil
}

func run(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command.Path, err, bytes.TrimSpace(output))
	}
	return nil
}
