package copies

import (
	"errors"
	"os"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/snapshot/purge"
)

// Each change comes after the last check that precedes the removal.
func TestAPurgeRemovesOnlyWhatItHasSurveyed(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	for name, c := range map[string]struct{ change, stays string }{
		"a link to a local directory": {`mv shot/z moved; ln -s "$PWD/elsewhere" shot/z`, "elsewhere/keep/frame"},
		"a link within the mount":     {`mv shot/z moved; ln -s ../other shot/z`, "other/keep/frame"},
		"a link in place of the top":  {`mv shot moved; ln -s other shot`, "other/keep/frame"},
		"a directory in its place":    {`mv shot/z moved; mv other shot/z`, "shot/z/keep/frame"},
		"a directory moved in":        {`mv other shot/z/`, "shot/z/other/keep/frame"},
		"a new frame":                 {`echo new >shot/z/keep/new`, "shot/z/keep/new"},
		"a frame rendered again":      {`echo take two >shot/z/keep/frame`, "shot/z/keep/frame"},
		"a new snapshot":              {`mkdir shot/z/.snap/new`, "shot/z/keep/frame"},
		"a hold":                      {labtest.Binary(t) + ` snapshot hold shot/z/keep s`, "shot/z/keep/frame"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			here, there := cluster.MountPath(0)+"/"+name, cluster.MountPath(1)+"/"+name
			check(t, os.Mkdir(here, 0o755), os.Symlink(labtest.Dir(t), here+"/elsewhere"))
			labtest.Shell(t, here, `for d in shot/a shot/z/keep other/keep elsewhere/keep; do mkdir -p $d; echo old >$d/frame; done
				mkdir shot/a/.snap/s shot/z/keep/.snap/s`)
			tree, err := purge.Open(here + "/shot")
			check(t, err)
			defer tree.Close()
			labtest.Shell(t, there, c.change)
			err = tree.Remove()
			if _, lost := os.Stat(there + "/" + c.stays); err == nil || lost != nil || len(tree.Deleted) > 0 {
				t.Errorf("the purge has deleted %v and given: %v", tree.Deleted, errors.Join(err, lost))
			}
		})
	}
}
