package sim

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

// TestQuotas is TestFaults, or TestGrowth, under quotas that are too large to refuse
// anything. Afterwards each must show what a walk of its directory finds.
func TestQuotas(t *testing.T) {
	forSeeds(t, 2, func(t *trial) error {
		f := newFarm(t, pick(t.stream(), nil, nil, growing))
		return f.runPhases(f.build, f.setQuotas, f.work, f.checkQuotas, f.judge, f.demolish, f.checkQuotas)
	})
}

func (f *farm) setQuotas(ctx context.Context) error {
	c, err := client.Connect(ctx, client.Config{Metas: Names(f.Metas), Network: f.Net.Node("operator")})
	if err != nil {
		return err
	}
	for _, path := range []string{"/", "/s0", "/s1"} {
		dir, err := c.FS().Resolve(ctx, path)
		if err == nil {
			err = c.SetQuota(ctx, dir, 1<<60, 1<<60)
		}
		if err != nil {
			return errors.Join(err, c.Close(ctx))
		}
	}
	return c.Close(ctx)
}

func (f *farm) checkQuotas(ctx context.Context) error {
	if err := f.awaitTidy(ctx, drainLimit); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return f.afresh(ctx, func(c *client.Client) error {
		quotas, _, err := c.QuotasBelow(ctx, client.Root, 0)
		if err != nil || len(quotas) == 0 {
			return fmt.Errorf("there are %d quotas: %w", len(quotas), err)
		}
		for _, quota := range quotas {
			sizes, bytes := map[uint64]uint64{}, uint64(0)
			if err := measure(ctx, c.FS(), quota.Path, sizes); err != nil {
				return err
			}
			for _, size := range sizes {
				bytes += size
			}
			if quota.UsedBytes != bytes || quota.UsedFiles != uint64(len(sizes)) {
				return fmt.Errorf("%+v, but there are %d bytes in %d files", quota, bytes, len(sizes))
			}
			f.count("quotas compared with a walk", 1)
		}
		return nil
	})
}

// measure notes, by inode, the bytes that count of all below a directory.
func measure(ctx context.Context, tree *client.FS, dir string, sizes map[uint64]uint64) error {
	entries, err := tree.ReadDir(ctx, dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := dir + "/" + entry.Name
		attr, err := tree.Stat(ctx, path)
		if sizes[attr.Node.Ino] = 0; attr.Mode&syscall.S_IFMT == syscall.S_IFREG {
			sizes[attr.Node.Ino] = attr.Size
		} else if attr.IsDir() {
			err = measure(ctx, tree, path, sizes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
