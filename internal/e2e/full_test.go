package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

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

// It runs alone, because a program that another test started would wait for the mapping's pages.
func TestStoresThroughAMappingAreSavedOnAFullCluster(t *testing.T) {
	labtest.NeedFUSE(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, StoreCapacity: 64 << 20})
	frame, pixels := filepath.Join(cluster.MountPath(0), "frame"), bytes.Repeat([]byte("pixel..."), 1024)
	file, err := os.Create(frame)
	check(t, err)
	check(t, file.Truncate(int64(len(pixels))))
	memory, err := unix.Mmap(int(file.Fd()), 0, len(pixels), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, errors.Join(err, file.Close()))
	for i := 0; err == nil; i++ {
		err = os.WriteFile(filepath.Join(cluster.MountPath(0), fmt.Sprint("filler", i)), make([]byte, 512<<10), 0o644)
	}
	copy(memory, pixels)
	check(t, unix.Munmap(memory))
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the cluster: %v", err)
	}

	// A refusal would have left an error with the kernel, for whoever uses the file next.
	later, err := os.OpenFile(frame, os.O_RDWR, 0)
	check(t, err)
	_, err = later.ReadAt(make([]byte, 1), 0)
	check(t, errors.Join(err, later.Sync(), later.Close()))
	if got, err := os.ReadFile(filepath.Join(cluster.MountPath(1), "frame")); err != nil || !bytes.Equal(got, pixels) {
		t.Fatalf("the frame has %.16q (%v)", got, err)
	}
}
