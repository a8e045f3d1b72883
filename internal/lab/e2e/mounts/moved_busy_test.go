package mounts

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// The kernel moves a dentry at a lookup only if it gets two locks at once. A queue of changes never leaves them free.
func TestAMoveIsFollowedThroughAQueueOfChanges(t *testing.T) {
	t.Parallel()
	cluster, top := startAsRoot(t, 2)
	changes := map[string]func(here, there string) error{
		"renames": func(here, there string) error {
			return errors.Join(syscall.Rename(here, there), syscall.Rename(there, here))
		},
		"changes in the old parent": func(here, _ string) error {
			return errors.Join(syscall.Mkdir(here+".d", 0o755), syscall.Rmdir(here+".d"))
		},
	}
	for kind, mount := range map[string]string{"traced": top.b, "untraced": mountUntraced(t, cluster)} {
		for name, change := range changes {
			name += " " + kind
			t.Run(name, func(t *testing.T) {
				d := dirs{top.a + "/" + name, mount + "/" + name}
				shot := holdShot(t, d)
				defer keepChanging(t, d, change)()
				check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
				wantFile(t, from(shot, "/../notes"), "sq2")
				check(t, os.Rename(d.a+"/sq2/shot", d.a+"/sq1/shot"))
				wantFile(t, from(shot, "/../notes"), "sq1")
				check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
				wantFile(t, from(open(t, from(shot, "/.."), unix.O_PATH), "/notes"), "sq2") // As in "mv frame ..".
				if got := pathOf(t, shot); got != d.b+"/sq2/shot" {
					t.Errorf("the directory is said to be %s", got)
				}
			})
		}
	}
}

// keepChanging has several threads repeat a change on the second mount. Each has a file in sq1, and a free name in sq2.
func keepChanging(t *testing.T, d dirs, change func(here, there string) error) (stop func()) {
	var started, ended sync.WaitGroup
	var stopped atomic.Bool
	for i := range 6 {
		here, there := fmt.Sprint(d.b, "/sq1/", i), fmt.Sprint(d.b, "/sq2/", i)
		started.Add(1)
		ended.Go(func() {
			err := errors.Join(syscall.Mknod(here, syscall.S_IFREG|0o644, 0), change(here, there))
			for started.Done(); err == nil && !stopped.Load(); {
				err = change(here, there)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	started.Wait()
	return func() {
		stopped.Store(true)
		ended.Wait()
	}
}

func TestNothingIsChangedByWayOfADirectoryThatWasMovedAndRemoved(t *testing.T) {
	t.Parallel()
	needProcfs(t)
	_, d := startAsRoot(t, 2)
	shot := holdShot(t, d)
	check(t, errors.Join(os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"), os.RemoveAll(d.a+"/sq2/shot")))
	notes := from(shot, "/../notes")
	wantErrno(t, os.WriteFile(notes, nil, 0o644), syscall.ENOENT)
	wantErrno(t, syscall.Truncate(notes, 0), syscall.ENOENT)
	wantErrno(t, syscall.Rename(notes, notes+".old"), syscall.ENOENT)
	wantErrno(t, syscall.Unlink(notes), syscall.ENOENT)
	check(t, syscall.Fstat(int(shot.Fd()), new(syscall.Stat_t)))
	_, err := os.Open(from(shot, "/.."))
	wantErrno(t, err, syscall.ESTALE)
	wantFile(t, d.a+"/sq1/notes", "sq1")
}

// The kernel asks nothing for getcwd, so before that stat it gives the old path.
func testPathAfterAStat(t *testing.T, d dirs) {
	shot := holdShot(t, d)
	check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
	check(t, syscall.Stat(from(shot, "/."), new(syscall.Stat_t)))
	labtest.Eventually(t, time.Minute, func() error { // On a slow machine the stat does not wait for the move.
		if got := pathOf(t, shot); got != d.b+"/sq2/shot" {
			return errors.Join(fmt.Errorf("the directory is said to be %s", got), syscall.Stat(from(shot, "/."), new(syscall.Stat_t)))
		}
		return nil
	})
}
