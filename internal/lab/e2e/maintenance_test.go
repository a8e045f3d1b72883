package e2e

import (
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestMaintenanceCommands(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3})
	dir := "--dir=" + cluster.Dir
	fails(t, "from 1s to 24h", "stores", "maintenance", "begin", "store.0", "--for", "25h", dir)
	fails(t, "no store is in the domain", "stores", "maintenance", "begin", "--domain", "rack9", dir)
	fails(t, "unknown command", "stores", "maintenance", "start", "store.0", dir)
	fails(t, "needs a meta, a store or a failure domain", "status", "--safe-to-stop", "", dir)
	fails(t, "0 of its 1 metas", "status", "--safe-to-stop", "meta.0", dir)

	succeeds(t, "status", "--safe-to-stop", "store.0", "--wait", patience.String(), dir)
	succeeds(t, "stores", "maintenance", "begin", "--domain", "store.0", dir)
	check(t, cluster.Kill(store0))
	if said := succeeds(t, "status", dir); !strings.Contains(said, "store.0 is away for maintenance") || !strings.Contains(said, "In maintenance until") {
		t.Errorf("status says:\n%s", said)
	}
	fails(t, "store.0 is not answering", "status", "--safe-to-stop", "store.1", dir)

	check(t, cluster.Up(t.Context()))
	succeeds(t, "stores", "maintenance", "end", "store.0", dir)
	if report := status(t, dir); !report.Stores[0].MaintenanceUntil.IsZero() || report.OutAfterSeconds != 60 {
		t.Errorf("afterwards status says %+v", report)
	}
}
