package e2e

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// The command fails on a wrong answer or a failed operation, so each run is also a test of the file system.
func TestBenchRunsOnMountsAndOnTheLibrary(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	play := func(flags string) string {
		return succeeds(t, append(strings.Fields("bench --duration 700ms --warmup 0 --rate 30 --reads 20 --snapshots 8 --publishes 4 "+
			"--retain 2 --size 20KiB --chunk 8KiB --shots 2 --frames 3 --held 4 --assets 2 "+flags), "--dir", cluster.Dir)...)
	}
	if table := play(""); !regexp.MustCompile(`(?s)\n  snapshot-read .*\np99 save: [0-9.]+ ms\n$`).MatchString(table) {
		t.Errorf("the main job printed:\n%s", table)
	}
	play("--metas " + strings.Join(cluster.MetaAddresses(), ","))

	var tasks bench.Result
	task := strings.Fields("bench --scenario tasks --duration 1ms --rounds 1 --libraries 2 --search-path 2 --textures 2 --plates 2 --json --dir " + cluster.Dir)
	check(t, json.Unmarshal([]byte(succeeds(t, append(task, "--wrapper", `test -d "$JOB/software" && env`)...)), &tasks))
	first := tasks.Phases[0]
	if own := first.Ops["task"].Max; own == 0 || own >= first.Ops[bench.WrappedTask].Max || first.Figures[bench.Calls] == 0 {
		t.Errorf("a wrapped task lacks a time or its calls: %+v", first)
	}
	fails(t, "did not run its arguments", append(task, "--wrapper", "true")...)
	fails(t, "wrong answer", append(task, "--wrapper", `rm "$JOB"/plates/000000.exr && env`)...)

	var result bench.Result
	check(t, json.Unmarshal([]byte(play("--scenario store-killed --json")), &result))
	if c := result.Config; c.Rate != 30 || c.Workers != 256 {
		t.Errorf("flags should override the scenario's defaults, and only those: %+v", c)
	}
	if len(result.Phases) != 4 || result.Phases[0].Servers().CPUSeconds == 0 || result.Phases[2].Status.Healthy {
		t.Errorf("no store was killed, or no process was measured: %+v", result)
	}
	fails(t, "there is no scenario", "bench", "--scenario", "mian")
}
