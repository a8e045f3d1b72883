package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/lastcluster"
)

func TestUpFoundsAClusterOnlyIfEveryDiskIsEmpty(t *testing.T) {
	t.Parallel()
	dir, aside := newDir(t), labtest.Dir(t)
	cluster := up(t, dir, "--stores", "3", "--mounts", "1")
	saved, first := saveShot(t, cluster.MountPath(0), "shot"), status(t, "--dir", dir).Cluster
	succeeds(t, "down", "--dir", dir)

	for _, meta := range cluster.Nodes(local.Meta) {
		check(t, os.Rename(cluster.DataDir(meta), filepath.Join(aside, meta.String())))
	}
	for range 2 { // The first try leaves files in the metas' directories.
		fails(t, "all the meta nodes of this crew are empty", "up", "--detach", "--dir", dir)
	}
	for _, meta := range cluster.Nodes(local.Meta) {
		check(t, os.RemoveAll(cluster.DataDir(meta)))
		check(t, os.Rename(filepath.Join(aside, meta.String()), cluster.DataDir(meta)))
	}
	saved.verify(t, up(t, dir).MountPath(0))
	succeeds(t, "down", "--dir", dir)

	check(t, os.RemoveAll(filepath.Join(dir, "data")))
	saveShot(t, up(t, dir).MountPath(0), "shot")
	fails(t, "and the caller to "+first, "mount", labtest.Dir(t), "--metas", strings.Join(cluster.MetaAddresses(), ","), "--cluster", first)
}

func TestAMountPointTakesNoOtherClusterAtTheSameAddressesUntilItIsTold(t *testing.T) {
	t.Parallel()
	dir, point := newDir(t), labtest.Dir(t)
	record, err := lastcluster.Path(point)
	check(t, err)
	t.Cleanup(func() { check(t, os.Remove(record)) })
	command := func(cluster *local.Cluster, flags ...string) []string {
		return append([]string{"mount", point, "--metas", strings.Join(cluster.MetaAddresses(), ",")}, flags...)
	}
	mounts := func(name string, cluster *local.Cluster, flags ...string) {
		t.Run(name, func(t *testing.T) { // Its end unmounts.
			background(t, command(cluster, flags...)...)
			awaitText(t, "/proc/self/mounts", point)
			saveShot(t, point, name).verify(t, cluster.MountPath(0))
		})
	}
	cluster := up(t, dir, "--stores", "3", "--mounts", "1")
	first := status(t, "--dir", dir).Cluster
	mounts("first", cluster)
	mounts("again", cluster)

	succeeds(t, "down", "--dir", dir)
	check(t, os.RemoveAll(filepath.Join(dir, "data")))
	cluster = up(t, dir)
	second := status(t, "--dir", dir).Cluster
	for _, said := range []string{"last showed cluster " + first, "mount once with --cluster ID", "belongs to cluster " + second} {
		fails(t, said, command(cluster, "--keep-trying")...)
	}
	mounts("told", cluster, "--cluster", second)
	mounts("afterwards", cluster)
	mounts("elsewhere", up(t, newDir(t), "--stores", "3", "--mounts", "1"))
}

func TestUpFoundsAClusterOnceTheStoresHaveLostTheirDataToo(t *testing.T) {
	t.Parallel()
	for name, stopMetas := range map[string]bool{"metas stopped": true, "metas waiting": false} {
		t.Run(name, func(t *testing.T) {
			dir := newDir(t)
			cluster := up(t, dir, "--stores", "3", "--mounts", "1")
			check(t, cluster.Stop(mount0))
			wipe := func(kind local.Kind) {
				for _, node := range cluster.Nodes(kind) {
					check(t, errors.Join(cluster.Kill(node), os.RemoveAll(cluster.DataDir(node))))
				}
			}
			wipe(local.Meta)
			fails(t, "all the meta nodes of this crew are empty", "up", "--detach", "--dir", dir)
			if stopMetas {
				succeeds(t, "down", "--dir", dir)
			}
			wipe(local.Store)
			saveShot(t, up(t, dir).MountPath(0), "shot")
		})
	}
}

func TestUpFailsAtOnceIfTheFirstOfTwoCrewsIsEmpty(t *testing.T) {
	t.Parallel()
	dir := newDir(t)
	cluster := up(t, dir, "--metas", "6", "--seats", "3", "--shards", "1", "--stores", "3", "--mounts", "1")
	check(t, cluster.Stop(mount0))
	for _, meta := range cluster.Nodes(local.Meta)[:3] {
		check(t, errors.Join(cluster.Kill(meta), os.RemoveAll(cluster.DataDir(meta))))
	}
	fails(t, "their directories back", "up", "--detach", "--dir", dir)
	succeeds(t, "down", "--dir", dir)
	fails(t, "their directories back", "up", "--detach", "--dir", dir)
}

func TestUpThatIsKilledLeavesNoNodeWithoutAPidFile(t *testing.T) {
	t.Parallel()
	dir := newDir(t)
	cluster := up(t, dir, "--metas", "1", "--stores", "3", "--mounts", "1")
	check(t, cluster.Stop(store0))
	obstacle := filepath.Join(dir, "run", ".store.0.pid.new") // Opening a pipe waits for its reader.
	check(t, syscall.Mkfifo(obstacle, 0o600))
	starter := exec.CommandContext(t.Context(), labtest.Binary(t), "up", "--detach", "--dir", dir)
	check(t, starter.Start())
	labtest.Eventually(t, patience, func() error {
		paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range paths {
			if args, _ := os.ReadFile(path); strings.Contains(string(args), cluster.DataDir(store0)) {
				return nil
			}
		}
		return errors.New("the store has not been started")
	})
	check(t, starter.Process.Kill())
	_ = starter.Wait() // It was killed.

	awaitText(t, cluster.LogPath(store0), "before it had written this node's pid file")
	check(t, os.Remove(obstacle))
	up(t, dir)
	awaitHealth(t, "--dir", dir)
}
