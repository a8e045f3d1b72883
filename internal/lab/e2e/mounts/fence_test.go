package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// fenceAll ends every session, and waits until the first mount has heard.
func fenceAll(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	before, err := control.Counters(cluster.MountPath(0))
	check(t, err)
	network, err := transport.Open("")
	check(t, err)
	defer network.Close()
	clients, err := admin.Clients(t.Context(), network, cluster.MetaAddresses())
	check(t, err)
	for _, client := range clients {
		if !client.Stuck { // Such a session has ended, and may leave the list at any moment.
			_, err := admin.Fence(t.Context(), network, cluster.MetaAddresses(), client.Session)
			check(t, err)
		}
	}
	labtest.Eventually(t, 20*time.Second, func() error {
		now, err := control.Counters(cluster.MountPath(0))
		if err == nil && now.SessionsLost == before.SessionsLost {
			err = errors.New("the mount has not heard of the fence")
		}
		return err
	})
}

// loseWrite returns a writer that has lost a write, and has not been told.
func loseWrite(t *testing.T, cluster *local.Cluster, path string) writer {
	w := startWriter(t, path)
	w.do("sync", fine)
	eachStore(t, cluster, cluster.Pause) // So that the write cannot be committed.
	defer eachStore(t, cluster, cluster.Resume)
	w.do("lost", fine)
	fenceAll(t, cluster)
	return w
}

func TestFencedWriters(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	dir := cluster.MountPath(0)

	t.Run("every descriptor that was open for writing fails", func(t *testing.T) {
		half, unwritten, mapped := startWriter(t, dir+"/half"), startWriter(t, dir+"/unwritten"), startWriter(t, dir+"/mapped")
		half.do("half", fine)
		half.do("sync", fine)
		unwritten.do("sync", fine)
		mapped.do("half", fine)
		mapped.do("map", fine)
		mapped.do("sync", fine)
		fenceAll(t, cluster)
		for _, name := range []string{"/half", "/unwritten", "/mapped"} {
			write(t, dir+name, "finished")
		}
		mapped.do("store", eio)
		for _, w := range []writer{half, unwritten, mapped} {
			for _, order := range []string{"late", "truncate", "allocate", "reserve", "sync", "close"} {
				w.do(order, eio)
			}
		}
		check(t, os.Mkdir(dir+"/.snap/after", 0o755))
		for _, name := range []string{"/half", "/unwritten", "/mapped"} {
			wantFile(t, dir+"/.snap/after"+name, "finished")
		}
	})

	t.Run("the close by a child reports no loss", func(t *testing.T) {
		w := loseWrite(t, cluster, dir+"/frame")
		w.do("child", fine)
		wantErrno(t, os.WriteFile(dir+"/done", nil, 0o644), syscall.EIO)
		wantMissing(t, dir+"/done")
		w.do("close and retry", fine)
		wantFile(t, dir+"/frame", "retried")
	})

	t.Run("a close reports the loss of what a thread that has ended did", func(t *testing.T) {
		w := startWriter(t, dir+"/threaded")
		w.do("half", fine)
		w.do("close", fine)
		w.do("reopen in a thread", fine)
		w.do("map", fine)
		fenceAll(t, cluster)
		w.do("store only", fine)
		w.do("unmap", fine)
		w.do("close", eio)
		wantChanges(t, dir)
	})

	t.Run("a close reports the loss of a synchronous write by a thread that has ended", func(t *testing.T) {
		w := startWriter(t, dir+"/synchronous")
		w.do("close", fine)
		w.do("reopen with O_SYNC", fine)
		w.do("write in a thread", fine)
		w.do("map", fine)
		fenceAll(t, cluster)
		w.do("store only", fine)
		w.do("unmap", fine)
		w.do("close", eio)
		wantChanges(t, dir)
	})

	t.Run("a reader's fsync or close confirms no store that was refused", func(t *testing.T) {
		for _, confirm := range []func(*os.File) error{(*os.File).Sync, (*os.File).Close} {
			w := startWriter(t, dir+"/shared")
			w.do("half", fine)
			w.do("map", fine)
			w.do("sync", fine)
			fenceAll(t, cluster)
			w.do("sync", eio)
			reader := open(t, dir+"/shared", os.O_RDONLY)
			w.do("store only", fine)
			wantErrno(t, confirm(reader), syscall.EIO)
			reader.Close()
			w.do("exit", "")
			labtest.Eventually(t, 20*time.Second, func() error { return os.Remove(dir + "/shared") })
		}
	})

	t.Run("a writer that has had an error may exit", func(t *testing.T) {
		w := startWriter(t, dir+"/told")
		w.do("sync", fine)
		eachStore(t, cluster, cluster.Pause)
		w.do("print", fine)
		fenceAll(t, cluster)
		eachStore(t, cluster, cluster.Resume)
		w.do("print", eio)
		w.do("exit", "")
		write(t, dir+"/next", "")
	})
}

