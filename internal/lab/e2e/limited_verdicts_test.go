package e2e

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func renderFrames(t *testing.T, pass string, last int) {
	var picture bytes.Buffer
	check(t, png.Encode(&picture, image.NewGray(image.Rect(0, 0, 1, 1))))
	check(t, os.MkdirAll(filepath.Dir(pass), 0o755))
	for n := range last {
		check(t, os.WriteFile(fmt.Sprint(pass, ".", n+1, ".png"), picture.Bytes(), 0o644))
	}
}

func TestALimitedMountGivesNoKinderVerdict(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, TLS: true})
	show, limited, file := cluster.MountPath(0)+"/show", labtest.Dir(t), filepath.Join(t.TempDir(), "vendor.pem")
	await := func(dir, name string, flags ...string) {
		succeeds(t, append([]string{"snapshot", "create", dir, name, "--when-complete", "--timeout", "1m"}, flags...)...)
	}
	for _, pass := range []string{"/vendor/own/beauty", "/vendor/own/depth", "/house/given/beauty", "/house/given/depth", "/house/given/more/left/fog"} {
		renderFrames(t, show+pass, 2)
	}
	succeeds(t, "snapshot", "range", show, "1-2")
	await(show, "whole")
	succeeds(t, "credential", "issue", "vendor", "--role", "render", "--subtree", "/show/vendor", "--out", file, "--dir", cluster.Dir)
	background(t, "mount", limited, "--metas", strings.Join(cluster.MetaAddresses(), ","), "--credential", file)
	awaitText(t, "/proc/self/mounts", limited)
	vendor := limited + "/show/vendor"
	await(vendor+"/own", "by-the-range-above")

	check(t, os.Rename(show+"/house/given", show+"/vendor/given"))
	labtest.Shell(t, vendor, "rm */depth.*; mkdir .snap/lost {own,given}/.snap/here")
	fails(t, "missing or unfinished", "snapshot", "frames", vendor+"/own", "here")
	fails(t, "outside this credential's subtrees", "snapshot", "frames", vendor+"/given", "here")
	fails(t, "outside this credential's subtrees", "snapshot", "frames", vendor, "lost", "--ignore", "own")
	await(vendor+"/given", "trusted", "--trust", ".")

	labtest.Shell(t, vendor, "rm -r given/more")
	renderFrames(t, vendor+"/given/more/left/rim", 2)
	fails(t, "outside this credential's subtrees", "snapshot", "create", vendor+"/given/more/left", "--when-complete", "--timeout", "1m")
}
