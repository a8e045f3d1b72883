package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestTwoWritersFillTheDisksAndLoseNothing(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, StoreCapacity: 64 << 20})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var writers errgroup.Group
	var trees [2]*client.FS
	for i := range trees {
		c, err := client.Connect(ctx, client.Config{Metas: cluster.MetaAddresses()})
		check(t, err)
		defer c.Close(ctx)
		trees[i] = c.FS()
		writers.Go(func() error { return fill(ctx, c.FS(), fmt.Sprint("/cache.", i)) })
	}
	check(t, writers.Wait())

	for i, tree := range trees {
		check(t, tree.Unlink(ctx, fmt.Sprint("/cache.", i)))
	}
	labtest.Eventually(t, patience, func() error { return trees[0].WriteFile(t.Context(), "/frame", []byte("there is room again")) })
}

func fill(ctx context.Context, tree *client.FS, path string) error {
	file, err := tree.Open(ctx, path, os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	chunk := bytes.Repeat([]byte(path), 1<<17)
	var accepted []byte
	for err == nil {
		if _, err = file.Append(ctx, chunk); err == nil {
			accepted = append(accepted, chunk...)
		}
	}
	if !errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("writing: %w", err)
	}
	if err := file.Close(ctx); err != nil {
		return fmt.Errorf("closing, with %d bytes accepted: %w", len(accepted), err)
	}
	if got, err := tree.ReadFile(ctx, path); err != nil || !bytes.Equal(got, accepted) {
		return errors.Join(fmt.Errorf("read %d bytes of the %d that were accepted", len(got), len(accepted)), err)
	}
	return nil
}
