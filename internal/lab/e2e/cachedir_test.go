package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestACacheOnDiskOutlastsTheMountAndItsOwnDamage(t *testing.T) {
	t.Parallel()
	m, dir := newHelperMount(t), filepath.Join(labtest.Dir(t), "cache")
	options := "connect-timeout=1m,cache=16M,cache-dir-size=1G,cache-dir=" + dir
	sizes := []int{1, 5000, 200 << 10, 1 << 20, 30<<20 + 7}

	// Two new clusters give their versions the same names, and share the directory.
	for range 2 {
		cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 1})
		textures := map[string][]byte{}
		for _, size := range sizes {
			name := fmt.Sprint(size)
			textures[name] = make([]byte, size)
			rand.Read(textures[name])
			check(t, os.WriteFile(filepath.Join(cluster.MountPath(0), name), textures[name], 0o644))
		}
		mountAndRead := func() {
			t.Helper()
			if output, err := m.mount(t, cluster.Address(meta0), options); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			defer m.unmount(t)
			for name, want := range textures {
				got, err := shell(t, `cat "$0"`, filepath.Join(m.dir, name))
				if err != nil || got != string(want) {
					t.Fatalf("texture %s came as %d bytes, or as the wrong ones: %v", name, len(got), err)
				}
			}
		}
		mountAndRead()
		check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() {
				return err
			}
			return os.WriteFile(path, bytes.Repeat([]byte{1}, int(info.Size())), 0o600)
		}))
		mountAndRead()
		for node, pid := range pids(cluster) {
			if node.Kind == store0.Kind {
				process, err := os.FindProcess(pid)
				check(t, err)
				check(t, process.Kill())
			}
		}
		mountAndRead()
	}

	for options, saying := range map[string]string{
		"cache-dir=/tmp":                          "other users may write",
		"cache-dir=" + m.log:                      "not a directory",
		"cache-dir=" + m.dir + "/cache":           "inside the mount",
		"cache-dir-size=1G":                       "needs --cache-dir",
		"cache-dir=" + dir + ",cache-dir-size=1M": "at least 16 MiB",
	} {
		if output, err := m.mount(t, "127.0.0.1:1", "connect-timeout=1m,"+options); err == nil || !strings.Contains(output, saying) {
			t.Errorf("with %s: %v\n%s", options, err, output)
		}
	}
}
