package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
)

// There are four spares. One dies for good just as `shards add` makes a crew of three of them, or in the control just after.
func TestShardIsAddedThoughASpareDies(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := Start(t, Options{Metas: 7, Joiners: 4, Shards: 1, ReplaceAfter: 20 * time.Second})
			operator, metas := c.Net.Node("operator"), Names(c.Metas[:3])
			within := func(limit time.Duration, call func(context.Context) error) error {
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				return call(ctx)
			}
			add := func(ctx context.Context) error { _, _, err := admin.AddShard(ctx, operator, metas); return err }
			fs := c.Connect("render").FS()
			time.Sleep(3 * time.Second)
			status, err := c.Router.Refresh(t.Context())
			if err != nil || len(status.Metas) != 7 {
				t.Fatal("the set-up failed: ", err)
			}
			victim := c.Metas[status.Metas[3][4]-'0']

			if early {
				victim.CutPower(0)
			}
			added := within(2*time.Minute, add)
			victim.CutPower(0)
			if err := errors.Join(added, within(time.Minute, func(ctx context.Context) error {
				return admin.DrainMeta(ctx, operator, metas, victim.Name, true)
			})); err != nil {
				report, _ := c.status(t.Context())
				t.Fatalf("early: %v\nshards add, then metas remove: %v\nstatus says: %q", early, err, report.Problems)
			}
			if err := within(time.Minute, func(ctx context.Context) (err error) {
				for i := range 4 {
					dir := fmt.Sprint("/shot", i)
					err = errors.Join(err, fs.Mkdir(ctx, dir, 0o755), frames(ctx, fs, dir+"/", 2), fs.Mkdir(ctx, dir+"/.snap/s", 0o755))
				}
				return errors.Join(err, fs.Mkdir(ctx, "/.snap/s", 0o755))
			}); err != nil {
				t.Error("saves and snapshots afterwards:", err)
			}
		})
	}
}
