package e2e

import (
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestAnOperatorSetsTheDelayAndAnnouncesMaintenance(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3})
	says := func(words string, args ...string) bool {
		t.Helper()
		return strings.Contains(succeeds(t, append(args, "--dir", cluster.Dir)...), words)
	}
	if !says("1m0s", "stores", "out-after") || !says("20m0s", "stores", "out-after", "20m") || !says(`"out_after_seconds": 1200`, "status", "--json") {
		t.Error("the delay did not go from one minute to twenty")
	}
	fails(t, "from 20s", "stores", "out-after", "0s", "--dir", cluster.Dir)
	fails(t, "not a duration", "stores", "out-after", "soon", "--dir", cluster.Dir)
	fails(t, "168 hours", "stores", "maintenance", "begin", "store.1", "--for", "1000h", "--dir", cluster.Dir)

	if !says("ends at", "stores", "maintenance", "begin", "store.1") || !says("In maintenance", "status") {
		t.Error("status does not show the maintenance")
	}
	if !says("Ended", "stores", "maintenance", "end", "store.1") || says("maintenance", "status") {
		t.Error("status still shows the maintenance")
	}
}
