package mounts

import (
	"errors"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// The kernel takes an append's offset, and then has the mount clear setuid. That commit waits for the stores, so the append
// stands still just where a thread without a processor would. Meanwhile another mount lengthens the file, and a mapping stores there.
//
// It runs alone, since a program that another test starts would wait to close its copy of a file.
func TestAnAppendThatIsCopiedOverAStoreFailsTheMsync(t *testing.T) {
	needProcfs(t)
	t.Run("traced", func(t *testing.T) { testAppendOverAStore(t, false) })
	t.Run("untraced", func(t *testing.T) { testAppendOverAStore(t, true) })
}

func testAppendOverAStore(t *testing.T, untraced bool) {
	cluster, d := startAsRoot(t, 2)
	if untraced {
		d.a = mountUntraced(t, cluster)
	}
	record := strings.Repeat("a", page)
	log := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_SYNC)
	check(t, errors.Join(log.Sync(), log.Chown(newOwner, newOwner), unix.Fchmod(int(log.Fd()), 0o4644)))
	mapped := open(t, d.a+"/log", os.O_RDWR)
	memory, other := mapShared(t, mapped, page), open(t, d.b+"/log", os.O_WRONLY)
	check(t, errors.Join(other.Truncate(0), other.Sync())) // Its lease is back before anything waits.
	earlier := open(t, d.a+"/earlier", os.O_CREATE|os.O_WRONLY)
	writeAt(t, earlier, 0, "room")
	stores := []local.Node{{Kind: local.Store, Index: 0}, {Kind: local.Store, Index: 1}}
	resume := sync.OnceValue(func() error { return errors.Join(cluster.Resume(stores[0]), cluster.Resume(stores[1])) })
	defer resume()
	check(t, errors.Join(cluster.Pause(stores[0]), cluster.Pause(stores[1])))
	writeAt(t, earlier, 0, "waits")

	appended := make(chan error, 1)
	go func() {
		appended <- asNewOwner(func() error { return appendAgainAfterEINTR(log, []byte(record), unix.RWF_APPEND) })
	}()
	awaitCall(t, os.Getpid(), unix.SYS_PWRITEV2)
	time.Sleep(500 * time.Millisecond) // If it has not taken its offset by then, the test only shows less.
	check(t, errors.Join(other.Truncate(page), other.Sync()))
	labtest.Eventually(t, time.Minute, func() error {
		if info, err := mapped.Stat(); err != nil || info.Size() == page {
			return err
		}
		return errors.New("the file has its old size")
	})
	check(t, <-beginStore(t, memory, 'M'))
	check(t, resume())
	failure := <-appended // It ends with an fsync, which reports lost stores too.
	if failure != nil {
		wantErrno(t, failure, syscall.EIO)
	}

	err := unix.Msync(memory, unix.MS_SYNC)
	got := read(t, d.b+"/log")
	if isSaved := got[0] == 'M'; !isSaved && !errors.Is(err, syscall.EIO) {
		t.Errorf("the store has been lost, and msync gives %v", err)
	}
	if got[1:page] != strings.Repeat("\x00", page-1) || failure == nil && got[page:] != record {
		t.Errorf("the file has %d bytes, and the append's begin at %d", len(got), strings.Index(got, "a"))
	}
}
