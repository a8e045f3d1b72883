//go:build knownbugs

package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
)

// A shot lies on two crews. One is forced back to before a snapshot of it, and a rollback to that.
func TestNoRecoveryLeavesHalfOfARollbackToALostSnapshot(t *testing.T) {
	t.Parallel()
	known.Bug(t, "raft-half-done-rollback-is-served", func(t *testing.T) {
		for crew := range 2 {
			t.Run(fmt.Sprint("crew=", crew), func(t *testing.T) {
				directed(t, Options{Metas: 6, Shards: 2}, func(ctx context.Context, c *Cluster, must func(error)) {
					render := c.Connect("render")
					fs := render.FS()
					both := func(text string) error {
						return errors.Join(fs.WriteFile(ctx, "/shot/frame", []byte(text)), fs.WriteFile(ctx, "/shot/take/frame", []byte(text)))
					}
					must(errors.Join(fs.MkdirAll(ctx, "/shot/take", 0o755), both("first"), fs.Mkdir(ctx, "/.snap/keeps-the-data", 0o755)))
					saved := c.backUp(crew)
					must(both("good"))
					shot, err := fs.Resolve(ctx, "/shot")
					must(err)
					good, err := render.CreateSnapshot(ctx, shot, "good", client.SnapshotOptions{})
					must(errors.Join(err, both("bad")))
					_, err = render.Rollback(ctx, client.Place{Dir: shot}, good, client.RestoreOptions{})
					must(errors.Join(err, saved.restore(ctx)))
					time.Sleep(20 * time.Second)

					// To refuse or to wait would be right too.
					limited, cancel := context.WithTimeout(ctx, 20*time.Second)
					defer cancel()
					viewer := c.Connect("viewer").FS()
					one, err1 := viewer.ReadFile(limited, "/shot/frame")
					other, err2 := viewer.ReadFile(limited, "/shot/take/frame")
					if err1 == nil && err2 == nil && string(one) != string(other) {
						snapshots, _ := viewer.ReadDir(ctx, "/shot/.snap")
						t.Errorf("one frame is %q and the other %q; snapshots left: %d", one, other, len(snapshots))
					}
				})
			})
		}
	})
}
