//go:build knownbugs

package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestAnInterruptedRollbackHasNotHappened(t *testing.T) {
	t.Parallel()
	known.Bug(t, "rollback-with-an-unknown-outcome", func(t *testing.T) {
		supervise(t, func(s supervised) {
			s.write("x/f", "old")
			first, x := s.snapshot("x", "first"), s.dir("x")
			s.write("x/f", "new")
			s.Net.SetHook(func(call simnet.Call) simnet.Fate {
				return simnet.Fate{DropReply: call.Request.Method == wire.Restore.ID}
			})
			interrupted, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			if _, err := s.boss.Rollback(interrupted, x, first, client.RestoreOptions{}); err != nil {
				s.wantFile("x/f", "new")
			}
		})
	})
}
