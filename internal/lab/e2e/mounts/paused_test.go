package mounts

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// writerVariable turns the test program into a writer of the file that it names.
// The test cannot hold a file on a paused mount itself: each program that it
// starts would wait to close its copy.
const writerVariable = "REALMFS_TEST_WRITER"

// pourBytes is more than a mount accepts while it can commit nothing.
const pourBytes = 200 << 20

// runWriter takes orders, or else text to write, and answers each with its error.
func runWriter() {
	file, err := os.Create(os.Getenv(writerVariable))
	if err != nil {
		panic(err)
	}
	// A mount that is not root's must be allowed to see what its caller does. Without Yama it is already.
	_ = unix.Prctl(unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY, 0, 0, 0)
	var mapping []byte
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); fmt.Println(err) {
		switch orders.Text() {
		case "sync":
			err = file.Sync()
		case "sync amid signals":
			err = syncAmidSignals(file)
		case "lock":
			err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
		case "close":
			err = file.Close()
		case "close and retry":
			if err = file.Close(); errors.Is(err, syscall.EIO) {
				err = os.WriteFile(file.Name(), []byte("retried"), 0o644)
			}
		case "truncate":
			err = file.Truncate(1)
		case "allocate":
			err = unix.Fallocate(int(file.Fd()), 0, 0, 100)
		case "reserve":
			err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 100)
		case "map":
			mapping, err = unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
		case "store":
			mapping[0] = '!'
			err = unix.Msync(mapping, unix.MS_SYNC)
		case "unmap":
			err = unix.Munmap(mapping)
		case "reopen in a thread":
			inBriefThread(func() { file, err = os.OpenFile(file.Name(), os.O_RDWR, 0) })
		case "map another descriptor":
			err = mapAnother(file.Name())
		case "reopen with O_SYNC":
			file, err = os.OpenFile(file.Name(), os.O_RDWR|os.O_SYNC, 0)
		case "write in a thread":
			inBriefThread(func() { _, err = file.WriteString("pixels") })
		case "store only":
			mapping[0], err = '!', nil
		case "close a duplicate":
			var duplicate int
			if duplicate, err = unix.Dup(int(file.Fd())); err == nil {
				err = unix.Close(duplicate)
			}
		case "redirect":
			err = unix.Dup3(0, int(file.Fd()), 0)
		case "exec":
			err = unix.Exec("/bin/sh", []string{"sh", "-c", "echo '<nil>'"}, nil)
		case "print":
			_, err = unix.Write(int(file.Fd()), []byte("pixels"))
		case "pour":
			var n int
			if n, err = unix.Write(int(file.Fd()), make([]byte, pourBytes)); err == nil && n < pourBytes {
				err = io.ErrShortWrite
			}
		case "child":
			err = exec.Command("true").Run()
		case "exit":
			return
		default:
			_, err = file.WriteAt(orders.Bytes(), 0)
		}
	}
}

// mapAnother leaves a mapping whose descriptor has been closed.
func mapAnother(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return errors.Join(err, file.Close())
}

// inBriefThread runs a function in a thread that ends with it.
func inBriefThread(run func()) {
	done := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // The first thread never ends.
			inBriefThread(run)
		} else {
			run()
		}
		close(done)
	}()
	<-done
}

type writer struct {
	t       *testing.T
	orders  io.Writer
	answers *bufio.Scanner
	process *os.Process
}

func startWriter(t *testing.T, path string) writer {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), writerVariable+"="+path)
	orders, _ := cmd.StdinPipe()
	answers, _ := cmd.StdoutPipe()
	check(t, cmd.Start())
	t.Cleanup(func() {
		orders.Close()
		go cmd.Wait() // If its mount is still paused, it ends with the cluster.
	})
	return writer{t, orders, bufio.NewScanner(answers), cmd.Process}
}

func (w writer) do(order, answer string) {
	w.t.Helper()
	fmt.Fprintln(w.orders, order)
	if w.answers.Scan(); !strings.HasSuffix(w.answers.Text(), answer) {
		w.t.Fatalf("%s: got %q, want %q", order, w.answers.Text(), answer)
	}
}

const (
	fine = "<nil>"
	eio  = "input/output error"
)

// pauseDirty pauses a mount whose writer has confirmed "early" and written "later".
func pauseDirty(t *testing.T, cluster *local.Cluster, mount int, name string) writer {
	w := startWriter(t, cluster.MountPath(mount)+"/shot/"+name)
	node := local.Node{Kind: local.Mount, Index: mount}
	// On a busy machine the mount may commit by itself before the signal comes.
	for range 20 {
		w.do("early", fine)
		w.do("sync", fine)
		w.do("later", fine)
		check(t, cluster.Pause(node))
		if read(t, cluster.MountPath(0)+"/shot/"+name) == "early" {
			return w
		}
		check(t, cluster.Resume(node))
	}
	t.Fatal("the mount never held a write back")
	return w
}

