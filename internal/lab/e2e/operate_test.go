package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// renderer saves frames through one mount, and snapshots them. Through another it
// reads back each frame, and each snapshot once its frame has been overwritten.
type renderer struct {
	from, to string
	saves    atomic.Int64
	longest  time.Duration
}

const framesKept = 64

func frame(number int64) []byte {
	data := make([]byte, 20<<10)
	rand.NewChaCha8([32]byte{byte(number), byte(number >> 8), byte(number >> 16)}).Read(data)
	return data
}

func (r *renderer) expect(path string, number int64) error {
	if data, err := os.ReadFile(r.to + path); err != nil || !bytes.Equal(data, frame(number)) {
		return fmt.Errorf("%s does not hold frame %d: %w", r.to+path, number, err)
	}
	return nil
}

func (r *renderer) step(n int64) error {
	name, began := fmt.Sprint("/", n%framesKept), time.Now()
	if err := os.WriteFile(r.from+name, frame(n), 0o644); err != nil {
		return err
	}
	r.longest = max(r.longest, time.Since(began))
	if err := r.expect(name, n); err != nil || n%framesKept != 0 {
		return err
	}
	if n > 0 {
		if err := r.expect(fmt.Sprint("/.snap/", n-framesKept, name), n-framesKept); err != nil {
			return err
		}
	}
	return os.Mkdir(fmt.Sprint(r.from, "/.snap/", n), 0o755)
}

// render runs a renderer on each of two mounts. Any error fails the test. Progress
// waits for some saves, and finish checks all the frames once more.
func render(t *testing.T, cluster *local.Cluster) (progress, finish func()) {
	ctx, stop := context.WithCancel(t.Context())
	load, ctx := errgroup.WithContext(ctx)
	t.Cleanup(func() { stop(); load.Wait() })
	var all []*renderer
	for k := range 2 {
		r := &renderer{from: fmt.Sprint(cluster.MountPath(k), "/shot", k), to: fmt.Sprint(cluster.MountPath(1-k), "/shot", k)}
		check(t, os.Mkdir(r.from, 0o755))
		all = append(all, r)
		load.Go(func() error {
			for ; ctx.Err() == nil; r.saves.Add(1) {
				if err := r.step(r.saves.Load()); err != nil {
					return err
				}
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
	}
	progress = func() {
		t.Helper()
		goal := all[0].saves.Load() + 10
		labtest.Eventually(t, patience, func() error {
			if ctx.Err() != nil {
				t.Fatal(load.Wait())
			} else if all[0].saves.Load() < goal {
				return fmt.Errorf("save %d does not end", all[0].saves.Load())
			}
			return nil
		})
	}
	return progress, func() {
		t.Helper()
		progress()
		stop()
		check(t, load.Wait())
		for _, r := range all {
			saves := r.saves.Load()
			t.Logf("the longest of %d saves took %v", saves, r.longest)
			for n := max(saves-framesKept, 0); n < saves; n++ {
				check(t, r.expect(fmt.Sprint("/", n%framesKept), n))
			}
		}
		succeeds(t, "status", "--dir", cluster.Dir, "--wait", "50s")
		succeeds(t, "fsck", "--dir", cluster.Dir)
	}
}

func TestARollingRestartFailsNoCall(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Shards: 2, Stores: 3, Mounts: 2})
	progress, finish := render(t, cluster)
	for i, node := range cluster.Nodes(local.Meta, local.Store) {
		progress()
		check(t, cluster.Stop(node))
		if progress(); i == 0 {
			fails(t, "still not healthy", "status", "--dir", cluster.Dir, "--wait", "1ms")
		}
		check(t, cluster.Start(node))
		succeeds(t, "status", "--metas", strings.Join(cluster.MetaAddresses(), ","), "--wait", "50s")
	}
	finish()
}

func TestStoresAreAddedDrainedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Shards: 1, Stores: 4, Mounts: 2})
	progress, finish := render(t, cluster)
	dir, stores := cluster.Dir, cluster.Layout.Stores
	list := func() (list []admin.StoreReport) {
		check(t, json.Unmarshal([]byte(succeeds(t, "stores", "list", "--json", "--dir", dir)), &list))
		return list
	}
	progress()
	fails(t, "no store", "stores", "drain", "99", "--dir", dir)
	fails(t, "would leave 2 working stores", "stores", "remove", stores[0], stores[1], "--dir", dir)

	succeeds(t, "stores", "remove", "--domain", store0.String(), "--dir", dir)
	awaitText(t, cluster.LogPath(store0), "has been removed")
	check(t, cluster.Stop(store0))
	if report := awaitHealth(t, "--dir", dir); len(report.Stores) != 3 {
		t.Fatalf("the stores are %+v", report.Stores)
	}
	fails(t, "empty its data directory", "store", "--data", cluster.DataDir(store0), "--listen", stores[0], "--metas", cluster.MetaAddresses()[0])

	check(t, os.RemoveAll(cluster.DataDir(store0)))
	check(t, cluster.Start(store0))
	labtest.Eventually(t, patience, func() error {
		if now := list(); !slices.ContainsFunc(now, func(s admin.StoreReport) bool { return s.ID == 5 && s.Groups > 0 && s.StoredBytes > 0 }) {
			return fmt.Errorf("no new store has got data: %+v", now)
		}
		return nil
	})
	awaitHealth(t, "--dir", dir)

	check(t, cluster.Kill(local.Node{Kind: local.Store, Index: 1}))
	succeeds(t, "stores", "remove", "store.1", "--dir", dir)
	finish()
}
