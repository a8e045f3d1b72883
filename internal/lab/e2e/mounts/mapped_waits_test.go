package mounts

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

func TestAnAppendAndACopyOfAnEmptiedLogDoNotWaitForEachOther(t *testing.T) {
	playAll(t, scenario{"sendfile", func(t *testing.T, d dirs) {
		log := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		beside(t, repeat(5*time.Second, func(int) error { return os.WriteFile(d.a+"/log", nil, 0o644) }), func() error {
			_, err := sendAll(d.a + "/log")
			return err
		}, func() error {
			_, err := log.WriteString("x")
			return err
		})
	}})
}

// sendAll reads a file through the kernel's pages.
func sendAll(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return send(file)
}

// The snapshot needs the shot's lock, since the kernel has not yet looked up its .snap. If it
// waited for the change, it would wait until the paused mount is fenced, and that one's close would fail.
// The test runs alone, since a program that another starts would wait to close its copy of that file.
func TestAStoreThatWaitsForAnotherWriterDelaysNoChangeAndNoSnapshot(t *testing.T) {
	needProcfs(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	for name, change := range map[string]func(shot string) error{
		"mkdir":    func(shot string) error { return os.Mkdir(shot+"/done", 0o755) },
		"create":   func(shot string) error { return os.WriteFile(shot+"/done", nil, 0o644) },
		"rename":   func(shot string) error { return syscall.Rename(shot+"/busy", shot+"/done") },
		"link":     func(shot string) error { return syscall.Link(shot+"/busy", shot+"/done") },
		"chmod":    func(shot string) error { return syscall.Chmod(shot, 0o775) },
		"setxattr": func(shot string) error { return syscall.Setxattr(shot, "user.state", []byte("done"), 0) },
		"unlink":   func(shot string) error { return syscall.Unlink(shot + "/busy") },
	} {
		t.Run(name, func(t *testing.T) {
			shot := cluster.MountPath(0) + "/" + name
			check(t, os.Mkdir(shot, 0o755))
			write(t, shot+"/busy", "")
			write(t, shot+"/frame", "..")
			memory := mapToRead(t, open(t, shot+"/frame", os.O_RDWR), page)
			other := open(t, cluster.MountPath(1)+"/"+name+"/frame", os.O_WRONLY)
			writeAt(t, other, 1, ".")
			check(t, cluster.Pause(secondMount))
			defer cluster.Resume(secondMount)
			stored := beginLateStore(t, memory, 'x')
			time.Sleep(500 * time.Millisecond) // If the fault does not wait by then, the test only shows less.
			within(t, 5*time.Second, "the change", func() error { return change(shot) })
			within(t, 5*time.Second, "the snapshot", func() error { return os.Mkdir(shot+"/.snap/during", 0o755) })
			check(t, errors.Join(cluster.Resume(secondMount), <-stored))
			check(t, errors.Join(other.Close(), os.Mkdir(shot+"/later", 0o755))) // That follows the store.
			_, err := control.CreateSnapshot(cluster.MountPath(1)+"/"+name, "after", 0)
			check(t, err)
			wantFile(t, shot+"/.snap/after/frame", "x.")
		})
	}
}

// The kernel takes an append's offset from its own size, which it learns only from the first.
func TestOnlyTheFirstAppendAfterAnotherMountsHasAnOldOffset(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"offset", func(t *testing.T, d dirs) {
		file := afterAnotherMountsAppend(t, d, os.O_APPEND)
		_, first := file.WriteString("third ")
		_, second := file.WriteString("fourth")
		offset, err := file.Seek(0, io.SeekCurrent)
		check(t, errors.Join(first, second, err, file.Close()))
		const want = "first second third fourth"
		if wantFile(t, d.b+"/log", want); offset != int64(len(want)) {
			t.Errorf("the offset is %d, in a file of %d bytes", offset, len(want))
		}
	}})
}

// The rest of the write would otherwise wait for the paused mount, and after 3 s a commit would cut it in two.
func TestAWriteThatHasBegunWaitsForNoLaterMappedWrite(t *testing.T) {
	needProcfs(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	for name, top := range map[string]string{"traced": cluster.MountPath(0), "untraced": mountUntraced(t, cluster)} {
		t.Run(name, func(t *testing.T) {
			d := dirs{top + "/" + name, cluster.MountPath(1) + "/" + name}
			check(t, os.Mkdir(d.a, 0o755))
			write(t, d.a+"/mapped", "..")
			memory, frame := mapToRead(t, open(t, d.a+"/mapped", os.O_RDWR), page), open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
			wantLoad(t, memory, 0, '.')
			writeAt(t, open(t, d.b+"/mapped", os.O_WRONLY), 1, ".")
			source, play := stallingWrite(t)
			check(t, cluster.Pause(secondMount))
			defer cluster.Resume(secondMount)
			began := time.Now()
			var stored <-chan error
			play(func() error {
				_, err := frame.Write(source)
				return err
			}, func() error {
				stored = beginLateStore(t, memory, 'x')
				time.Sleep(5 * time.Second) // A store that did not wait for the lease would be over by now.
				return nil
			})
			if took := time.Since(began); took > 20*time.Second {
				t.Errorf("the write took %v", took)
			}
			check(t, errors.Join(cluster.Resume(secondMount), <-stored))
		})
	}
}
