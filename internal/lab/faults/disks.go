package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/local"
)

const (
	// diskSize is of a sparse image.
	diskSize = 4 << 30
	// EXT4_IOC_SHUTDOWN, and its flag to write nothing more, not even the journal.
	shutdown, noFlush = 0x8004587d, 2
	// FIFREEZE and FITHAW.
	freeze, thaw = 0xc0045877, 0xc0045878
)

// dropOthersMounts tidies a new mount namespace. A copy of a mount keeps its file
// system alive. That is why the disks are mounted where nobody else can copy them:
// after a power cut, one would come back as it was, shut down.
func dropOthersMounts() error {
	own, err := os.Readlink("/proc/self/ns/mnt")
	parents, failure := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", os.Getppid()))
	if err != nil || failure != nil || own == parents {
		return errors.Join(errors.New("this must run in a new mount namespace: use 'realmfs torture'"), err, failure)
	}
	// It fails for a mount that has just gone.
	_ = tool("", "umount", "--all", "--lazy", "--no-canonicalize", "--internal-only", "--types", "fuse.realmfs")
	return nil
}

// disks gives each server a file system of its own.
type disks struct {
	cluster   *local.Cluster
	dir       string
	storeSize int64 // 0 means diskSize.
}

// share has a disk that is unmounted leave the namespaces of pinned tasks too, which copy this one.
func (d *disks) share() error {
	dir := filepath.Dir(d.cluster.DataDir(local.Node{Kind: local.Meta}))
	return errors.Join(os.MkdirAll(dir, 0o755), tool("", "mount", "--bind", "--make-shared", dir, dir))
}

func (d *disks) image(node local.Node) string { return filepath.Join(d.dir, node.String()+".img") }

// copyOf is where the one earlier copy of a disk of that kind is kept.
func (d *disks) copyOf(kind local.Kind) string { return filepath.Join(d.dir, "old-"+string(kind)) }

func (d *disks) create(node local.Node) error {
	image, size := d.image(node), int64(diskSize)
	if node.Kind == local.Store && d.storeSize > 0 {
		size = d.storeSize
	}
	if err := errors.Join(os.WriteFile(image, nil, 0o644), os.Truncate(image, size), os.MkdirAll(d.cluster.DataDir(node), 0o755)); err != nil {
		return err
	}
	if err := tool("", "mkfs.ext4", "-q", "-m", "0", "-N", "8192", "-J", "size=8", image); err != nil {
		return err
	}
	if err := d.mount(node); err != nil {
		return err
	}
	return d.wipe(node)
}

func (d *disks) mount(node local.Node) error {
	return tool("", "mount", "-o", "loop,discard", d.image(node), d.cluster.DataDir(node))
}

// unmount waits for a child of ours that has yet to drop what it inherited.
func (d *disks) unmount(node local.Node) (err error) {
	for range 500 {
		if err = unix.Unmount(d.cluster.DataDir(node), 0); !errors.Is(err, unix.EBUSY) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	if err == nil || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
		return nil
	}
	return &fs.PathError{Op: "unmount", Path: d.cluster.DataDir(node), Err: err}
}

func (d *disks) withRoot(node local.Node, do func(fd int) error) error {
	root, err := os.Open(d.cluster.DataDir(node))
	if err != nil {
		return err
	}
	return errors.Join(do(int(root.Fd())), root.Close())
}

// cutPower drops what a node that has just been killed had not synced.
func (d *disks) cutPower(node local.Node) error {
	if err := d.fail(node); err != nil {
		return err
	}
	return d.remount(node)
}

// fail makes a disk answer EIO until it is mounted again.
func (d *disks) fail(node local.Node) error {
	return d.withRoot(node, func(fd int) error { return unix.IoctlSetPointerInt(fd, shutdown, noFlush) })
}

// hang holds up every write to a disk meanwhile. Not even SIGKILL ends such a wait.
func (d *disks) hang(node local.Node, meanwhile func()) error {
	return d.withRoot(node, func(fd int) error {
		if err := unix.IoctlSetInt(fd, freeze, 0); err != nil {
			return err
		}
		meanwhile()
		return unix.IoctlSetInt(fd, thaw, 0)
	})
}

