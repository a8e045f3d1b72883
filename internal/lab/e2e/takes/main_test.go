// Package takes tests takes as a studio uses them, through two real mounts of one cluster.
// The cases are scripts in testdata. To run one: go test -run Cases/NAME
package takes

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

func TestMain(m *testing.M) {
	if order := os.Getenv(renderVariable); order != "" {
		runRenderer(order)
		return
	}
	labtest.Main(m)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, options local.Options) *local.Cluster {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root is sure to get a mount namespace")
	}
	options.Mounts = 2
	return labtest.Start(t, options)
}

// picture returns a square PNG whose pixels spell a text.
func picture(side int, text string) []byte {
	pixels := image.NewGray(image.Rect(0, 0, side, side))
	copy(pixels.Pix, text)
	var file bytes.Buffer
	_ = (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&file, pixels) // A buffer takes all.
	return file.Bytes()
}

func TestCases(t *testing.T) {
	t.Parallel()
	cluster := start(t, local.Options{Metas: 1, Stores: 3})
	paths, err := filepath.Glob("testdata/*.sh")
	check(t, err)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".sh"), func(t *testing.T) { play(t, cluster, path) })
	}
}

// These cases have a cluster each, since they need another kind or do harm to it.
func TestCasesWithTheirOwnCluster(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]local.Options{
		"credentials": {Metas: 1, Stores: 3, TLS: true},
		"faults":      {Metas: 3, Stores: 3},
		"remounted":   {Metas: 1, Stores: 3},
		"remount":     {Metas: 1, Stores: 3},
		"lost-data":   {Metas: 1, Stores: 3},
	} {
		t.Run(name, func(t *testing.T) { play(t, start(t, options), "testdata/"+name+".bash") })
	}
}

// script plays the one that is named like a bug.
func script(name string) func(*testing.T) {
	return func(t *testing.T) { play(t, start(t, local.Options{Metas: 1, Stores: 3}), "testdata/"+name+".bash") }
}

func TestAShotIsNotSafeBesideHalfAnUndeclaredPass(t *testing.T) {
	t.Parallel()
	script("shot-is-safe-beside-an-undeclared-pass")(t)
}

func TestATakeIsNotSafeWithoutAnUnreadableTexture(t *testing.T) {
	t.Parallel()
	script("take-is-safe-without-an-unreadable-texture")(t)
}

// A mount that may not look at its callers' system calls is stricter.
func TestATakeIsNotSafeWithoutAnUnreadableTextureOnAnUntracedMount(t *testing.T) {
	t.Parallel()
	untrace := func(node local.Node, cmd *exec.Cmd) {
		if node.Kind == local.Mount {
			caller.Untrace(cmd)
		}
	}
	cluster := start(t, local.Options{Metas: 1, Stores: 3, Prepare: untrace})
	play(t, cluster, "testdata/take-is-safe-without-an-unreadable-texture.bash", caller.UntracedVariable+"=1")
}

func TestATaskCannotPassOffAnOlderTakesFrame(t *testing.T) {
	t.Parallel()
	script("task-passes-off-an-older-takes-frame")(t)
}

func play(t *testing.T, cluster *local.Cluster, path string, environment ...string) {
	labtest.NeedTool(t, "setpriv")
	labtest.NeedTool(t, "jq")
	labtest.NeedTool(t, "setfacl")
	labtest.NeedTool(t, "node")
	labtest.NeedTool(t, "oiiotool")
	labtest.NeedTool(t, "python3")
	name, scratch := filepath.Base(path), labtest.Dir(t)
	check(t, os.Mkdir(filepath.Join(cluster.MountPath(0), name), 0o755))
	check(t, os.Chmod(scratch, 0o755))
	for look, side := range map[string]int{"old": 8, "new": 8, "noisy": 8, "small": 4} {
		check(t, os.WriteFile(filepath.Join(scratch, look+".png"), picture(side, look), 0o644))
	}
	here, err := os.Getwd()
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	script := fmt.Sprintf("source %q; source %q; source %q", here+"/../mounts/testdata/prelude.bash", here+"/testdata/studio.bash", here+"/"+path)
	cmd := exec.CommandContext(ctx, "bash", "-c", script)
	cmd.Env = []string{
		"A=" + filepath.Join(cluster.MountPath(0), name), "B=" + filepath.Join(cluster.MountPath(1), name), "T=" + scratch,
		"CLUSTER=" + filepath.Dir(filepath.Dir(cluster.MountPath(0))), "METAS=" + strings.Join(cluster.MetaAddresses(), ","),
		"HOME=" + scratch, "LC_ALL=C", "GORACE=" + os.Getenv("GORACE"), "PATH=" + filepath.Dir(labtest.Binary(t)) + ":" + os.Getenv("PATH"),
	}
	cmd.Env = append(cmd.Env, environment...)
	output, err := os.CreateTemp(t.TempDir(), "")
	check(t, err)
	defer output.Close()
	cmd.Dir, cmd.Stdout, cmd.Stderr = scratch, output, output
	if err := cmd.Run(); err != nil {
		said, _ := os.ReadFile(output.Name())
		t.Fatalf("%v\n%s", err, said)
	}
}
