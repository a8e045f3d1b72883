//go:build heavy

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const oldLevel, nextLevel = level.Highest, level.Highest + 1

var needsNextLevel = fmt.Sprintf("level %d or higher", nextLevel)

// twoReleases is a cluster of this release, whose nodes can be given a made-up next one. The commands stay this release's.
type twoReleases struct {
	*local.Cluster
	t        *testing.T
	upgraded sync.Map // The nodes that start with the next release.
}

func startTwoReleases(t *testing.T) *twoReleases {
	c, next := &twoReleases{t: t}, labtest.NextBinary(t)
	c.Cluster = labtest.Start(t, local.Options{Stores: 3, Shards: 2, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if _, upgraded := c.upgraded.Load(node); upgraded {
			cmd.Path = next
		}
	}})
	return c
}

func (c *twoReleases) restart(node local.Node) {
	check(c.t, errors.Join(c.Stop(node), c.Start(node)))
	if node.Kind == local.Mount {
		check(c.t, c.AwaitMount(c.t.Context(), node.Index))
	}
	awaitHealth(c.t, "--dir", c.Dir)
}

func (c *twoReleases) upgrade(nodes ...local.Node) {
	for _, node := range nodes {
		c.upgraded.Store(node, true)
		c.restart(node)
	}
}

func (c *twoReleases) runNext(args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, labtest.NextBinary(c.t), append(args, "--dir", c.Dir)...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("the next release's %q: %w: %s", args, err, output)
	}
	return output, err
}

// await waits until the timeline and every shard have a level, and just these servers hold back the next.
func (c *twoReleases) await(at, floor level.Level, heldBackBy ...string) {
	c.t.Helper()
	labtest.Eventually(c.t, patience, func() error {
		var r admin.UpgradeReport
		output, err := c.runNext("upgrade", "status", "--json")
		if err != nil || json.Unmarshal(output, &r) != nil || r.Level != at || r.MountFloor != floor || !slices.Equal(r.HeldBackBy, heldBackBy) {
			return fmt.Errorf("the upgrade's status is %s", output)
		}
		return c.shardsHave(at)
	})
}

func (c *twoReleases) shardsHave(want level.Level) error {
	network, err := c.Network()
	check(c.t, err)
	defer network.Close()
	for shard := realm.Shard(1); int(shard) <= c.Layout.Shards; shard++ {
		if !slices.ContainsFunc(c.MetaAddresses(), func(address string) bool {
			standing, _ := wire.Standing.Call(c.t.Context(), wire.NewNode(network), address, &pb.StandingRequest{Header: &pb.Header{Shard: uint32(shard)}})
			return standing.GetLevel() == int32(want)
		}) {
			return fmt.Errorf("shard %d does not have level %d", shard, want)
		}
	}
	return nil
}

// finish tries again if it is refused, since a busy machine can make a server look silent.
func (c *twoReleases) finish(flags ...string) {
	labtest.Eventually(c.t, patience, func() error {
		_, err := c.runNext(append([]string{"upgrade", "finish"}, flags...)...)
		return err
	})
}

// says waits until a command of this release prints something, and exits with that code.
func (c *twoReleases) says(text string, code int, args ...string) {
	c.t.Helper()
	labtest.Eventually(c.t, patience, func() error {
		if stdout, stderr, got := run(c.t, append(args, "--dir", c.Dir)...); got != code || !strings.Contains(stdout+stderr, text) {
			return fmt.Errorf("%q should say %q, but exits with %d:\n%s%s", args, text, got, stdout, stderr)
		}
		return nil
	})
}

// cannotGoBack starts a node with this release, which must stop and say why. The node is then left stopped.
func (c *twoReleases) cannotGoBack(node local.Node) {
	c.t.Helper()
	c.upgraded.Delete(node)
	check(c.t, errors.Join(c.Stop(node), os.Truncate(c.LogPath(node), 0), c.Start(node)))
	labtest.Eventually(c.t, patience, func() error {
		if pid, _ := c.Process(node); pid != 0 || !strings.Contains(c.LogTail(node, 5), needsNextLevel) {
			return fmt.Errorf("the old release of %s has not refused (process %d):\n%s", node, pid, c.LogTail(node, 5))
		}
		return nil
	})
	c.upgraded.Store(node, true)
}

func TestTwoReleasesRunSideBySideUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	c := startTwoReleases(t)
	mounts, oldMount := c.MountPaths(), c.Nodes(local.Mount)[1]
	before := saveShot(t, mounts[0], "before")
	c.says("nothing to finish", 0, "upgrade", "finish")

	c.upgrade(slices.Concat(c.Nodes(local.Store, local.Meta), []local.Node{mount0})...)
	c.await(oldLevel, oldLevel)
	during := saveShot(t, mounts[0], "during")
	for _, node := range []local.Node{meta0, store0} {
		c.upgraded.Delete(node)
		c.restart(node)
		c.await(oldLevel, oldLevel, node.String())
		c.says(fmt.Sprintf("below level %d: %s", nextLevel, node), 0, "status")
		c.says(node.String(), 1, "upgrade", "finish")
		during.verify(t, mounts...)
		c.upgrade(node)
		check(t, c.Kill(node)) // It may be about to go back.
		c.await(oldLevel, oldLevel, node.String())
		c.restart(node)
	}
	c.says(mounts[1], 1, "upgrade", "finish", "--mounts")
	c.await(oldLevel, oldLevel)

	c.finish()
	c.await(nextLevel, oldLevel)
	c.says("these mounts still run", 0, "status")
	c.says(needsNextLevel, 1, "fsck")
	for _, node := range []local.Node{meta0, store0} {
		c.cannotGoBack(node)
		check(t, os.RemoveAll(c.DataDir(node))) // Now only the others can tell it.
		c.cannotGoBack(node)
		c.restart(node)
	}
	c.restart(oldMount)
	after := saveShot(t, mounts[1], "after")

	check(t, c.Pause(oldMount))
	var clients []admin.Client
	output, err := c.runNext("clients", "list", "--json")
	check(t, errors.Join(err, json.Unmarshal(output, &clients)))
	for _, client := range slices.DeleteFunc(clients, func(client admin.Client) bool { return client.Level == int32(nextLevel) }) {
		_, _ = c.runNext("clients", "fence", fmt.Sprint(client.Session)) // Otherwise its silence does that.
	}
	c.finish("--mounts")
	c.await(nextLevel, nextLevel)
	check(t, c.Resume(oldMount))
	awaitText(t, c.LogPath(oldMount), needsNextLevel)
	if os.WriteFile(mounts[1]+"/late", nil, 0o644) == nil {
		t.Error("a mount below the floor has made a file")
	}
	c.cannotGoBack(oldMount)
	c.restart(oldMount)
	for _, shot := range []shot{before, during, after} {
		shot.verify(t, mounts...)
	}
	awaitHealth(t, "--dir", c.Dir)
	_, err = c.runNext("fsck")
	check(t, err)
}

// The metas go back to before the upgrade, and only the stores remember it.
func TestTheLevelsOutlastALossOfMetadata(t *testing.T) {
	t.Parallel()
	c, vault := startTwoReleases(t), t.TempDir()
	metas, shot := c.Nodes(local.Meta), saveShot(t, c.MountPath(0), "shot")
	createBackup(t, c.Cluster, vault)
	awaitHealth(t, "--dir", c.Dir)
	copies := copyDisks(t, c.Cluster, metas[:2])
	c.upgrade(c.Nodes(local.Store, local.Meta, local.Mount)...)
	c.finish("--mounts")
	if late := slices.DeleteFunc(slices.Clone(c.Nodes(local.Store)), func(node local.Node) bool {
		note, _ := store.ReadNote(vfs.Default, c.DataDir(node))
		return note.GetLevels().GetMounts() == int32(nextLevel)
	}); len(late) > 1 {
		t.Errorf("the command has returned before %v have noted the levels", late)
	}
	for _, node := range c.Nodes(local.Store) {
		labtest.Eventually(t, patience, func() error {
			if note, err := store.ReadNote(vfs.Default, c.DataDir(node)); err != nil || note.Levels.GetMounts() != int32(nextLevel) {
				return errors.Join(err, fmt.Errorf("%s has noted %v", node, note))
			}
			return nil
		})
	}

	forceBack(t, c.Cluster, metas, copies)
	c.await(nextLevel, nextLevel)
	shot.verify(t, c.MountPaths()...)

	destroyMetas(t, c.Cluster)
	restore := []string{"backup", "restore", "--from", vault, "--yes"}
	c.says(needsNextLevel, 1, restore...)
	_, err := c.runNext(restore...)
	check(t, err)
	c.cannotGoBack(meta0)
	for _, node := range metas {
		check(t, c.Start(node))
	}
	c.await(nextLevel, nextLevel)
	shot.verify(t, c.MountPaths()...)
}
