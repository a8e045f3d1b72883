//go:build knownbugs

package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// The second crew stops hearing of the timeline's events, at each step of a rollback in turn.
// If the shot can be saved to meanwhile, that crew is then forced to recover, on its latest disks.
func TestARecoveryOnTheLatestDisksKeepsSavesThatFollowedARollback(t *testing.T) {
	known.Bug(t, "check-recovery-on-latest-disks-undoes-saves", func(t *testing.T) {
		for heard := range int32(8) {
			t.Run(fmt.Sprint("heard=", heard), func(t *testing.T) {
				directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
					shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
					must(err)
					painter := c.Connect("painter").FS()
					time.Sleep(time.Second)
					var calls atomic.Int32
					c.Net.SetHook(func(call simnet.Call) simnet.Fate {
						follows := call.Request.Method == wire.Follow.ID && slices.Contains(Names(c.Metas[3:]), call.From)
						return simnet.Fate{DropRequest: follows && calls.Add(1) > heard}
					})
					limited, cancel := context.WithTimeout(ctx, 10*time.Second)
					defer cancel()
					go func() { _ = shot.rollBack(limited, client.RestoreOptions{}) }() // It may never hear.
					time.Sleep(3 * time.Second)
					var saved []string
					for _, name := range []string{"/shot/later", "/shot/take/later"} {
						if painter.WriteFile(limited, name, []byte("later")) == nil {
							saved = append(saved, name)
						}
					}
					t.Log("saved:", saved)
					latest := c.backUp(1)
					for _, server := range latest.crew {
						server.Stop()
					}
					c.Net.SetHook(nil)
					must(latest.restore(ctx))
					_, err = c.awaitRecovery(ctx)
					for _, name := range saved {
						err = errors.Join(err, holds(ctx, c.Connect("viewer"+name).FS(), name, "later"))
					}
					must(err)
				})
			})
		}
	})
}