// wantReset checks that the mount says what holds it up, and refuses changes until it is reset.
func wantReset(t *testing.T, cluster *local.Cluster, holdUp string) {
	t.Helper()
	network, err := transport.Open("")
	check(t, err)
	defer network.Close()
	var stuck admin.Client
	labtest.Eventually(t, 30*time.Second, func() error {
		clients, err := admin.Clients(t.Context(), network, cluster.MetaAddresses())
		for _, stuck = range clients {
			if len(stuck.HeldUpBy) == 1 && strings.HasPrefix(stuck.HeldUpBy[0], holdUp) {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the clients are %+v", clients))
	})
	wantErrno(t, os.WriteFile(cluster.MountPath(0)+"/done", nil, 0o644), syscall.EIO)
	_, err = admin.Reset(t.Context(), network, cluster.MetaAddresses(), stuck.Session)
	check(t, err)
	wantChanges(t, cluster.MountPath(0))
}

// wantChanges waits until a mount takes changes again.
func wantChanges(t *testing.T, dir string) {
	t.Helper()
	labtest.Eventually(t, 20*time.Second, func() error { return os.WriteFile(dir+"/next", nil, 0o644) })
}

const closedUnheard = " lost writes, and was closed with no program told"

func TestAnErrorThatNoProgramReceivesReportsNoLoss(t *testing.T) {
	t.Parallel()
	testUnheardLosses(t, labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}))
}

func testUnheardLosses(t *testing.T, cluster *local.Cluster) {
	dir := cluster.MountPath(0)
	for name, orders := range map[string][][2]string{
		"exit":     {{"exit", ""}},
		"exec":     {{"exec", fine}},
		"redirect": {{"close a duplicate", eio}, {"redirect", fine}}, // A shell ends `{ ...; } >frame` so.
	} {
		t.Run(name, func(t *testing.T) {
			w := loseWrite(t, cluster, dir+"/"+name)
			for _, order := range orders {
				w.do(order[0], order[1])
			}
			wantReset(t, cluster, "/"+name+closedUnheard)
		})
	}
	t.Run("the write-back at an exit", func(t *testing.T) {
		w := startWriter(t, dir+"/mapped")
		w.do("half", fine)
		w.do("map", fine)
		w.do("sync", fine)
		fenceAll(t, cluster)
		w.do("store only", fine)
		w.do("exit", "")
		wantReset(t, cluster, "/mapped"+closedUnheard)
	})
}

// The kernel writes a page back through the handle that was mapped last, whoever has stored to it.
func TestTheLossOfAStoreIsReportedToEachProcessThatMayHaveMadeIt(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	t.Run("another process's error does not count", func(t *testing.T) { testAnothersError(t, cluster) })
	t.Run("one error is enough for all mappings of a process", func(t *testing.T) { testOneError(t, cluster) })
}

func TestTheLossOfAStoreIsReportedToEachUntracedProcessToo(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, Prepare: untrace})
	testAnothersError(t, cluster)
	testOneError(t, cluster)
}

func mapHalves(writers ...writer) {
	for _, w := range writers {
		w.do("sync", fine) // It has truncated the file.
	}
	for _, w := range writers {
		w.do("half", fine)
		w.do("map", fine)
		w.do("sync", fine)
	}
}

func testAnothersError(t *testing.T, cluster *local.Cluster) {
	dir := cluster.MountPath(0)
	first, last := startWriter(t, dir+"/shared"), startWriter(t, dir+"/shared")
	mapHalves(first, last)
	fenceAll(t, cluster)
	last.do("sync", eio)
	first.do("store only", fine)
	first.do("exit", "")
	wantReset(t, cluster, "/shared"+closedUnheard)
}

func testOneError(t *testing.T, cluster *local.Cluster) {
	dir := cluster.MountPath(0)
	w := startWriter(t, dir+"/twice")
	mapHalves(w)
	w.do("map another descriptor", fine)
	fenceAll(t, cluster)
	w.do("store", eio)
	w.do("exit", "")
	wantChanges(t, dir)
}

// awaitDirty waits until the first mount has accepted so many bytes that it cannot commit.
func awaitDirty(t *testing.T, cluster *local.Cluster, bytes int64) {
	t.Helper()
	labtest.Eventually(t, 30*time.Second, func() error {
		counters, err := control.Counters(cluster.MountPath(0))
		if err == nil && counters.DirtyBytes < bytes {
			err = errors.New("the write has not begun")
		}
		return err
	})
}

