package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

func TestSiteCaches(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 2, Caches: 2, TLS: true})
	writer, reader := cluster.MountPath(0), cluster.MountPath(1)
	first := saveShot(t, writer, "first")
	var warmed control.Warmed
	labtest.Eventually(t, patience, func() error { // On a busy machine a cache may seem to hang.
		stdout, stderr, code := run(t, "warm", "--json", writer+"/first", writer+"/first/.snap/review/frame")
		if code != 0 {
			return errors.New(stderr)
		}
		return json.Unmarshal([]byte(stdout), &warmed)
	})
	// Each of the four objects comes with its attestation.
	if kept, _ := filepath.Glob(cluster.Dir + "/data/cache.*/*/??/*"); warmed != (control.Warmed{Files: 2, Bytes: 2 * frameSize}) || len(kept) != 8 {
		t.Errorf("warming gave %+v, and the caches have %q", warmed, kept)
	}
	first.verify(t, reader)
	shots := 0
	labtest.Eventually(t, patience, func() error {
		shots++
		saveShot(t, writer, fmt.Sprint("shot", shots)).verify(t, reader)
		if counters, err := control.Counters(reader); counters.SiteBytes == 0 {
			return errors.Join(errors.New("the mount has read nothing from a cache"), err)
		}
		return nil
	})

	checkWarmingBesideARename(t, reader, writer)
	checkWarmingWhatHasNoPin(t, cluster)
	checkCacheRefusals(t, cluster)
	checkCacheCredentials(t, cluster)

	check(t, errors.Join(cluster.Kill(local.Node{Kind: local.Cache}), cluster.Kill(local.Node{Kind: local.Cache, Index: 1})))
	saveShot(t, writer, "last").verify(t, reader)
	fails(t, "no answer from", "warm", reader+"/last")
}

// The directory is renamed as soon as one file is warm. There are more files than can be under way at once.
func checkWarmingBesideARename(t *testing.T, here, there string) {
	const files = 400
	labtest.Shell(t, there, fmt.Sprintf(`mkdir -p assets/incoming; for i in $(seq %d); do echo $i >assets/incoming/$i; done`, files))
	labtest.Eventually(t, patience, func() error { // On a busy machine a cache may seem to hang.
		warming := &control.Warming{OnFailure: func(path string, err error) { t.Log(path, err) }}
		done := make(chan error, 1)
		go func() { done <- warming.Run(t.Context(), here+"/assets") }()
		for warming.Progress() == (control.Warmed{}) && len(done) == 0 {
			time.Sleep(time.Millisecond)
		}
		check(t, os.Rename(there+"/assets/incoming", there+"/assets/v2"))
		check(t, <-done)
		check(t, os.Rename(there+"/assets/v2", there+"/assets/incoming"))
		warmed := warming.Progress()
		if warmed.Files+warmed.Failed != files {
			t.Fatalf("warming %d files gave %+v", files, warmed)
		} else if warmed.Failed > 0 {
			return errors.New("some files are not warm")
		}
		return nil
	})
}

func checkWarmingWhatHasNoPin(t *testing.T, cluster *local.Cluster) {
	whole, limited, file := cluster.MountPath(0), labtest.Dir(t), filepath.Join(t.TempDir(), "vendor.pem")
	labtest.Shell(t, whole, `mkdir -p show/vendor/shot; cd show/vendor; echo 1 >notes; echo 2 >shot/frame; mkdir .snap/a .snap/b`)
	succeeds(t, "credential", "issue", "vendor", "--role", "render", "--subtree", "/show/vendor", "--out", file, "--dir", cluster.Dir)
	background(t, "mount", limited, "--metas", strings.Join(cluster.MetaAddresses(), ","), "--credential", file,
		"--site-cache", strings.Join(cluster.Layout.Caches, ","))
	awaitText(t, "/proc/self/mounts", limited)
	for path, files := range map[string]uint64{
		whole + "/show/vendor/.snap": 4, limited + "/show/vendor/.snap": 4, limited: 2, limited + "/show": 2, limited + "/show/vendor": 2,
	} {
		labtest.Eventually(t, patience, func() (failure error) { // On a busy machine a cache may seem to hang.
			warming := &control.Warming{OnFailure: func(path string, err error) { failure = fmt.Errorf("%s: %w", path, err) }}
			err := warming.Run(t.Context(), path)
			if warmed := warming.Progress(); err != nil || failure == nil && warmed.Files != files {
				t.Errorf("warming the %d files of %s gave %+v, %v", files, path, warmed, err)
			}
			return failure
		})
	}
}

func checkCacheRefusals(t *testing.T, cluster *local.Cluster) {
	cache := []string{"cache", "--listen", "127.0.0.1:0", "--data", t.TempDir()}
	fails(t, "--size are all needed", append(cache, "--dir", cluster.Dir)...)
	fails(t, "at least 16 MiB", append(cache, "--dir", cluster.Dir, "--size", "1M")...)
	fails(t, "with the role cache", append(cache, "--size", "1G", "--metas", cluster.Layout.Metas[0], "--credential", cluster.Dir+"/tls/server.pem")...)
	fails(t, "realmfs mount", "warm", t.TempDir())
	fails(t, "no such file", "warm", cluster.MountPath(0)+"/typo")
}

func checkCacheCredentials(t *testing.T, cluster *local.Cluster) {
	file, cache := filepath.Join(t.TempDir(), "node.pem"), cluster.Layout.Caches[0]
	succeeds(t, "credential", "issue", "node", "--role", "render", "--dir", cluster.Dir, "--out", file)
	network, err := transport.Open(file)
	check(t, err)
	defer network.Close()
	node := wire.NewNode(network)
	greet := func() error {
		_, err := wire.ReadCached.Call(t.Context(), node, cache, &pb.ReadCachedRequest{})
		return err
	}
	labtest.Eventually(t, patience, func() error {
		if _, err := wire.Hello.Call(t.Context(), node, cache, &pb.Empty{}); !strings.Contains(fmt.Sprint(err), "is not a server's") {
			return errors.Join(errors.New("a cache has passed for a server"), err)
		}
		return greet()
	})
	succeeds(t, "credential", "revoke", "node", "--dir", cluster.Dir)
	labtest.Eventually(t, patience, func() error {
		if err := greet(); !errors.Is(err, syscall.EKEYREVOKED) {
			return errors.Join(errors.New("a cache lets a revoked credential in"), err)
		}
		return nil
	})
}
