package mounts

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// An open with O_CREAT looks a name up with the directory locked, if another walk has just made the kernel forget that name.
// Among many appenders that happens to some, and the new owner that they find cannot be handed over (P5).
func TestAppendersThatAwaitANewOwnerHoldUpNoDirectory(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can give a file away")
	}
	const appenders, artist = 32, 1001
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 3})
	dir, paused := cluster.MountPath(0), local.Node{Kind: local.Mount, Index: 1}
	waiting := startWriter(t, dir+"/log")
	waiting.do("sync", fine)
	holder := startWriter(t, cluster.MountPath(1)+"/log")
	holder.do("#", fine)
	holder.do("sync", fine)
	holder.do("held", fine)
	check(t, cluster.Pause(paused))
	resume := sync.OnceValue(func() error { return cluster.Resume(paused) })
	defer resume()
	fmt.Fprintln(waiting.orders, "truncate")
	awaitCall(t, waiting.process.Pid, unix.SYS_FTRUNCATE)
	check(t, os.Chown(cluster.MountPath(2)+"/log", artist, artist))

	var started []*exec.Cmd
	for range appenders {
		appender := exec.Command("sh", "-c", `echo x >>"$0"`, dir+"/log")
		check(t, appender.Start())
		started = append(started, appender)
	}
	within(t, 15*time.Second, "saving beside them", func() error { // Well before the paused mount is fenced.
		for i := range appenders {
			if err := exec.Command("sh", "-c", `stat "$0/log" && echo frame >"$0/$1"`, dir, fmt.Sprint(i)).Run(); err != nil {
				return err
			}
		}
		return nil
	})
	check(t, resume())
	for _, appender := range started {
		within(t, time.Minute, "an append", appender.Wait)
	}
}