// Each script loses a write, waits for the end of its input, and has status 0.
func TestACloseInAScriptReportsNoLoss(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	for _, c := range []struct{ name, shell, script string }{
		{"numbered", "sh", `{ echo lost >&3; cat; } 3>"$0"`},
		{"explicit", "bash", `exec >"$0"; echo lost; read; exec >&-`},
		// On one core, the kernel gives the next process the number by which it knew the writer.
		{"successors", "sh", `taskset -cp $(cut -d' ' -f39 /proc/$$/stat) $$
			{ sh -c 'echo lost'; for i in 1 2 3 4 5; do cat; done; true; } >"$0"`},
	} {
		t.Run(c.name, func(t *testing.T) {
			eachStore(t, cluster, cluster.Pause)
			job := exec.Command(c.shell, "-c", c.script, cluster.MountPath(0)+"/"+c.name)
			input, _ := job.StdinPipe()
			check(t, job.Start())
			awaitDirty(t, cluster, 1)
			fenceAll(t, cluster)
			eachStore(t, cluster, cluster.Resume)
			check(t, errors.Join(input.Close(), job.Wait()))
			wantReset(t, cluster, "/"+c.name+closedUnheard)
		})
	}
}

func TestAShortWriteReportsNoLoss(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	w := startWriter(t, cluster.MountPath(0)+"/cache")
	w.do("sync", fine)
	eachStore(t, cluster, cluster.Pause) // So that the write cannot end.
	fmt.Fprintln(w.orders, "pour")
	awaitDirty(t, cluster, 1<<20)
	fenceAll(t, cluster)
	eachStore(t, cluster, cluster.Resume)
	if w.answers.Scan(); w.answers.Text() != io.ErrShortWrite.Error() {
		t.Fatalf("the write gave %q", w.answers.Text())
	}
	wantErrno(t, os.Mkdir(cluster.MountPath(0)+"/done", 0o755), syscall.EIO)
	w.do("print", eio)
	check(t, os.Mkdir(cluster.MountPath(0)+"/done", 0o755))
}

func TestAFencedLockHolderChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	dir := cluster.MountPath(0)
	holder := startWriter(t, dir+"/lock")
	holder.do("lock", fine)
	fenceAll(t, cluster)
	wantErrno(t, os.WriteFile(dir+"/list", nil, 0o644), syscall.EIO)
	holder.do("exit", "")
	labtest.Eventually(t, 20*time.Second, func() error { return os.WriteFile(dir+"/list", nil, 0o644) })

	daemon := startWriter(t, dir+"/pid")
	daemon.do("lock", fine)
	fenceAll(t, cluster)
	wantReset(t, cluster, "/pid lost a lock")
}

// Some C libraries take EINTR from close for success.
func TestACloseThatTheEndOfTheMountCutsShortGivesNoEINTR(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	w := startWriter(t, cluster.MountPath(0)+"/frame")
	w.do("sync", fine)
	eachStore(t, cluster, cluster.Pause)
	defer eachStore(t, cluster, cluster.Resume)
	w.do("lost", fine)
	fmt.Fprintln(w.orders, "close")
	check(t, cluster.Stop(local.Node{Kind: local.Mount}))
	w.answers.Scan()
	if got := w.answers.Text(); got == fine || strings.HasSuffix(got, syscall.EINTR.Error()) {
		t.Fatalf("close gave %s", got)
	}
}

func TestRollbackUnderAWriter(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	a, b := cluster.MountPath(0), cluster.MountPath(1)
	check(t, errors.Join(os.Mkdir(a+"/shot", 0o755), os.Mkdir(a+"/other", 0o755)))
	inside, outside := startWriter(t, a+"/shot/frame"), startWriter(t, a+"/other/frame")
	inside.do("good", fine)
	inside.do("sync", fine)
	outside.do("sync", fine)
	approved, err := control.CreateSnapshot(b+"/shot", "approved", 0)
	check(t, err)

	eachStore(t, cluster, cluster.Pause) // So that the writes cannot be flushed.
	inside.do("late", fine)
	outside.do("bystander", fine)
	_, err = control.Subject{Dir: b + "/shot"}.Rollback(approved.Sequence, control.RestoreOptions{})
	eachStore(t, cluster, cluster.Resume)
	check(t, err)

	outside.do("close", fine)
	write(t, a+"/other/done", "")
	inside.do("close", syscall.ESTALE.Error())
	wantFile(t, b+"/other/frame", "bystander")
	wantFile(t, b+"/shot/frame", "good")
}

func TestAnErrorToAChildsExitReportsNoLoss(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	dir := cluster.MountPath(0)
	w := loseWrite(t, cluster, dir+"/frame")
	w.do("child", fine)
	wantErrno(t, os.WriteFile(dir+"/done", nil, 0o644), syscall.EIO)
	w.do("close", eio)
	wantChanges(t, dir)
}
