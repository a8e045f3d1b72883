package mounts

import (
	"bytes"
	"errors"
	"image"
	"image/png"
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

func TestAFrameThatIsRemovedWithItsDirectoryAndRenderedAgainMixesATake(t *testing.T) {
	shot := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}).MountPath(0)
	var picture bytes.Buffer
	check(t, png.Encode(&picture, image.NewGray(image.Rect(0, 0, 1, 1))))
	for _, frame := range []string{"/0001", "/0002", "/0001"} {
		check(t, errors.Join(os.RemoveAll(shot+frame), os.Mkdir(shot+frame, 0o755)))
		write(t, shot+frame+"/beauty.png", picture.String())
	}
	wanted, err := frames.ParseSet("1-2")
	check(t, err)
	var report *frames.Report
	labtest.Eventually(t, time.Minute, func() (err error) {
		if report, err = control.Survey(shot, client.Snapshot{}, frames.Options{Range: wanted}); err == nil && report.Verdict == frames.Unfinished {
			return errors.New("word of the last close has not come")
		}
		return err
	})
	if report.Verdict != frames.Mixed {
		t.Errorf("it is %s", report.Verdict)
	}
}
