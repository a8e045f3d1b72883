package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestWhatHasLeftAMountsSubtreeIsNotTakenForAbsent(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, TLS: true})
	whole, limited, file := cluster.MountPath(0), labtest.Dir(t), filepath.Join(t.TempDir(), "vendor.pem")
	check(t, os.MkdirAll(whole+"/heron/sq12", 0o755))
	for i := range 100 { // Too many to come with the first lookup.
		check(t, os.WriteFile(fmt.Sprint(whole, "/heron/sq12/", i), nil, 0o644))
	}
	check(t, os.Mkdir(whole+"/heron/sq12/.snap/review", 0o755))
	succeeds(t, "credential", "issue", "vendor", "--role", "render", "--subtree", "/heron", "--out", file, "--dir", cluster.Dir)
	background(t, "mount", limited, "--metas", strings.Join(cluster.MetaAddresses(), ","), "--credential", file, "--no-read-leases")
	awaitText(t, "/proc/self/mounts", limited)
	shot, err := os.Open(limited + "/heron/sq12")
	check(t, err)
	defer shot.Close()
	snapshots, err := os.Open(limited + "/heron/sq12/.snap")
	check(t, err)
	defer snapshots.Close()
	review, err := os.OpenRoot(limited + "/heron/sq12/.snap/review")
	check(t, err)
	defer review.Close()

	check(t, os.Rename(whole+"/heron/sq12", whole+"/sq12"))
	// The C library would take ENOENT for the end of an empty directory.
	if names, err := shot.Readdirnames(0); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("the listing of a directory outside gave %d names, %v", len(names), err)
	}
	if names, err := snapshots.Readdirnames(0); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("the listing of its snapshots gave %q, %v", names, err)
	}
	if _, err := review.Lstat("2"); err == nil {
		t.Error("a frame outside the subtree was found")
	}
	check(t, os.Rename(whole+"/sq12", whole+"/heron/sq12"))
	if _, err := review.Lstat("2"); err != nil {
		t.Errorf("the shot is back, and its snapshot lacks a frame: %v", err)
	}
}

// Such a mount cannot tell a removed directory from one that has left its subtrees.
func TestARemovedDirectoryOnALimitedMountIsStaleOnlyForCallsThatClimb(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, TLS: true})
	whole, limited, file := cluster.MountPath(0), labtest.Dir(t), filepath.Join(t.TempDir(), "vendor.pem")
	check(t, errors.Join(os.MkdirAll(whole+"/heron/removed", 0o755), os.Mkdir(whole+"/heron/moved", 0o755)))
	succeeds(t, "credential", "issue", "vendor", "--role", "render", "--subtree", "/heron", "--out", file, "--dir", cluster.Dir)
	background(t, "mount", limited, "--metas", strings.Join(cluster.MetaAddresses(), ","), "--credential", file, "--no-read-leases")
	awaitText(t, "/proc/self/mounts", limited)
	removed, err := os.Open(limited + "/heron/removed")
	check(t, err)
	defer removed.Close()
	moved, err := os.Open(limited + "/heron/moved")
	check(t, err)
	defer moved.Close()

	check(t, errors.Join(os.Remove(whole+"/heron/removed"), os.Rename(whole+"/heron/moved", whole+"/moved")))
	if err := syscall.Mkdirat(int(moved.Fd()), "../beside", 0o755); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("a call in the former parent gave %v", err)
	}
	time.Sleep(5 * time.Second) // The shard has forgotten the removed one by then.
	_, err = removed.Stat()
	check(t, err)
	if err := syscall.Mkdirat(int(removed.Fd()), "inside", 0o755); !errors.Is(err, syscall.ENOENT) {
		t.Errorf("a call in the removed directory gave %v", err)
	}
}

func TestARenewalMayNameASubtreeThatHasBeenRemoved(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, TLS: true})
	whole, keys := cluster.MountPath(0), t.TempDir()
	check(t, errors.Join(os.Mkdir(whole+"/heron", 0o755), os.Mkdir(whole+"/egret", 0o755)))
	var said string
	issue := func(name string) (*credential.Credential, error) {
		file := filepath.Join(keys, name)
		out, err := exec.Command(labtest.Binary(t), "credential", "issue", name, "--role", "render", "--subtree", "/heron", "--subtree", "/egret", "--out", file, "--dir", cluster.Dir).CombinedOutput()
		if said = string(out); err != nil {
			return nil, fmt.Errorf("%w: %s", err, out)
		}
		return credential.Load(file)
	}
	first, err := issue("first")
	check(t, errors.Join(err, os.Rename(whole+"/egret", whole+"/withdrawn")))
	if _, err := issue("moved"); err == nil {
		t.Error("a directory was granted by its former path")
	}
	check(t, os.Remove(whole+"/withdrawn"))
	next, err := issue("next")
	check(t, err)
	_, err = first.Renewed(next)
	check(t, errors.Join(err, os.Mkdir(whole+"/egret", 0o755)))
	if strings.Contains(said, "Warning") {
		t.Errorf("a sound renewal says %q", said)
	}
	if _, err := issue("remade"); err != nil || !strings.Contains(said, "cannot renew first") {
		t.Errorf("with a new directory at the path, it says %q: %v", said, err)
	}
}
