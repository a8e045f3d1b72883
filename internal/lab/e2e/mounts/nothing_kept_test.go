package mounts

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// What the kernel answers by itself, a paused mount cannot take back.
func TestTheKernelAsksForEveryLiveNameWhateverTheOptions(t *testing.T) {
	t.Parallel()
	mount := local.Node{Kind: local.Mount, Index: 1}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node == mount {
			cmd.Args = append(cmd.Args, "--read-leases", "--trace")
		}
	}})
	check(t, os.MkdirAll(cluster.MountPath(0)+"/show/shot", 0o755))
	log := open(t, cluster.LogPath(mount), os.O_RDONLY)
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(5 * time.Millisecond) { // Leases come after a second.
		check(t, unix.Stat(cluster.MountPath(1)+"/show/shot", new(unix.Stat_t)))
		requests, err := io.ReadAll(log)
		if check(t, err); strings.Count(string(requests), "LOOKUP") < 2 {
			t.Fatalf("a path of two names took only these requests:\n%s", requests)
		}
	}
}
