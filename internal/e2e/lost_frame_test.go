package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"image"
	"image/png"
	"os"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
	"github.com/realmfs/realmfs/internal/frames"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// The mount has cached all that the check reads of the frame, and all that it knows of the snapshot.
func TestAGivenUpFrameIsNotSafeToReview(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3, Mounts: 1})
	dir, shot := cluster.Dir, cluster.MountPath(0)+"/shot"
	picture := image.NewGray(image.Rect(0, 0, 2000, 1500))
	rand.Read(picture.Pix)
	var frame bytes.Buffer
	check(t, png.Encode(&frame, picture))
	check(t, os.Mkdir(shot, 0o755))
	check(t, os.WriteFile(shot+"/beauty.1001.png", frame.Bytes(), 0o644))
	judged := func(snapshot client.Snapshot, want frames.Verdict) error {
		report, err := control.Survey(shot, snapshot, frames.Options{Range: &frames.Range{1001, 1001}})
		if err == nil && report.Verdict != want {
			return fmt.Errorf("want the verdict %s, but got %+v", want, report)
		}
		return err
	}
	// Nobody waits for word of the last close.
	labtest.Eventually(t, patience, func() error { return judged(client.Snapshot{}, frames.Safe) })
	snapshot, err := control.CreateSnapshot(shot, "review", 0)
	check(t, err)
	check(t, judged(snapshot, frames.Safe))

	stores := cluster.Nodes(local.Store)
	for _, store := range stores {
		check(t, cluster.Kill(store))
		check(t, os.RemoveAll(cluster.DataDir(store)))
	}
	for _, store := range stores {
		check(t, cluster.Start(store))
	}
	labtest.Eventually(t, patience, func() error {
		if status := succeeds(t, "status", "--dir", dir); !strings.Contains(status, "--give-up") || strings.Contains(status, "not answer") {
			return fmt.Errorf("status says: %s", status)
		}
		return nil
	})
	succeeds(t, "fsck", "--dir", dir, "--patience", "1s", "--give-up", "--yes")
	check(t, judged(snapshot, frames.Unfinished))
	check(t, judged(client.Snapshot{}, frames.Unfinished))
}
