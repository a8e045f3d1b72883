package e2e

import (
	"errors"
	"os"
	"regexp"
	"testing"

	"github.com/realmfs/realmfs/internal/local"
)

// The last release made two crews of three without being told, so its directories remember no --seats.
func TestUpNamesAnEmptyFirstCrewOfTheFormerDefaultSize(t *testing.T) {
	t.Parallel()
	dir := newDir(t)
	cluster := up(t, dir, "--metas", "6", "--seats", "3", "--shards", "1", "--stores", "3", "--mounts", "1")
	check(t, cluster.Stop(mount0))
	for _, meta := range cluster.Nodes(local.Meta)[:3] {
		check(t, errors.Join(cluster.Kill(meta), os.RemoveAll(cluster.DataDir(meta))))
	}
	fails(t, "their directories back", "up", "--detach", "--dir", dir) // The empty disks now have that size too.
	succeeds(t, "down", "--dir", dir)
	layout, err := os.ReadFile(dir + "/cluster.json")
	check(t, errors.Join(err, os.WriteFile(dir+"/cluster.json", regexp.MustCompile(`"seats": *3`).ReplaceAll(layout, []byte(`"seats": 0`)), 0o644)))
	fails(t, "their directories back", "up", "--detach", "--dir", dir)
}
