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

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// Package hostile has the attacks. This is what the limits look like to a program.
func TestLimitedMountsSayWhyTheyRefuse(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Shards: 2, Mounts: 1, TLS: true})
	all := cluster.MountPath(0)
	check(t, errors.Join(os.MkdirAll(all+"/show/shot", 0o755), os.Mkdir(all+"/show/hidden", 0o755)))
	mountAs := func(name string, limits ...string) string {
		dir, file := labtest.Dir(t), filepath.Join(t.TempDir(), "credential.pem")
		succeeds(t, append([]string{"credential", "issue", name, "--role", "render", "--out", file, "--dir", cluster.Dir}, limits...)...)
		background(t, "mount", dir, "--metas", cluster.Address(meta0), "--credential", file)
		awaitText(t, "/proc/self/mounts", dir)
		return dir
	}
	render, viewer := mountAs("node17", "--subtree", "/show/shot"), mountAs("vendor", "--read-only")

	saved := saveShot(t, render, "show/shot/take")
	saved.verify(t, all, viewer)
	if entries, err := os.ReadDir(render + "/show"); err != nil || len(entries) != 1 {
		t.Errorf("on the way to its subtree, it sees %v (%v)", entries, err)
	}
	check(t, errors.Join(os.WriteFile(render+"/show/shot/f", nil, 0o644), os.Mkdir(render+"/show/shot/.snap/review", 0o755)))
	for i, c := range []struct{ got, want error }{
		{os.WriteFile(render+"/show/hidden/f", nil, 0o644), syscall.ENOENT},
		{os.WriteFile(render+"/show/f", nil, 0o644), syscall.EACCES},
		{os.Rename(render+"/show/shot/f", render+"/show/f"), syscall.EACCES},
		{syscall.Rmdir(render + "/show/shot/.snap/review"), syscall.EACCES},
		{os.WriteFile(viewer+"/show/shot/f", nil, 0o644), syscall.EROFS},
		{os.Mkdir(viewer+"/show/new", 0o755), syscall.EROFS},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("call %d got %v, not %v", i, c.got, c.want)
		}
	}
	for _, command := range []string{"delete", "hold", "rollback"} {
		args := []string{"snapshot", command, render + "/show/shot", "review"}
		if command != "hold" {
			args = append(args, "--yes")
		}
		fails(t, "credential", args...)
	}

	check(t, syscall.Rmdir(all+"/show/shot/.snap/review"))
	var deeds []struct {
		Action, Path, Snapshot, Credential string
		UID                                *int
	}
	check(t, json.Unmarshal([]byte(succeeds(t, "audit", "--json", "--dir", cluster.Dir)), &deeds))
	var lines []string
	for _, deed := range deeds[max(0, len(deeds)-2):] {
		lines = append(lines, fmt.Sprintln(deed.Action, deed.Path, deed.Snapshot, deed.Credential, deed.UID != nil && *deed.UID == os.Getuid()))
	}
	if got := strings.Join(lines, ""); got != "create /show/shot review node17 true\ndelete /show/shot review administrator true\n" {
		t.Errorf("the audit ends with:\n%s", got)
	}
}
