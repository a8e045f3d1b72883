package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/lab/local"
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
	if report := fsck(); !report.Clean || report.Versions != 4 || report.Copies != 12 {
		t.Fatalf("two frames of two objects each, but fsck says %+v", report)
	}

	rot(t, cluster.DataDir(store0), shot.old[500000:500032])
	if report := fsck(); report.Clean || report.Damaged != 1 {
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

func TestAFencedClientThatLostNothingCarriesOn(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	list := func() (clients []admin.Client) {
		check(t, json.Unmarshal([]byte(succeeds(t, "clients", "list", "--json", "--dir", cluster.Dir)), &clients))
		return clients
	}
	clients := list()
	if len(clients) != 1 || !strings.Contains(clients[0].Name, cluster.MountPath(0)) {
		t.Fatalf("the clients are %+v", clients)
	}
	session := strconv.FormatUint(clients[0].Session, 10)
	fails(t, "not stuck", "clients", "reset", session, "--dir", cluster.Dir)
	fails(t, "no session", "clients", "fence", "123456789", "--dir", cluster.Dir)

	succeeds(t, "clients", "fence", session, "--dir", cluster.Dir)
	labtest.Eventually(t, patience, func() error {
		if now := list(); len(now) != 1 || now[0].Session == clients[0].Session {
			return fmt.Errorf("the clients are %+v", now)
		}
		return nil
	})
	saveShot(t, cluster.MountPath(0), "shot").verify(t, cluster.MountPath(0))
}
