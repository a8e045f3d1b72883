package mounts

import (
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// A frame is spoilt and mended over and over, so that the live tree often looks complete just before a snapshot that is not.
const frameRace = `
oiiotool --pattern noise 320x180 4 -d half -o "$T/frame.exr"
mkdir "$A/race"
cd "$A/race"
realmfs snapshot range . 1
cp "$T/frame.exr" .good
head -c 999 .good >.bad
touch "$T/racing"
while [[ -e $T/racing ]]; do
  ln -f .bad 1.exr
  ln -f .good 1.exr
done &
trap 'rm "$T/racing"; wait' EXIT
for n in $(seq 10); do
  realmfs snapshot create "$B/race" "$n" --when-complete --mixed
  cmp "$T/frame.exr" "$B/race/.snap/$n/1.exr"
done
`

// Each snapshot waits for a lucky look, so ten take a random time: 50 to 80 s as a rule. The limit is only for a hang.
func TestTenCheckedSnapshotsBesideAFrameThatIsSpoiltAndMended(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "oiiotool")
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	shellWithin(t, 14*time.Minute, dirs{cluster.MountPath(0), cluster.MountPath(1)}, strings.Join(cluster.MetaAddresses(), ","), frameRace)
}
