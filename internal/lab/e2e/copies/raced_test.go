package copies

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/purge"
)

// A command has examined shot/pass/frame, and waits for its writer to close it. Each change comes then, and so just before the removal.
func TestNothingGoesThatChangesAfterItWasExamined(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3, Mounts: 2})
	for how, begin := range map[string]func(t *testing.T, top string) (finish func() error){
		"purge": beginPurge, "sync removes": beginSync(`touch other`), "sync replaces": beginSync(`mkdir -p shot/pass; echo older >shot/pass/frame`),
	} {
		for name, c := range map[string]struct{ change, stays, has string }{
			"a save by rename":  {`echo saved >../new; mv ../new shot/pass/frame`, "shot/pass/frame", "saved\n"},
			"a save in place":   {`echo more >>shot/pass/frame`, "shot/pass/frame", "halfmore\n"},
			"a move of its own": {`mv shot/pass ../moved`, "../moved/frame", "half"},
			"a move of the top": {`mv shot ../moved`, "../moved/pass/frame", "half"},
			"no close":          {"", "shot/pass/frame", "half"},
		} {
			t.Run(how+"/"+name, func(t *testing.T) {
				t.Parallel()
				here, there := filepath.Join(cluster.MountPath(0), how, name, "top"), filepath.Join(cluster.MountPath(1), how, name, "top")
				check(t, os.MkdirAll(there+"/shot/pass", 0o755), os.Symlink("nowhere", there+"/shot/pass/first"))
				frame := beginFrame(t, there+"/shot/pass/frame")
				finish := begin(t, here)
				eventually(t, func() bool { _, err := os.Lstat(there + "/shot/pass/first"); return errors.Is(err, fs.ErrNotExist) }, "nothing has gone")
				if c.change != "" {
					labtest.Shell(t, there, c.change)
					check(t, frame.Close())
				}
				err := finish()
				if left, lost := os.ReadFile(there + "/" + c.stays); err == nil || string(left) != c.has {
					t.Errorf("the command gave %v, and the frame has %q (%v)", err, left, lost)
				}
			})
		}
	}
}

func beginPurge(t *testing.T, top string) func() error {
	tree, err := purge.Open(top + "/shot")
	check(t, err)
	done := make(chan error, 1)
	go func() {
		defer tree.Close()
		done <- tree.Remove()
	}()
	return func() error { return <-done }
}

func beginSync(makeSource string) func(*testing.T, string) func() error {
	return func(t *testing.T, top string) func() error {
		source := labtest.Dir(t)
		labtest.Shell(t, source, makeSource)
		cmd := command(t, "--delete", source, top)
		check(t, cmd.Start())
		return cmd.Wait
	}
}

func TestADirectoryThatHasLeftAPurgedTreeKeepsItsSnapshotsAndSubdirectories(t *testing.T) {
	t.Parallel()
	top := labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3, Mounts: 1}).MountPath(0)
	labtest.Shell(t, top, `mkdir -p shot/pass/empty shot/pass/.snap/s; mv shot/pass moved`)
	inodes := map[string]uint64{}
	for _, dir := range []string{top, top + "/moved"} {
		page, _, err := control.List(dir, "")
		check(t, err)
		for _, entry := range page {
			inodes[entry.Name] = entry.Ino
		}
	}
	snapshot, err := control.FindSnapshot(top+"/moved", "s")
	check(t, err)
	for _, tree := range strings.Fields("shot moved") {
		want, within := error(client.ErrUnexpected), control.Within{Top: inodes[tree]}
		if tree == "moved" {
			want = nil
		}
		if err := control.DeleteSnapshotWithin(top+"/moved", snapshot, within); !errors.Is(err, want) {
			t.Errorf("deleting the snapshot within %s gave %v", tree, err)
		}
		if err := control.RemoveDir(top+"/moved", "empty", inodes["empty"], within); !errors.Is(err, want) {
			t.Errorf("removing the directory within %s gave %v", tree, err)
		}
	}
}