func (d *disks) remount(node local.Node) error {
	if err := d.unmount(node); err != nil {
		return err
	}
	return d.mount(node)
}

func (d *disks) wipe(node local.Node) error {
	entries, err := os.ReadDir(d.cluster.DataDir(node))
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(d.cluster.DataDir(node), entry.Name())))
	}
	return errors.Join(err, d.withRoot(node, unix.Syncfs))
}

// save copies the disk of a node that stands still.
func (d *disks) save(node local.Node) error {
	if err := os.RemoveAll(d.copyOf(node.Kind)); err != nil {
		return err
	}
	return tool("", "cp", "-a", "--sparse=always", d.cluster.DataDir(node), d.copyOf(node.Kind))
}

func (d *disks) restore(node local.Node) error {
	if err := d.wipe(node); err != nil {
		return err
	}
	return errors.Join(tool("", "cp", "-aT", d.copyOf(node.Kind), d.cluster.DataDir(node)), d.withRoot(node, unix.Syncfs))
}

// corrupt flips bits in a disk that stands still.
func (d *disks) corrupt(node local.Node, random *rand.Rand) error {
	_, err := flipBelow(d.cluster.DataDir(node), random)
	return errors.Join(err, d.withRoot(node, unix.Syncfs))
}

// flipBelow flips bits in a directory's files, mostly in the larger ones.
// It passes over stretches of zeros, which are probably not in use.
func flipBelow(dir string, random *rand.Rand) (count int, _ error) {
	var names []string
	var ends []int64
	var total int64
	err := filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			total += info.Size()
			names, ends = append(names, name), append(ends, total)
		}
		return err
	})
	wanted := 1 << random.IntN(9)
	for tries := 0; err == nil && total > 0 && count < wanted && tries < 100_000; tries++ {
		at, i := random.Int64N(total), 0
		for ends[i] <= at {
			i++
		}
		if i > 0 {
			at -= ends[i-1]
		}
		var flipped bool
		if flipped, err = flip(names[i], at, 1<<random.IntN(8)); flipped {
			count++
		}
	}
	return count, err
}

func flip(name string, at int64, bit byte) (bool, error) {
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	near := make([]byte, 32)
	_, _ = file.ReadAt(near, at) // What lies past the end counts as zeros.
	used := !bytes.Equal(near, make([]byte, len(near)))
	if used {
		_, err = file.WriteAt([]byte{near[0] ^ bit}, at)
	}
	return used, errors.Join(err, file.Close())
}

// fill keeps a disk full for a while, taking whatever its node frees.
func (d *disks) fill(node local.Node, length time.Duration) error {
	end := time.Now().Add(length)
	return d.fillWhile(node, func() bool { return time.Now().Before(end) })
}

func (d *disks) fillWhile(node local.Node, goesOn func() bool) error {
	ballast, err := unix.Open(d.cluster.DataDir(node), unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return &fs.PathError{Op: "make ballast in", Path: d.cluster.DataDir(node), Err: err}
	}
	var size int64
	for ; goesOn(); time.Sleep(200 * time.Millisecond) {
		for step := int64(256 << 20); step >= 4096; {
			if unix.Fallocate(ballast, 0, size, step) == nil {
				size += step
			} else {
				step /= 2
			}
		}
	}
	if size == 0 {
		err = errors.New("the ballast took no space")
	}
	return errors.Join(err, unix.Ftruncate(ballast, 0), unix.Fsync(ballast), unix.Close(ballast))
}

// nearlyFill leaves an eighth of a disk free, which a store keeps to itself, and 128 MiB more.
func (d *disks) nearlyFill(node local.Node) (remove func() error, err error) {
	var disk unix.Statfs_t
	ballast, err := os.OpenFile(d.cluster.DataDir(node), unix.O_TMPFILE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.Fstatfs(int(ballast.Fd()), &disk)
	if size := (int64(disk.Bavail)-int64(disk.Blocks/8))*disk.Bsize - 128<<20; err == nil && size > 0 {
		err = unix.Fallocate(int(ballast.Fd()), 0, 0, size)
	}
	if err != nil {
		return nil, errors.Join(err, ballast.Close())
	}
	return func() error { return errors.Join(ballast.Truncate(0), ballast.Sync(), ballast.Close()) }, nil
}
