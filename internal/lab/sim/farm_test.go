package sim_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// farm is a simulated cluster with what an operator and a reader do to it.
type farm struct {
	*sim.Cluster
	t   *testing.T
	ctx context.Context
}

func inFarm(t *testing.T, options sim.Options, play func(*farm)) {
	synctest.Test(t, func(t *testing.T) { play(&farm{sim.Start(t, options), t, t.Context()}) })
}

func (f *farm) setUp(err error) {
	if f.t.Helper(); err != nil {
		f.t.Fatal("setting up: ", err)
	}
}

func (f *farm) status() *admin.Report {
	report, err := admin.Status(f.ctx, f.Net.Node("operator"), admin.Target{Metas: sim.Names(f.Metas)})
	f.setUp(err)
	return report
}

func (f *farm) awaitHealth(limit time.Duration) error {
	ctx, cancel := context.WithTimeout(f.ctx, limit)
	defer cancel()
	return sim.Await(ctx, func(context.Context) error {
		if report := f.status(); !report.Healthy {
			return fmt.Errorf("not healthy: %q", report.Problems)
		}
		return nil
	})
}

func (f *farm) fsck() *admin.FsckReport {
	report, err := admin.Fsck(f.ctx, f.Net.Node("operator"), sim.Names(f.Metas), admin.FsckOptions{Patience: 2 * time.Second})
	f.setUp(err)
	return report
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// read uses a new client, so that nothing is cached.
func (f *farm) read(path string, want []byte, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(f.ctx, limit)
	defer cancel()
	got, err := f.Connect(fmt.Sprint("reader", time.Now().UnixNano())).FS().ReadFile(ctx, path)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("the read of %s still waits after %v", path, limit)
	} else if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("%s has wrong bytes", path)
	}
	return err
}

func (f *farm) clusterMap() *placement.Map {
	status, err := wire.TimelineStatus.Ask(f.ctx, f.Router, realm.Timeline, &pb.Empty{})
	f.setUp(err)
	return new(placement.Map).With(status.Map)
}
