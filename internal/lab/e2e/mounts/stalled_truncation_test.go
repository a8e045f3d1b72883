package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// The kernel takes no new permissions for a file while it truncates or allocates that.
func TestAReaderGetsNewPermissionsBesideAStalledTruncation(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	t.Run("truncate", func(t *testing.T) { testStalledResize(t, "truncate", unix.SYS_FTRUNCATE, false) })
	t.Run("allocate, untraced", func(t *testing.T) { testStalledResize(t, "allocate", unix.SYS_FALLOCATE, true) })
}

func testStalledResize(t *testing.T, order string, call int, untraced bool) {
	t.Parallel()
	const artist = 1001
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 3})
	log, elsewhere, paused := cluster.MountPath(0)+"/log", cluster.MountPath(2)+"/log", local.Node{Kind: local.Mount, Index: 1}
	if untraced {
		log = mountUntraced(t, cluster) + "/log"
	}
	waiting := startWriter(t, log)
	waiting.do("sync", fine)
	check(t, os.Chmod(log, 0o644))
	held := open(t, log, unix.O_PATH)
	holder := startWriter(t, cluster.MountPath(1)+"/log")
	holder.do("#", fine)
	holder.do("sync", fine)
	holder.do("held", fine)
	check(t, cluster.Pause(paused))
	resume := sync.OnceValue(func() error { return cluster.Resume(paused) })
	defer resume()
	fmt.Fprintln(waiting.orders, order)
	awaitCall(t, waiting.process.Pid, call)

	asArtist := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(program, append(args, log)...)
		cmd.Env = []string{"LC_ALL=C"}
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: artist, Gid: artist}}
		return cmd
	}
	wantOutput := func(want, program string, args ...string) {
		t.Helper()
		within(t, 15*time.Second, program, func() error { // Well before the paused mount is fenced.
			if got, _ := asArtist(program, args...).CombinedOutput(); !strings.Contains(string(got), want) {
				return fmt.Errorf("%s gives %q, want %q", program, got, want)
			}
			return nil
		})
	}
	wantOutput("#", "cat")
	check(t, os.Chmod(elsewhere, 0o640))
	wantOutput("-rw-r-----", "stat", "-c%A")
	wantOutput("Permission denied", "cat")
	appender := exec.Command("sh", "-c", `echo x >>"$0"`, log)
	check(t, appender.Start())
	check(t, os.Chown(elsewhere, -1, artist))
	reader := asArtist("cat")
	var output strings.Builder
	reader.Stdout, reader.Stderr = &output, &output
	check(t, reader.Start())
	time.Sleep(time.Second) // If the reader does not wait by then, the test only shows less.
	within(t, 15*time.Second, "a save and a snapshot", func() error {
		return errors.Join(os.WriteFile(log+".other", nil, 0o644), os.Mkdir(filepath.Dir(log)+"/.snap/during", 0o755))
	})
	if !untraced { // That mount cannot tell an fstat from a call that is judged.
		within(t, 15*time.Second, "fstat", func() error { return unix.Fstat(int(held.Fd()), new(unix.Stat_t)) })
	}
	check(t, resume())
	within(t, time.Minute, "an append", appender.Wait)
	within(t, time.Minute, "the reader", reader.Wait)
	if !strings.HasPrefix(output.String(), "h") { // The paused mount's write has come first.
		t.Errorf("the reader has got %q", &output)
	}
}
