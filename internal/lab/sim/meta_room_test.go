package sim

import (
	"testing"
	"time"
)

func TestAMetaWhoseDiskIsNearlyFullIsNotHealthy(t *testing.T) {
	t.Parallel()
	inWarehouse(t, Options{Shards: 1}, func(w *warehouse) {
		disk := w.Metas[1].Disk()
		usage, err := disk.GetDiskUsage("")
		w.must(err)
		disk.SetCapacity(int64(usage.UsedBytes))
		w.wantTrouble("has a disk that is nearly full")
		disk.SetCapacity(DiskCapacity)
		w.await(time.Minute, w.healthy)
	})
}
