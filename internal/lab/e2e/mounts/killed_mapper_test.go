package mounts

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

const largeMapper = `
import mmap, os, sys
memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
memory[::4096] = b"x" * (len(memory) // 4096)
print(flush=True)
input()
`

// startLargeMapper returns once the program has stored to every page of a new file.
func startLargeMapper(t *testing.T, path string, size int64) *exec.Cmd {
	labtest.NeedTool(t, "python3")
	write(t, path, "")
	check(t, os.Truncate(path, size))
	mapper := exec.Command("python3", "-c", largeMapper, path)
	_, err := mapper.StdinPipe()
	answers, answersErr := mapper.StdoutPipe()
	check(t, errors.Join(err, answersErr, mapper.Start()))
	_, err = answers.Read(make([]byte, 1))
	check(t, err)
	return mapper
}

func TestAKilledMapperEndsDuringAnOutageAndLosesNothing(t *testing.T) {
	for name, kind := range map[string]local.Kind{"stores": local.Store, "metas": local.Meta} {
		t.Run(name, func(t *testing.T) {
			cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
			check(t, unix.Statfs(cluster.MountPath(0), new(unix.Statfs_t))) // A mount that does not know the free space still waits.
			testKilledMapper(t, cluster, kind, 96<<20, 20*time.Second)
		})
	}
}

func testKilledMapper(t *testing.T, cluster *local.Cluster, paused local.Kind, size int, limit time.Duration) {
	mapper := startLargeMapper(t, cluster.MountPath(0)+"/cache", int64(size))
	for _, server := range cluster.Nodes(paused) {
		check(t, cluster.Pause(server))
		defer cluster.Resume(server)
	}
	check(t, mapper.Process.Kill())
	began := time.Now()
	within(t, limit, "the exit", func() error { _ = mapper.Wait(); return nil })
	t.Log("the exit took", time.Since(began))
	for _, server := range cluster.Nodes(paused) {
		check(t, cluster.Resume(server))
	}
	check(t, os.Mkdir(cluster.MountPath(0)+"/done", 0o755))
	if saved := strings.Count(read(t, cluster.MountPath(1)+"/cache"), "x"); saved != size/4096 {
		t.Errorf("%d of %d stores were saved", saved, size/4096)
	}
}

func TestAnUntracedStatWaitsForNoRoom(t *testing.T) {
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, StoreCapacity: 16 << 20})
	path := mountUntraced(t, cluster) + "/cache"
	mapper := startLargeMapper(t, path, 20<<20)
	defer func() {
		fenceAll(t, cluster) // Nothing else ends its write-backs.
		check(t, mapper.Process.Kill())
		_ = mapper.Wait() // It was killed.
	}()
	within(t, time.Minute, "a stat", func() error { _, err := os.Stat(path); return err })
}
