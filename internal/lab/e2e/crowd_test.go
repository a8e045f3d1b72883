package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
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
		if launch := result.Phases[1]; launch.Ops["task"].Count != c.tasks || (launch.Figures["calls_read_blob"] > 0) != c.pinned {
			t.Errorf("with %s the launch was %+v", c.flags, launch)
		}
	}
}

// See journal/fixed/bug-bench-blames-an-unmounted-directory.md.
func TestBenchTellsAMissingFileFromAMissingMount(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Stores: 3, Mounts: 1})
	config, err := bench.Defaults("main")
	check(t, err)
	config.Duration, config.Warmup, config.Size, config.MaxSize, config.KeepFiles = 100*time.Millisecond, time.Millisecond, 20<<10, 0, true
	config.Rate, config.Reads, config.Snapshots, config.Publishes = 0.001, 200, 0, 0
	config.Shots, config.Frames, config.Held, config.Assets = 1, 2, 0, 1
	config.Mix = bench.Mix{1}
	// The status is read between the warm-up and the phase, whose reads are all made, however late.
	readsAfter := func(harm func() error) *bench.Result {
		harm = sync.OnceValue(harm)
		status := func(context.Context) (*admin.Report, error) { return nil, errors.Join(harm(), errors.ErrUnsupported) }
		result, err := bench.Run(t.Context(), bench.Target{Clients: []bench.FS{bench.Mount(cluster.MountPath(0))}, Status: status}, config)
		check(t, errors.Join(err, harm()))
		return result
	}
	result := readsAfter(func() error {
		assets, _ := filepath.Glob(cluster.MountPath(0) + "/bench-*/assets")
		return os.RemoveAll(assets[0])
	})
	if result.Wrong == 0 || result.Failed > 0 {
		t.Errorf("without the files: %d wrong, %d failed: %q", result.Wrong, result.Failed, result.Problems)
	}
	result = readsAfter(func() error { return cluster.Stop(cluster.Nodes(local.Mount)[0]) })
	if result.Wrong > 0 || result.Failed == 0 {
		t.Errorf("without the mount: %d wrong, %d failed: %q", result.Wrong, result.Failed, result.Problems)
	}
}
