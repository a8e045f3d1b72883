//go:build heavy

package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/admin"
)

// One store's scrub takes three minutes: slow reads stand in for a large disk. Every tenth of its copies rots.
// It then runs for 24 minutes, in the control at a stretch, and otherwise with a restart every two.
func TestScrubReachesEverythingDespiteRestarts(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal("the set-up failed: ", err)
				}
			}
			c := Start(t, Options{Shards: 1, Stores: 3})
			fs := c.Connect("render").FS()
			for i := range 180 {
				must(fs.WriteFile(ctx, fmt.Sprint("/frame", i), fmt.Appendf(nil, "the pixels of frame %d", i*1001)))
			}
			must(Await(ctx, c.Tidy))
			server := c.Stores[0]
			for range 2 { // So that the index has them all, and none is in the log's tail.
				server.Stop()
				server.Start()
				time.Sleep(2 * time.Second)
			}
			server.Stop()
			rotten := 0
			names, err := server.Disk().List("/data/segments")
			must(err)
			for _, name := range names {
				file, err := server.Disk().OpenReadWrite("/data/segments/"+name, vfs.WriteCategoryUnspecified)
				must(err)
				data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
				must(err)
				for i := 10; i < 180; i += 10 {
					if at := bytes.Index(data, fmt.Appendf(nil, "the pixels of frame %d", i*1001)); at >= 0 {
						_, err = file.WriteAt([]byte("T"), int64(at))
						must(err)
						rotten++
					}
				}
				must(cmp.Or(file.Sync(), file.Close()))
			}
			if rotten == 0 {
				t.Fatal("found no copy to spoil")
			}

			var disk *wornDisk
			for round := range 12 {
				if restarts || round == 0 {
					disk = &wornDisk{}
					wear(server, disk)
					time.Sleep(2 * time.Second)
					disk.slow.Store(int64(time.Second))
				}
				time.Sleep(2 * time.Minute)
			}
			status, err := c.status(ctx)
			must(err)
			disk.slow.Store(0)
			report, err := admin.Fsck(ctx, c.Net.Node("operator"), Names(c.Metas), admin.FsckOptions{Patience: 2 * time.Second})
			must(err)
			t.Logf("restarts: %v; of %d rotten copies the scrub left %d; status said healthy: %v", restarts, rotten, report.Damaged, status.Healthy)
			if report.Damaged > 0 && !restarts {
				t.Fatal("the control fails")
			} else if report.Damaged > 0 {
				t.Error("in the time of eight passes, the scrub never reached some copies")
			}
		})
	}
}
