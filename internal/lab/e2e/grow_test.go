package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/realm"
)

func shardOf(t *testing.T, path string) realm.Shard {
	t.Helper()
	var stat syscall.Stat_t
	check(t, syscall.Stat(path, &stat))
	return realm.Ino(stat.Ino).Shard()
}

// joinMeta starts a spare, and returns its address.
func joinMeta(t *testing.T, known string) string {
	t.Helper()
	ports, err := local.Prepare(local.Options{Dir: labtest.Dir(t), Stores: 3}) // Only to reserve one.
	check(t, err)
	address := ports.Address(meta0)
	background(t, "meta", "--join", "--metas", known, "--listen", address, "--data", t.TempDir(), "--replace-after", "3s")
	labtest.Eventually(t, patience, func() error {
		if !slices.ContainsFunc(status(t, "--metas", known).Metas, func(m admin.MetaReport) bool { return m.Address == address }) {
			return fmt.Errorf("%s has not joined", address)
		}
		return nil
	})
	return address
}

// The mount and the stores know only the founders, and outlive them all.
func TestEveryMetaIsReplacedAndAShardAddedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Shards: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node.Kind == local.Meta {
			cmd.Args = append(cmd.Args, "--replace-after", "3s")
		}
	}})
	founders, mount := cluster.MetaAddresses(), cluster.MountPath(0)
	before := saveShot(t, mount, "before")
	fails(t, "no spare", "metas", "drain", founders[0], "--dir", cluster.Dir)

	var load errgroup.Group
	frames := 0
	loading, stop := context.WithCancel(t.Context())
	defer stop()
	load.Go(func() error {
		for ; loading.Err() == nil; frames++ {
			if err := os.WriteFile(fmt.Sprint(mount, "/before/", frames), fmt.Append(nil, frames), 0o644); err != nil {
				return err
			}
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})

	heir := joinMeta(t, founders[0])
	succeeds(t, "metas", "remove", founders[0], "--metas", heir)
	awaitText(t, cluster.LogPath(meta0), "has been removed")
	joinMeta(t, heir)
	succeeds(t, "metas", "remove", founders[1], "--metas", heir)
	joinMeta(t, heir)
	check(t, cluster.Kill(local.Node{Kind: local.Meta, Index: 2}))
	labtest.Eventually(t, patience, func() error {
		if problems := status(t, "--metas", heir).Problems; len(problems) != 1 || !strings.Contains(problems[0], "metas remove") {
			return fmt.Errorf("the dead node should have lost its seat: %q", problems)
		}
		return nil
	})
	succeeds(t, "metas", "remove", founders[2], "--metas", heir)
	succeeds(t, "shards", "add", "--metas", heir)

	after := []shot{saveShot(t, mount, "one"), saveShot(t, mount, "two")}
	if a, b := shardOf(t, mount+"/one"), shardOf(t, mount+"/two"); a+b != 3 {
		t.Errorf("two new directories went to shards %d and %d", a, b)
	}
	stop()
	check(t, load.Wait())
	for _, s := range append(after, before) {
		s.verify(t, cluster.MountPath(1))
	}
	for frame := range frames {
		if data, err := os.ReadFile(fmt.Sprint(cluster.MountPath(1), "/before/", frame)); string(data) != fmt.Sprint(frame) {
			t.Fatalf("frame %d reads %q: %v", frame, data, err)
		}
	}
	awaitHealth(t, "--metas", heir)
	succeeds(t, "fsck", "--metas", heir)
	for _, node := range cluster.Nodes(local.Mount) {
		check(t, cluster.Stop(node)) // While there are metas to take leave of.
	}
}

func TestAShardThatIsDownDelaysNoSnapshotOfOtherRealms(t *testing.T) {
	t.Parallel()
	// Meta k is the only host of group k.
	cluster := labtest.Start(t, local.Options{Metas: 4, Seats: 1, Shards: 3, Stores: 3, Mounts: 1})
	mount := cluster.MountPath(0)
	for _, dir := range []string{"/near", "/far", "/far/shot"} {
		check(t, os.Mkdir(mount+dir, 0o755))
		check(t, os.WriteFile(mount+dir+"/frame", []byte("old"), 0o644))
	}
	down := shardOf(t, mount+"/far")
	if down == shardOf(t, mount) || down == shardOf(t, mount+"/near") || down == shardOf(t, mount+"/far/shot") {
		t.Fatalf("shard %d should hold only /far", down)
	}
	// A path through /far needs its shard. One that starts below does not.
	shot, err := os.OpenRoot(mount + "/far/shot")
	check(t, err)
	defer shot.Close()
	top, err := os.OpenRoot(mount)
	check(t, err)
	defer top.Close()

	node := local.Node{Kind: local.Meta, Index: int(down)}
	check(t, cluster.Pause(node))
	alarm := time.AfterFunc(20*time.Second, func() { _ = cluster.Resume(node) })
	// Both while the kernel remembers the paths, and afterwards.
	for i, began := 0, time.Now(); time.Since(began) < 2500*time.Millisecond; i++ {
		for root, dir := range map[*os.Root]string{top: "near/", shot: ""} {
			snapshot := fmt.Sprint(dir, ".snap/", i)
			check(t, root.WriteFile(dir+"frame", fmt.Append(nil, i), 0o644))
			check(t, root.Mkdir(snapshot, 0o755))
			if data, err := root.ReadFile(snapshot + "/frame"); string(data) != fmt.Sprint(i) {
				t.Errorf("%s holds %q: %v", snapshot, data, err)
			}
			check(t, root.Remove(snapshot))
		}
		succeeds(t, "snapshot", "create", mount+"/near", fmt.Sprint("flushed-", i), "--flush", "30s")
		time.Sleep(600 * time.Millisecond)
	}
	if !alarm.Stop() {
		t.Error("something waited for the shard that was down")
	}
	check(t, cluster.Resume(node))
}
