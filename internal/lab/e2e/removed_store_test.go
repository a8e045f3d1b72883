package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestUpPassesOverARemovedStore(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 4, Mounts: 1})
	shot := saveShot(t, cluster.MountPath(0), "shot")
	succeeds(t, "stores", "remove", cluster.Address(store0), "--dir", cluster.Dir)
	awaitRemoval := func() {
		labtest.Eventually(t, patience, func() error {
			if trouble := cluster.Trouble(store0); !strings.Contains(trouble, "has been removed") {
				return errors.New("the store is not known as removed: " + trouble)
			}
			return nil
		})
	}
	awaitRemoval()

	check(t, errors.Join(cluster.Kill(mount0), cluster.Up(t.Context())))
	shot.verify(t, cluster.MountPath(0))
	awaitRemoval()
	check(t, errors.Join(cluster.Down(), cluster.Up(t.Context())))
	shot.verify(t, cluster.MountPath(0))
	awaitRemoval()

	check(t, errors.Join(os.RemoveAll(cluster.DataDir(store0)), cluster.Up(t.Context())))
	labtest.Eventually(t, patience, func() error {
		if len(status(t, "--dir", cluster.Dir).Stores) != 4 {
			return errors.New("the emptied store has not joined")
		}
		return nil
	})
}

func TestUpRestartsAMountThoughAStoreFails(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 4, Mounts: 1})
	shot := saveShot(t, cluster.MountPath(0), "shot")
	dir := cluster.DataDir(store0)
	check(t, errors.Join(cluster.Kill(store0), cluster.Kill(mount0), os.RemoveAll(dir), os.MkdirAll(dir+"/LOCK", 0o700)))
	if err := cluster.Up(t.Context()); err == nil || !strings.Contains(err.Error(), "store.0 has exited") {
		t.Errorf("up says %v", err)
	}
	shot.verify(t, cluster.MountPath(0))
}
