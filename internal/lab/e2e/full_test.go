package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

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

// It runs alone for the same reason.
func TestAWriteThatWaitsForRoomHoldsUpNoDeletion(t *testing.T) {
	labtest.NeedFUSE(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, StoreCapacity: 64 << 20})
	here, there := cluster.MountPath(0), cluster.MountPath(1)
	check(t, os.WriteFile(here+"/victim", nil, 0o644))
	check(t, os.WriteFile(here+"/mapped", make([]byte, 1<<20), 0o644))
	file, err := os.OpenFile(here+"/mapped", os.O_RDWR, 0)
	check(t, err)
	memory, err := unix.Mmap(int(file.Fd()), 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	for i := 0; err == nil; i++ {
		err = os.WriteFile(fmt.Sprint(there, "/filler", i), make([]byte, 1<<20), 0o644)
	}

	// While files are being deleted, room is said to be coming, and a write waits for 90 s.
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = errors.Join(os.WriteFile(there+"/scrap", nil, 0o644), os.Remove(there+"/scrap"))
		}
	})
	time.Sleep(2 * time.Second) // The first mount's allowance ends.
	running.Go(func() { _, _ = file.WriteAt(make([]byte, 256<<10), 0) })
	time.Sleep(500 * time.Millisecond)
	memory[len(memory)-1] = 1
	began := time.Now()
	err = os.Remove(here + "/victim")
	took := time.Since(began)
	cancel()
	running.Wait()
	check(t, errors.Join(err, unix.Munmap(memory), file.Close()))
	if took > time.Minute {
		t.Errorf("the deletion took %v", took)
	}
}
