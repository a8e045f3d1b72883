package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// All three stores suffer each accident together, so repair cannot make up for a mistake.
func TestIndexesOnAnotherDiskCanBeOldMixedUpOrLost(t *testing.T) {
	t.Parallel()
	ssd, backup := t.TempDir(), t.TempDir()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 1, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node.Kind == local.Store {
			cmd.Args = append(cmd.Args, "--index", ssd)
		}
	}})
	indexes, _ := filepath.Glob(ssd + "/index-*")
	if len(indexes) != 3 {
		t.Fatalf("the indexes are %q", indexes)
	}
	var shots []shot
	for _, accident := range []struct {
		name   string
		happen func()
	}{
		{"backed up", func() { check(t, os.CopyFS(backup, os.DirFS(ssd))) }},
		{"old", func() {
			check(t, os.RemoveAll(ssd))
			check(t, os.CopyFS(ssd, os.DirFS(backup)))
		}},
		{"mixed up", func() {
			for i, to := range []string{ssd + "/first", indexes[0], indexes[1]} {
				check(t, os.Rename(indexes[i], to))
			}
			check(t, os.Rename(ssd+"/first", indexes[2]))
		}},
		{"lost", func() {
			for _, index := range indexes {
				check(t, os.RemoveAll(index))
			}
		}},
	} {
		shots = append(shots, saveShot(t, cluster.MountPath(0), accident.name))
		for _, store := range cluster.Nodes(local.Store) {
			check(t, cluster.Stop(store))
		}
		accident.happen()
		check(t, cluster.Up(t.Context()))
		awaitHealth(t, "--dir", cluster.Dir)
		succeeds(t, "fsck", "--dir", cluster.Dir)
	}
	check(t, cluster.Stop(local.Node{Kind: local.Mount})) // It has the frames in its cache.
	check(t, cluster.Up(t.Context()))
	for _, s := range shots {
		s.verify(t, cluster.MountPath(0))
	}
}
