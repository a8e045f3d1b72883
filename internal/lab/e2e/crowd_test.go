package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestBenchLaunchesACrowdOfSessionsOrOfMounts(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can be sure of a mount namespace")
	}
	cluster := labtest.Start(t, local.Options{Stores: 3, Mounts: 3, TLS: true})
	const small = "bench --json --duration 100ms --warmup 0 --rounds 1 --rate 5 --reads 0 --snapshots 0 --publishes 0 --size 20KiB " +
		"--shots 1 --frames 2 --assets 0 --libraries 2 --search-path 2 --textures 2 --plates 2 "
	for _, c := range []struct {
		flags  string
		tasks  int
		pinned bool
	}{
		{"--scenario crowd --count 3 --machine exec --machine env", 3, true},
		{"--scenario crowd --count 0", 1, true},
		{"--scenario live-crowd --count 2", 2, false},
	} {
		var result bench.Result
		check(t, json.Unmarshal([]byte(succeeds(t, append(strings.Fields(small+c.flags), "--dir", cluster.Dir)...)), &result))
		if launch := result.Phases[1]; launch.Ops["task"].Count != c.tasks || (launch.Figures["calls_subtree"] > 0) != c.pinned {
			t.Errorf("with %s the launch was %+v", c.flags, launch)
		}
	}
}
