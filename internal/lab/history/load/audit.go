package load

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// Audit records the live tree and every snapshot of a shared directory, as each
// mount sees them, and ends the loads' schedules. All loads must have stopped.
func Audit(ctx context.Context, config Config) error {
	var mounts errgroup.Group
	readers := make(turns, max(1, config.Readers))
	for _, m := range newLoad(config).mounts {
		mounts.Go(func() error {
			c := m.attach(ctx)
			if c == nil {
				return fmt.Errorf("%s does not hold the load's tree: %w", m.Dir, ctx.Err())
			}
			defer m.detach()
			return c.audit(ctx, readers)
		})
	}
	return mounts.Wait()
}

// turns lets as many readings run at once as it has room for. The wait for a turn is not recorded.
type turns chan struct{}

// start waits for a turn, but not for the reading.
func (t turns) start(among *sync.WaitGroup, read func()) {
	t <- struct{}{}
	among.Go(func() {
		defer func() { <-t }()
		read()
	})
}

func (c *client) audit(ctx context.Context, readers turns) error {
	var readings sync.WaitGroup
	readers.start(&readings, func() {
		e := &history.Event{Kind: history.Audit, Path: ".", Entries: map[string]history.Entry{}}
		c.observe(e, func() error { return c.scan(".", ".", e.Entries) })
	})
	readings.Wait() // No snapshot may have filled the caches for it.
	for _, dir := range history.Dirs() {
		for _, s := range c.list(dir) {
			if s.name == plainName(s.name) {
				readers.start(&readings, func() { c.reviewWith(c.scanWithin, s) })
			}
		}
	}
	stages, err := c.readDir(history.StagesDir)
	for _, name := range stages {
		readers.start(&readings, func() { c.inspect(history.Owner(name)) })
	}
	if readings.Wait(); err != nil || c.index != 0 {
		return err
	}
	if err := errors.Join(c.auditReels(ctx), c.auditQuotas(ctx)); err != nil || !c.load.Features {
		return err
	}
	return c.auditSizes()
}
