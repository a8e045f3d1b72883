//go:build heavy

package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/realm"
)

// cloneMany makes clones, which are named by numbers.
func (s *spreadShot) cloneMany(ctx context.Context, count int, from client.Place, into client.Node) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(32)
	for i := range count {
		calls.Go(func() error {
			return s.render.Clone(ctx, from, s.good, client.Place{Dir: into, Name: fmt.Sprint(i)}, client.RestoreOptions{})
		})
	}
	return calls.Wait()
}

// More clones come before and after the rollback than one page, one command or the status holds.
func TestARecoveryFindsAHalfDoneRollbackAmongThousands(t *testing.T) {
	t.Parallel()
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		const clones = 2100
		render := c.Connect("render")
		first, err1 := newSpreadShot(ctx, render, "/first")
		last, err2 := newSpreadShot(ctx, render, "/last")
		must(errors.Join(err1, err2))
		old := c.backUp(1)
		must(first.rollBack(ctx, client.RestoreOptions{}))
		must(first.cloneMany(ctx, clones, client.Place{Dir: first.dir, Name: "frame"}, client.Root))
		must(errors.Join(last.rollBack(ctx, client.RestoreOptions{}), old.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		viewer := c.Connect("viewer").FS()
		must(errors.Join(err, first.isGood(ctx, viewer), last.isGood(ctx, viewer)))

		repeated := slices.DeleteFunc(slices.Clone(recovery.Stopped), func(job admin.RestoreReport) bool { return job.Undo == "" })
		if len(repeated) != 2 || recovery.StoppedRestores != clones+2 || len(recovery.Stopped)+int(recovery.Unlisted) != clones+2 {
			t.Errorf("status counts %d, lists %d, and has these as repeated: %+v", recovery.StoppedRestores, len(recovery.Stopped), repeated)
		}
	})
}

func TestARecoverySetsAsideAThousandHalfDoneClones(t *testing.T) {
	t.Parallel()
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		const clones = 1050
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		take, err := shot.render.FS().Resolve(ctx, "/shot/take")
		must(err)
		old := c.backUp(int(realm.Ino(take.Ino).Shard()) % 2)
		must(errors.Join(shot.cloneMany(ctx, clones, client.Place{Dir: shot.dir}, shot.dir), old.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		must(err)
		viewer := c.Connect("viewer").FS()
		for _, i := range []int{0, clones / 2, clones - 1} {
			must(holds(ctx, viewer, fmt.Sprintf("/shot/%d.half-done-%d/frame", i, recovery.Era), "good"))
		}

		// The shards have dropped all their traces, so the next recovery has nothing to say of them.
		must(c.backUp(0).restore(ctx))
		if recovery, err = c.awaitRecovery(ctx); err != nil || recovery.StoppedRestores > 0 {
			t.Errorf("the next recovery reports %+v, %v", recovery, err)
		}
	})
}
