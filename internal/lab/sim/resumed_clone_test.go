//go:build heavy

package sim

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// The timeline's leader dies while it builds a clone. Meanwhile somebody has taken so many snapshots
// that their list is over the size of a message. In the control there are ten.
func TestResumedCloneIsFinishedOrLeavesNothing(t *testing.T) {
	t.Parallel()
	for _, flood := range []int{10, 33000} {
		directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
			artist := c.Connect("artist")
			fs := c.Connect("other").FS()
			must(errors.Join(fs.MkdirAll(ctx, "/show/shot", 0o755), frames(ctx, fs, "/show/shot/", 50)))
			show, _ := fs.Resolve(ctx, "/show")
			shot, _ := fs.Resolve(ctx, "/show/shot")
			snapshot, err := artist.CreateSnapshot(ctx, show, "take", client.SnapshotOptions{})
			must(err)
			leader := make(chan string, 1)
			var first atomic.Bool
			c.Net.SetHook(func(call simnet.Call) simnet.Fate {
				if call.Request.Method == wire.Edits.ID && first.CompareAndSwap(false, true) {
					leader <- call.From
				}
				return simnet.Fate{DropReply: call.Request.Method == wire.Edits.ID}
			})
			done := make(chan error, 1)
			go func() {
				done <- artist.Clone(ctx, client.Place{Dir: shot}, snapshot, client.Place{Dir: client.Root, Name: "copy"}, client.RestoreOptions{})
			}()
			name := <-leader
			time.Sleep(100 * time.Millisecond)
			taken := 0
			for taken < flood && fs.Mkdir(ctx, fmt.Sprintf("/.snap/%0234d", taken), 0o755) == nil { // A refusal is fine.
				taken++
			}
			victim := c.Metas[name[len(name)-1]-'0']
			victim.Kill()
			c.Net.SetHook(nil)
			err = <-done
			victim.Start()
			for i := range taken {
				must(fs.Rmdir(ctx, fmt.Sprintf("/.snap/%0234d", i)))
			}
			if err != nil {
				t.Errorf("with %d snapshots the clone gave %v", taken, err)
			}
			limited, cancel := context.WithTimeout(ctx, 40*time.Second)
			defer cancel()
			if err := Await(limited, c.Tidy); err != nil {
				t.Errorf("with those deleted again: %.300v", err)
			}
		})
	}
}
