package mounts

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func reopen(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func TestAFileThatIsOpenedWhileAWriteWaitsHasOneInode(t *testing.T) {
	needProcfs(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	for name, top := range map[string]string{"traced": cluster.MountPath(0), "untraced": mountUntraced(t, cluster)} {
		t.Run(name, func(t *testing.T) {
			d := dirs{top + "/" + name, cluster.MountPath(1) + "/" + name}
			check(t, os.Mkdir(d.a, 0o755))
			file := open(t, d.a+"/log", os.O_CREATE|os.O_RDWR)
			writeAt(t, open(t, d.b+"/log", os.O_WRONLY), 0, "...")
			check(t, cluster.Pause(secondMount))
			defer cluster.Resume(secondMount)
			waited := make(chan error, 1)
			go func() { _, err := file.WriteAt([]byte("old"), 0); waited <- err }()
			time.Sleep(time.Second) // If the write does not wait by then, the test only shows less.
			path := open(t, d.a+"/log", unix.O_PATH)
			var reader *os.File
			within(t, 20*time.Second, "a reader's open", func() (err error) {
				reader, err = os.Open(d.a + "/log")
				return err
			})
			defer reader.Close()
			time.AfterFunc(300*time.Millisecond, func() { _ = cluster.Resume(secondMount) }) // The open fails otherwise.
			writer := open(t, d.a+"/log", os.O_WRONLY|os.O_APPEND)
			check(t, <-waited)

			memory, shown := mapShared(t, file, page), mapToRead(t, reader, page)
			wantLoad(t, shown, 0, 'o')
			memory[0] = 'a'
			wantLoad(t, shown, 0, 'a')
			reopened, err := os.Open(reopen(path))
			if name == "untraced" && errors.Is(err, syscall.ESTALE) { // The mount took that lookup for a removal's.
				reopened, err = os.Open(d.a + "/log")
			}
			check(t, err)
			defer reopened.Close()
			wantLoad(t, mapToRead(t, reopened, page), 0, 'a')
			for i, other := range []*os.File{reader, reopened, writer} {
				if memory[1] = '0' + byte(i); other != writer {
					wantAt(t, other, 1, string(memory[1:2]))
				}
				memory[2] = memory[1]
				check(t, errors.Join(other.Sync(), os.Mkdir(fmt.Sprint(d.b, "/.snap/", i), 0o755)))
				wantFile(t, fmt.Sprint(d.b, "/.snap/", i, "/log"), string(memory[:3]))
			}
		})
	}
}

// The mount hears of no open of these, and the kernel ties each to its inode.
func TestARenameOnAnotherMountKeepsAnInode(t *testing.T) {
	t.Parallel()
	needProcfs(t)
	playAll(t, scenario{"of a socket", func(t *testing.T, d dirs) {
		dir := reopen(open(t, d.a, unix.O_PATH)) // A socket's path must be short.
		listener, err := net.Listen("unix", dir+"/socket")
		check(t, err)
		defer listener.Close()
		check(t, os.Rename(d.b+"/socket", d.b+"/moved"))
		connection, err := net.Dial("unix", dir+"/moved")
		check(t, err)
		check(t, connection.Close())
	}}, scenario{"of a FIFO", func(t *testing.T, d dirs) {
		check(t, syscall.Mkfifo(d.a+"/fifo", 0o644))
		reader, err := unix.Open(d.a+"/fifo", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		check(t, err)
		defer unix.Close(reader)
		check(t, os.Rename(d.b+"/fifo", d.b+"/moved"))
		check(t, openAndClose(unix.AT_FDCWD, d.a+"/moved", unix.O_WRONLY|unix.O_NONBLOCK)) // It fails without a reader.
	}}, scenario{"of a path descriptor", func(t *testing.T, d dirs) {
		write(t, d.a+"/file", "old")
		path := open(t, d.a+"/file", unix.O_PATH)
		check(t, os.Rename(d.b+"/file", d.b+"/moved"))
		memory := mapShared(t, open(t, d.a+"/moved", os.O_RDWR), page)
		copy(memory, "new")
		wantAt(t, open(t, reopen(path), os.O_RDWR), 0, "new")
	}})
}
