package e2e

import (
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

// copyDisks copies the directories of meta nodes as they are at one moment.
func copyDisks(t *testing.T, cluster *local.Cluster, nodes []local.Node) (dir string) {
	dir = t.TempDir()
	for _, node := range nodes {
		check(t, cluster.Pause(node))
	}
	for _, node := range nodes {
		check(t, os.CopyFS(filepath.Join(dir, node.String()), os.DirFS(cluster.DataDir(node))))
	}
	for _, node := range nodes {
		check(t, cluster.Resume(node))
	}
	return dir
}

// forceBack starts two of a crew of three on the copies of their disks, and follows the runbook.
func forceBack(t *testing.T, cluster *local.Cluster, crew []local.Node, copies string) {
	for _, node := range crew {
		check(t, errors.Join(cluster.Kill(node), os.RemoveAll(cluster.DataDir(node))))
	}
	for _, node := range crew[:2] {
		check(t, os.CopyFS(cluster.DataDir(node), os.DirFS(filepath.Join(copies, node.String()))))
		check(t, cluster.Start(node))
	}
	labtest.Eventually(t, patience, func() error {
		if _, stderr, code := run(t, "force-recovery", cluster.Address(crew[0]), "--accept-data-loss"); code != 0 {
			return errors.New(stderr)
		}
		return nil
	})
	labtest.Eventually(t, patience, func() error {
		if text := succeeds(t, "status", "--dir", cluster.Dir); !strings.Contains(text, "realmfs accept-recovery") {
			return fmt.Errorf("status says:\n%s", text)
		}
		return nil
	})
	check(t, cluster.Start(crew[2]))
}

// The crew that goes back has the top directory. The other has the timeline.
func TestMountsOutliveARecoveryThatLosesConfirmedChanges(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 6, Seats: 3, Stores: 3, Shards: 2, Mounts: 2})
	fails(t, "never had to recover", "accept-recovery", "--dir", cluster.Dir)
	write := func(mount int, name, text string) {
		t.Helper()
		check(t, os.WriteFile(filepath.Join(cluster.MountPath(mount), name), []byte(text), 0o644))
	}
	expect := func(name, want string) {
		t.Helper()
		for _, mount := range cluster.MountPaths() {
			if got, err := os.ReadFile(filepath.Join(mount, name)); err != nil || string(got) != want {
				t.Fatalf("%s in %s holds %q, not %q (%v)", name, mount, got, want, err)
			}
		}
	}
	shot := saveShot(t, cluster.MountPath(0), "shot")
	write(0, "behind", "kept")
	write(0, "level", "kept")
	check(t, os.Mkdir(cluster.MountPath(0)+"/.snap/kept", 0o755))
	crew := cluster.Nodes(local.Meta)[3:]
	copies := copyDisks(t, cluster, crew[:2])
	for _, name := range []string{"behind", "level", "gone"} {
		write(0, name, "lost")
		expect(name, "lost") // Now both kernels have its pages.
	}

	forceBack(t, cluster, crew, copies)
	write(0, "level", "anew") // It has now been written as often as before the recovery.
	expect("level", "anew")
	expect("behind", "kept")
	write(1, "new", "frame")
	expect("new", "frame")
	shot.verify(t, cluster.MountPaths()...)
	if _, err := os.ReadFile(cluster.MountPath(1) + "/gone"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a file that was lost gave %v", err)
	}

	if report := status(t, "--dir", cluster.Dir); report.Healthy || report.Recovery.Accepted {
		t.Errorf("the cluster should wait for an operator: %+v", report.Recovery)
	}
	succeeds(t, "accept-recovery", "--dir", cluster.Dir)
	awaitHealth(t, "--dir", cluster.Dir)
	succeeds(t, "fsck", "--dir", cluster.Dir)
}

func TestAWorkingDirectoryInWhatIsHalfDoneIsNotServed(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 6, Seats: 3, Stores: 3, Shards: 2, Mounts: 1})
	shot := cluster.MountPath(0) + "/shot"
	check(t, os.MkdirAll(shot+"/take", 0o755))
	render := func(text string) {
		check(t, errors.Join(os.WriteFile(shot+"/frame", []byte(text), 0o644), os.WriteFile(shot+"/take/frame", []byte(text), 0o644)))
	}
	render("good")
	check(t, os.Mkdir(shot+"/.snap/good", 0o755))
	render("bad")
	crew := cluster.Nodes(local.Meta)[3:]
	copies := copyDisks(t, cluster, crew[:2])
	succeeds(t, "snapshot", "rollback", "--yes", shot, "good")
	check(t, os.Remove(shot+"/.snap/good"))
	var held []*os.Root
	for _, path := range []string{shot, shot + "/take"} {
		dir, err := os.OpenRoot(path)
		check(t, err)
		defer dir.Close()
		held = append(held, dir)
	}
	frame, err := os.Open(shot + "/frame")
	check(t, err)
	defer frame.Close()
	listing, err := os.Open(shot)
	check(t, err)
	defer listing.Close()
	expect := func(want error) {
		t.Helper()
		if _, err := frame.ReadAt(make([]byte, 1), 0); !errors.Is(err, want) {
			t.Errorf("an open file gives %v, and not %v", err, want)
		}
		_, _ = listing.Seek(0, 0) // It asks nobody.
		if _, err := listing.Readdirnames(0); !errors.Is(err, want) {
			t.Errorf("an open listing gives %v, and not %v", err, want)
		}
		for _, dir := range held {
			if _, err := dir.ReadFile("frame"); !errors.Is(err, want) {
				t.Errorf("a read in %s gives %v, and not %v", dir.Name(), err, want)
			}
		}
	}

	forceBack(t, cluster, crew, copies)
	expect(syscall.ESTALE)
	frames, err := filepath.Glob(shot + ".half-done-*/take/frame")
	if check(t, err); len(frames) != 1 {
		t.Fatalf("the new name leads to %q", frames)
	}
	expect(syscall.ESTALE)
	check(t, os.Rename(filepath.Dir(filepath.Dir(frames[0])), shot))
	expect(nil)
}
