package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// rot flips a bit of the given bytes wherever a node's disk has them.
func rot(t *testing.T, dir string, data []byte) {
	t.Helper()
	flipped := 0
	check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		contents, _ := os.ReadFile(path)
		at := bytes.Index(contents, data)
		if at < 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		check(t, err)
		defer file.Close()
		flipped++
		_, err = file.WriteAt([]byte{data[0] ^ 1}, int64(at))
		return err
	}))
	if flipped == 0 {
		t.Fatalf("%s does not have the bytes", dir)
	}
}

func TestFsckFindsRotInASnapshotAndTheStoreRepairsIt(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	shot := saveShot(t, cluster.MountPath(0), "shot")
	fsck := func() (report admin.FsckReport) {
		stdout, stderr, code := run(t, "fsck", "--json", "--dir", cluster.Dir)
		if err := json.Unmarshal([]byte(stdout), &report); err != nil || report.Clean != (code == 0) {
			t.Fatalf("fsck exited with %d:\n%s%s", code, stdout, stderr)
		}
		return report
	}
	awaitHealth(t, "--dir", cluster.Dir)
	// The mount may stage a part of an object ahead of a commit, and that version takes a moment to go.
	labtest.Eventually(t, patience, func() error {
		if backlog := status(t, "--dir", cluster.Dir).TrimBacklog; backlog > 0 {
			return fmt.Errorf("%d versions wait to be freed", backlog)
		}
		return nil
	})
	if report := fsck(); !report.Clean || report.Versions != 4 || report.Copies != 12 {
		t.Fatalf("two frames of two objects each, but fsck says %+v", report)
	}

	rot(t, cluster.DataDir(store0), shot.old[500000:500032])
	report := fsck()
	if report.Clean && strings.Contains(cluster.LogTail(store0, 100), "found damage") {
		// The store's first scrub has found and mended it. Its next is at least 20 s away.
		rot(t, cluster.DataDir(store0), shot.old[500000:500032])
		report = fsck()
	}
	if report.Clean || report.Damaged != 1 {
		t.Fatalf("one copy is damaged, but fsck says %+v", report)
	}
	awaitHealth(t, "--dir", cluster.Dir)
	if report := fsck(); !report.Clean || report.Copies != 12 {
		t.Fatalf("after the repair, fsck says %+v", report)
	}
	shot.verify(t, cluster.MountPath(0))
}

func TestLoadAloneTroublesNeitherStatusNorFsck(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 1})
	awaitHealth(t, "--dir", cluster.Dir)
	ctx, stop := context.WithCancel(t.Context())
	var writers errgroup.Group
	defer func() { stop(); check(t, writers.Wait()) }()
	for w := range 2 {
		writers.Go(func() (err error) {
			frame := bytes.Repeat([]byte{byte(w)}, 4096)
			for i := 0; ctx.Err() == nil && err == nil; i++ {
				err = os.WriteFile(fmt.Sprintf("%s/frame.%d.%d", cluster.MountPath(0), w, i%20), frame, 0o644)
			}
			return err
		})
	}
	for range 10 {
		if report := status(t, "--dir", cluster.Dir); !report.Healthy {
			t.Errorf("not healthy: %q", report.Problems)
		}
	}
	succeeds(t, "fsck", "--dir", cluster.Dir)
}

func TestAnOperatorFencesAndResetsAClient(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3})
	clients := func(args ...string) []string { return append([]string{"clients", "--dir", cluster.Dir}, args...) }
	writer, err := client.Connect(t.Context(), client.Config{Metas: cluster.MetaAddresses(), Name: "render-17"})
	check(t, err)
	defer writer.Close(t.Context())
	session := strconv.FormatUint(writer.Session(), 10)
	if text := succeeds(t, clients("list")...); !strings.Contains(text, "render-17") {
		t.Errorf("the clients are:\n%s", text)
	}
	fails(t, "not stuck", clients("reset", session)...)
	fails(t, "no session", clients("fence", "123456789")...)

	// With the stores paused the write cannot be committed, so the fence loses it.
	file, err := writer.FS().Open(t.Context(), "/frame", os.O_CREATE|os.O_WRONLY, 0o644)
	check(t, err)
	for _, store := range cluster.Nodes(local.Store) {
		check(t, cluster.Pause(store))
	}
	_, err = file.WriteAt(t.Context(), []byte("unsaved"), 0)
	check(t, err)
	succeeds(t, clients("fence", session)...)
	labtest.Eventually(t, patience, func() error {
		var list []admin.Client
		check(t, json.Unmarshal([]byte(succeeds(t, clients("list", "--json")...)), &list))
		if len(list) != 1 || !list[0].Stuck {
			return fmt.Errorf("the clients are %+v", list)
		}
		return nil
	})
	if text := succeeds(t, clients("list")...); !strings.Contains(text, "is stuck: /frame lost writes") {
		t.Errorf("the clients are:\n%s", text)
	}
	if err := writer.FS().Mkdir(t.Context(), "/done", 0o755); !errors.Is(err, syscall.EIO) {
		t.Fatalf("a change after a lost write got %v", err)
	}

	succeeds(t, clients("reset", session)...)
	labtest.Eventually(t, patience, func() error { return writer.FS().Mkdir(t.Context(), "/done", 0o755) })
	if err := file.Close(t.Context()); !errors.Is(err, syscall.EIO) {
		t.Errorf("closing the file that lost a write got %v", err)
	}
}

func TestAnOperatorForcesTheRecoveryThatStatusOffers(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Stores: 3, Shards: 1, Mounts: 1})
	shot := saveShot(t, cluster.MountPath(0), "shot")
	awaitHealth(t, "--dir", cluster.Dir)
	check(t, cluster.Down())
	// The third meta is gone for good, and the others cannot know what only it held.
	for _, node := range cluster.Nodes(local.Meta)[:2] {
		check(t, cluster.Start(node))
	}
	address := cluster.Address(meta0)
	labtest.Eventually(t, patience, func() error {
		if text, _, _ := run(t, "status", "--dir", cluster.Dir); !strings.Contains(text, "realmfs force-recovery "+address) {
			return fmt.Errorf("status says:\n%s", text)
		}
		return nil
	})
	if text := succeeds(t, "force-recovery", address); !strings.Contains(text, cluster.MetaAddresses()[2]) || status(t, "--dir", cluster.Dir).Snapshots != nil {
		t.Fatalf("a dry run should name the node that it would abandon, and change nothing:\n%s", text)
	}

	succeeds(t, "force-recovery", address, "--accept-data-loss")
	for _, node := range cluster.Nodes(local.Store, local.Mount) {
		check(t, cluster.Start(node))
	}
	check(t, cluster.AwaitMount(t.Context(), 0))
	shot.verify(t, cluster.MountPath(0))
}