// TestPausedWriters shows P5, with one pause under 30 seconds and one over.
func TestPausedWriters(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 3})
	shot := cluster.MountPath(0) + "/shot"
	check(t, os.Mkdir(shot, 0o755))
	long := pauseDirty(t, cluster, 2, "long")
	longPaused := time.Now()
	short := pauseDirty(t, cluster, 1, "short")
	paused := time.Now()

	check(t, os.Mkdir(shot+"/.snap/during", 0o755))
	wantFile(t, shot+"/.snap/during/short", "early")
	wantFile(t, shot+"/.snap/during/long", "early")
	write(t, shot+"/tmp", "other")
	check(t, os.Rename(shot+"/tmp", shot+"/other"))
	check(t, os.Rename(shot+"/short", shot+"/moved"))
	_, err := control.CreateSnapshot(shot, "flushed", 200*time.Millisecond)
	check(t, err)
	if took := time.Since(paused); took > 5*time.Second {
		t.Fatalf("the paused writers held up the others for %v", took)
	}

	time.Sleep(time.Until(paused.Add(27 * time.Second)))
	check(t, cluster.Resume(local.Node{Kind: local.Mount, Index: 1}))
	short.do("close", fine)
	wantFile(t, shot+"/moved", "later")

	// This waits for the lease, which only the fence can end.
	taker := open(t, shot+"/long", os.O_WRONLY)
	writeAt(t, taker, 5, " taken")
	check(t, taker.Close())
	if took := time.Since(longPaused); took < 29*time.Second || took > 45*time.Second {
		t.Errorf("the writer was fenced after %v", took)
	}
	check(t, cluster.Resume(local.Node{Kind: local.Mount, Index: 2}))
	long.do("sync", eio)
	long.do("again", eio)
	long.do("close", eio)
	labtest.Eventually(t, 20*time.Second, func() error {
		return os.WriteFile(cluster.MountPath(2)+"/shot/recovered", []byte("yes"), 0o644)
	})
	wantFile(t, shot+"/recovered", "yes")
	for _, mount := range cluster.MountPaths() {
		wantFile(t, mount+"/shot/long", "early taken")
		wantFile(t, mount+"/shot/.snap/during/short", "early")
		wantFile(t, mount+"/shot/.snap/during/long", "early")
	}
}

