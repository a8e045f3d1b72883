package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// depot is a simulated cluster with what an operator and a reader do to it.
type depot struct {
	*Cluster
	t   *testing.T
	ctx context.Context
}

func inDepot(t *testing.T, options Options, play func(*depot)) {
	synctest.Test(t, func(t *testing.T) { play(&depot{Start(t, options), t, t.Context()}) })
}

func (d *depot) setUp(err error) {
	if d.t.Helper(); err != nil {
		d.t.Fatal("setting up: ", err)
	}
}

func (d *depot) status() *admin.Report {
	report, err := admin.Status(d.ctx, d.Net.Node("operator"), admin.Target{Metas: Names(d.Metas)})
	d.setUp(err)
	return report
}

func (d *depot) awaitHealth(limit time.Duration) error {
	ctx, cancel := context.WithTimeout(d.ctx, limit)
	defer cancel()
	return Await(ctx, func(context.Context) error {
		if report := d.status(); !report.Healthy {
			return fmt.Errorf("not healthy: %q", report.Problems)
		}
		return nil
	})
}

func (d *depot) fsck() *admin.FsckReport {
	report, err := admin.Fsck(d.ctx, d.Net.Node("operator"), Names(d.Metas), admin.FsckOptions{Patience: 2 * time.Second})
	d.setUp(err)
	return report
}

func randomBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// read uses a new client, so that nothing is cached.
func (d *depot) read(path string, want []byte, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(d.ctx, limit)
	defer cancel()
	got, err := d.Connect(fmt.Sprint("reader", time.Now().UnixNano())).FS().ReadFile(ctx, path)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("the read of %s still waits after %v", path, limit)
	} else if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("%s has wrong bytes", path)
	}
	return err
}

func (d *depot) clusterMap() *placement.Map {
	status, err := wire.TimelineStatus.Ask(d.ctx, d.Router, realm.Timeline, &pb.Empty{})
	d.setUp(err)
	return new(placement.Map).With(status.Map)
}
