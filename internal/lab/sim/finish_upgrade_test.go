package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// reportsNextLevel makes a server seem to run the release after this one.
func reportsNextLevel(call simnet.Call) (fate simnet.Fate) {
	switch call.Request.Method {
	case wire.ReportMeta.ID:
		report := kv.Decode[pb.MetaReport](call.Request.Message)
		report.Program.Level++
		fate.Message = kv.Encode(nil, report)
	case wire.Report.ID:
		report := kv.Decode[pb.ReportRequest](call.Request.Message)
		report.Status.Program.Level++
		fate.Message = kv.Encode(nil, report)
	}
	return fate
}

func TestAServerThatHasJustGoneBackHoldsUpTheEndOfAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"store0", "meta3"} {
		directed(t, Options{Metas: 4, Joiners: 1, Shards: 1}, func(ctx context.Context, c *Cluster, _ func(error)) {
			c.Net.SetHook(reportsNextLevel)
			time.Sleep(5 * time.Second)
			operator, target := c.Net.Node("operator"), admin.Target{Metas: Names(c.Metas)}
			if report, err := admin.UpgradeStatus(ctx, operator, target); err != nil || len(report.HeldBackBy) > 0 || report.Target == report.Level {
				t.Fatalf("the upgrade is not ready to be finished: %+v, %v", report, err)
			}
			c.Net.SetHook(func(call simnet.Call) simnet.Fate {
				if call.From == name {
					return simnet.Fate{}
				}
				return reportsNextLevel(call)
			})
			if _, err := admin.FinishUpgrade(ctx, operator, target, false); !strings.Contains(fmt.Sprint(err), "still run a release below") {
				t.Errorf("%s has gone back, and finishing gave: %v", name, err)
			}
		})
	}
}
