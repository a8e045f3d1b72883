package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestCodedFilesOutliveTwoOfSixStores(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 6, Mounts: 2, TLS: true})
	mounts, frame := cluster.MountPaths(), make([]byte, 12<<20)
	_, _ = rand.Read(frame)
	check(t, os.WriteFile(filepath.Join(mounts[0], "frame"), frame, 0o644))

	fails(t, "at the earliest", "erasure", "enable", "--after", "0s", "--dir", cluster.Dir)
	if said := succeeds(t, "erasure", "enable", "--after", "1s", "--dir", cluster.Dir); !strings.Contains(said, "3+2") || !strings.Contains(said, "any 2 failure domains") {
		t.Errorf("enable says %q", said)
	}
	const descriptions = 4 * 2 * 228 // One beside each of the two pieces of parity of four stripes.
	atRest := func() error {
		if r := status(t, "--dir", cluster.Dir); !r.Healthy || r.CodingBacklog > 0 || r.StoredBytes != 20<<20+descriptions {
			return fmt.Errorf("%d bytes are stored, %d are to be coded, and the problems are %q", r.StoredBytes, r.CodingBacklog, r.Problems)
		}
		return nil
	}
	labtest.Eventually(t, patience, atRest)
	succeeds(t, "erasure", "disable", "--dir", cluster.Dir)

	for _, node := range cluster.Nodes(local.Store)[:2] {
		check(t, errors.Join(cluster.Kill(node), os.RemoveAll(cluster.DataDir(node))))
	}
	if got, err := os.ReadFile(filepath.Join(mounts[1], "frame")); err != nil || !bytes.Equal(got, frame) {
		t.Fatalf("the file reads otherwise: %v", err)
	}
	check(t, cluster.Up(t.Context()))
	labtest.Eventually(t, patience, atRest)
	succeeds(t, "fsck", "--dir", cluster.Dir)
	if said := succeeds(t, "erasure", "status", "--dir", cluster.Dir); !strings.Contains(said, "is off") || !strings.Contains(said, "12.0 MiB, in 4 stripes") {
		t.Errorf("the status is %q", said)
	}
}
