package sim

import (
	"context"
	"errors"
	"testing"

	"github.com/realmfs/realmfs/client"
)

func TestRemovingAllOfTheTopRemovesNothing(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		for _, fs := range []*client.FS{shot.render.FS(), shot.render.FSAt(shot.dir)} {
			for _, path := range []string{"", ".", "/", "take/.."} {
				if fs.RemoveAll(ctx, path) == nil {
					t.Errorf("%q was not refused", path)
				}
				must(holds(ctx, shot.render.FS(), "/shot/take/frame", "bad"))
			}
		}
	})
}

func TestARollbackHappensOnceHoweverItsIDIsSpelt(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(errors.Join(err, shot.rollBack(ctx, client.RestoreOptions{ID: "Job-7"}), shot.write(ctx, "frame", "later")))
		for _, id := range []string{"Job-7", "JOB-7", " job-7\n", "job-7/0"} { // The last is the command's.
			must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{ID: id}), holds(ctx, shot.render.FS(), "/shot/frame", "later")))
		}
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{ID: "job-7/1"}), shot.isGood(ctx, shot.render.FS())))
	})
}
