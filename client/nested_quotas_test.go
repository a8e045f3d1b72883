//go:build heavy

package client_test

import (
	"fmt"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/wire"
)

// The quotas above the files of one commit would fill more than a message.
func TestNestedQuotasCostAWriterNothingAndStillHold(t *testing.T) {
	const depth, count, huge = 1200, wire.SureStepFiles, 1 << 60
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		dirs := w.descend("d", depth)
		var files []*client.File
		for i := range count {
			f, err := w.a.Open(w.ctx, client.Place{Dir: dirs[depth-1], Name: fmt.Sprint(i)}, client.OpenOptions{Flags: create})
			w.ok(err)
			files = append(files, f)
		}
		var setting errgroup.Group // At once, since the shard counts again after each.
		for _, dir := range dirs[1:] {
			setting.Go(func() error { return w.b.SetQuota(w.ctx, dir, huge, huge) })
		}
		w.ok(setting.Wait())
		w.ok(w.b.SetQuota(w.ctx, dirs[0], mib, 0))
		for _, f := range files {
			w.ok(f.Extend(w.ctx, 1))
		}
		w.ok(files[count-1].Sync(w.ctx))
		w.equal("sessions lost", w.a.Counters().SessionsLost, 0)
		for _, i := range []int{0, count / 2, count - 1} {
			w.fails(files[i].Extend(w.ctx, 2*mib), syscall.EDQUOT)
		}
	})
}