func testKillDuringOutage(t *testing.T, cluster *local.Cluster) {
	for _, meta := range cluster.Nodes(local.Meta) {
		check(t, cluster.Pause(meta))
		defer cluster.Resume(meta)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	waiting := exec.Command("timeout", "--foreground", "0.3", "ls", cluster.MountPath(0))
	check(t, waiting.Start())
	ended := make(chan error, 1)
	go func() { ended <- waiting.Wait() }()
	select {
	case <-ended:
		if code := waiting.ProcessState.ExitCode(); code != 124 {
			t.Fatalf("ls did not wait for the servers: exit code %d", code)
		}
	case <-ctx.Done():
		t.Fatal("SIGTERM did not end ls")
	}
}

// testHeldUpWalk has the kernel follow a cached name long before the mount hears
// of the open.
func testHeldUpWalk(t *testing.T, cluster *local.Cluster) {
	a, b, node := cluster.MountPath(0), cluster.MountPath(1), local.Node{Kind: local.Mount, Index: 1}
	write(t, a+"/draft", "old")
	wantFile(t, b+"/draft", "old")
	check(t, cluster.Pause(node))
	check(t, os.Rename(a+"/draft", a+"/final"))
	opened := make(chan error)
	go func() {
		_, err := os.ReadFile(b + "/draft")
		opened <- err
	}()
	time.Sleep(3500 * time.Millisecond)
	check(t, cluster.Resume(node))
	wantErrno(t, <-opened, syscall.ENOENT)
}

// testLinkToReaped has a link wait behind a write until its source has been replaced
// and reaped, while the kernel has the directories above it cached.
func testLinkToReaped(t *testing.T, cluster *local.Cluster) {
	a, b := cluster.MountPath(0)+"/reaped", cluster.MountPath(1)+"/reaped"
	check(t, os.Mkdir(b, 0o755))
	for _, name := range []string{"/source", "/second", "/third"} {
		write(t, b+name, name)
	}
	wantFile(t, a+"/source", "/source")
	check(t, os.Rename(b+"/second", b+"/source"))
	wantFile(t, a+"/source", "/second") // A name that has just changed is not cached.
	ahead := open(t, a+"/ahead", os.O_CREATE|os.O_WRONLY)
	eachStore(t, cluster, cluster.Pause)
	_, err := ahead.WriteString("x")
	linked := make(chan error, 1)
	go func() { linked <- os.Link(a+"/source", a+"/link") }()
	time.Sleep(300 * time.Millisecond)
	err = errors.Join(err, os.Rename(b+"/third", b+"/source"))
	time.Sleep(5 * time.Second)
	eachStore(t, cluster, cluster.Resume)
	check(t, err)
	select {
	case err := <-linked:
		check(t, errors.Join(err, ahead.Close()))
	case <-time.After(time.Minute):
		t.Fatal("the link has not returned")
	}
}

// testBesideOwnRename opens a path whose directory another client has swapped, while
// this mount's own rename of that name waits behind a write.
func testBesideOwnRename(t *testing.T, cluster *local.Cluster) {
	a, b := cluster.MountPath(0)+"/beside", cluster.MountPath(1)+"/beside"
	for _, tree := range []string{"/shot", "/next"} {
		check(t, os.MkdirAll(b+tree, 0o755))
		write(t, b+tree+tree, "")
	}
	ahead := open(t, a+"/ahead", os.O_CREATE|os.O_WRONLY)
	wantFile(t, a+"/shot/shot", "")
	eachStore(t, cluster, cluster.Pause)
	_, err := ahead.WriteString("x")
	renamed := make(chan error, 1)
	go func() { renamed <- syscall.Rename(a+"/shot", a+"/retired") }()
	time.Sleep(100 * time.Millisecond)
	err = errors.Join(err, unix.Renameat2(unix.AT_FDCWD, b+"/shot", unix.AT_FDCWD, b+"/next", unix.RENAME_EXCHANGE))
	opened := make(chan error, 1)
	go func() {
		_, err := os.ReadFile(a + "/shot/shot")
		opened <- err
	}()
	time.Sleep(100 * time.Millisecond)
	eachStore(t, cluster, cluster.Resume)
	check(t, errors.Join(err, <-renamed, ahead.Close()))
	wantErrno(t, <-opened, syscall.ENOENT)
}

func eachStore(t *testing.T, cluster *local.Cluster, do func(local.Node) error) {
	for _, store := range cluster.Nodes(local.Store) {
		check(t, do(store))
	}
}

// testWaitingWrite has a write wait for its lease, on the goroutine that reads requests.
func testWaitingWrite(t *testing.T, cluster *local.Cluster) {
	a := cluster.MountPath(0)
	write(t, a+"/contested", "old")
	write(t, a+"/bystander", "here")
	file, other := open(t, a+"/contested", os.O_WRONLY), open(t, a+"/bystander", os.O_RDONLY)
	for _, meta := range cluster.Nodes(local.Meta) {
		check(t, cluster.Pause(meta))
	}
	written, closed := make(chan error, 1), make(chan error, 1)
	go func() {
		_, err := file.WriteString("new")
		written <- err
	}()
	time.AfterFunc(100*time.Millisecond, func() { closed <- other.Close() })
	select {
	case err := <-closed:
		check(t, err)
	case <-time.After(20 * time.Second):
		t.Error("a write that waits held up another file's close")
	}
	for _, meta := range cluster.Nodes(local.Meta) {
		check(t, cluster.Resume(meta))
	}
	check(t, <-written)
}

// The link waits behind a write, while its source is replaced but stays open.
func TestALinkWhoseSourceIsReplacedFindsTheReplacement(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	a, b := cluster.MountPath(0), cluster.MountPath(1)
	write(t, b+"/source", "old")
	write(t, b+"/next", "new")
	replaced := open(t, a+"/source", os.O_RDONLY)
	ahead := startWriter(t, a+"/ahead")
	ahead.do("sync", fine)
	eachStore(t, cluster, cluster.Pause)
	ahead.do("pixels", fine)
	linked := make(chan error, 1)
	go func() { linked <- os.Link(a+"/source", a+"/link") }()
	time.Sleep(300 * time.Millisecond) // A link that starts later finds the replacement anyway.
	err := os.Rename(b+"/next", b+"/source")
	eachStore(t, cluster, cluster.Resume)
	check(t, errors.Join(err, <-linked))
	wantFile(t, b+"/link", "new")

	err = unix.Linkat(unix.AT_FDCWD, from(replaced, ""), unix.AT_FDCWD, a+"/revived", unix.AT_SYMLINK_FOLLOW)
	wantErrno(t, err, syscall.ENOENT)
}
