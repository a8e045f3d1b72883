package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire"
)

func createBackup(t *testing.T, cluster *local.Cluster, to string) (report backup.Report) {
	t.Helper()
	check(t, json.Unmarshal([]byte(succeeds(t, "backup", "create", "--dir", cluster.Dir, "--to", to, "--keep", "1", "--json")), &report))
	return report
}

func destroyMetas(t *testing.T, cluster *local.Cluster) {
	for _, node := range cluster.Nodes(local.Meta) {
		check(t, errors.Join(cluster.Kill(node), os.RemoveAll(cluster.DataDir(node))))
	}
}

// reel saves numbered frames, one after another, until a save fails or it is stopped.
type reel struct {
	name  string
	saved atomic.Int64
}

func (r *reel) frame(mount string, n int64) (path string, contents []byte) {
	return filepath.Join(mount, r.name, fmt.Sprint(n)), bytes.Repeat(fmt.Appendf(nil, "%s %d,", r.name, n), 2000)
}

func (r *reel) save(mount string, stopped *atomic.Bool) {
	for ; !stopped.Load(); time.Sleep(10 * time.Millisecond) {
		path, contents := r.frame(mount, r.saved.Load())
		if os.WriteFile(path, contents, 0o644) != nil {
			return
		}
		r.saved.Add(1)
	}
}

// verify expects the first frames, from least to most of them, and perhaps one more that is still empty.
func (r *reel) verify(t *testing.T, mount string, least, most int64) {
	t.Helper()
	names, err := os.ReadDir(filepath.Join(mount, r.name))
	check(t, err)
	found := int64(len(names))
	if found < least || found > most+1 {
		t.Fatalf("%s has %d frames, and should have from %d to %d", r.name, found, least, most+1)
	}
	for n := range found {
		path, want := r.frame(mount, n)
		got, err := os.ReadFile(path)
		if open := n == found-1 && n >= least && len(got) == 0; err != nil || !bytes.Equal(got, want) && !open {
			t.Fatalf("%s has %d wrong bytes: %v", path, len(got), err)
		}
	}
}

// The restore runs once for each meta node, as it does on separate machines.
func TestMountsOutliveTheLossOfEveryMetaDiskUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 6, Seats: 3, Stores: 4, Shards: 3, Mounts: 2, TLS: true})
	mounts, vault := cluster.MountPaths(), filepath.Join(t.TempDir(), "vault")
	shot, removed := saveShot(t, mounts[0], "shot"), saveShot(t, mounts[1], "removed")
	var savers sync.WaitGroup
	var stopped atomic.Bool
	defer stopped.Store(true)
	reels := []*reel{{name: "a"}, {name: "b"}, {name: "c"}, {name: "d"}}
	for i, r := range reels {
		check(t, os.Mkdir(filepath.Join(mounts[0], r.name), 0o755))
		savers.Go(func() { r.save(mounts[i%2], &stopped) })
	}
	progress := func() (saved []int64) {
		for _, r := range reels {
			saved = append(saved, r.saved.Load())
		}
		return saved
	}
	labtest.Eventually(t, patience, func() error {
		if saved := progress(); slices.Min(saved) < 10 {
			return fmt.Errorf("the reels have %v frames", saved)
		}
		return nil
	})
	least := progress()
	made := createBackup(t, cluster, vault)
	most := progress()

	check(t, errors.Join(os.Remove(mounts[0]+"/shot/.snap/review"), os.WriteFile(mounts[0]+"/shot/frame", []byte("later"), 0o644)))
	removed.verify(t, mounts...)
	check(t, errors.Join(os.Remove(mounts[1]+"/removed/.snap/review"), os.RemoveAll(mounts[1]+"/removed")))
	saveShot(t, mounts[0], "new").verify(t, mounts...) // Its names are used again after the restore.
	for _, mount := range mounts {                     // Now both kernels have the pages that will be lost.
		_, err := os.ReadFile(mount + "/shot/frame")
		check(t, err)
	}
	awaitReport(t, cluster, func(r admin.Report) bool { return r.BackupBytes == 4*3*frameSize && r.LastBackup.Number == made.Number })
	stolen := filepath.Join(t.TempDir(), "stolen.pem")
	succeeds(t, "credential", "issue", "stolen", "--role", "render", "--dir", cluster.Dir, "--out", stolen)
	succeeds(t, "credential", "revoke", "stolen", "--dir", cluster.Dir)
	awaitMetrics(t, cluster, fmt.Sprint("realmfs_cluster_last_backup_timestamp_seconds ", time.Duration(made.Time.UnixNano()).Seconds()))
	restoreNode := func(node local.Node) []string {
		return []string{
			"backup", "restore", "--from", vault, "--yes", "--data", cluster.DataDir(node), "--advertise", cluster.Address(node),
			"--credential", cluster.Credential(),
		}
	}
	fails(t, "is running", restoreNode(meta0)...)

	destroyMetas(t, cluster)
	stopped.Store(true)
	waiting := progress()
	for _, node := range cluster.Nodes(local.Meta) {
		succeeds(t, restoreNode(node)...)
	}
	for _, node := range cluster.Nodes(local.Meta) {
		check(t, cluster.Start(node))
	}
	savers.Wait()
	awaitReport(t, cluster, func(r admin.Report) bool { return r.Healthy && r.Recovery != nil && r.Recovery.Backup == made.Number })
	check(t, allRefuse(t.Context(), cluster, stolen))
	shot.verify(t, mounts...)
	removed.verify(t, mounts...)
	for i, r := range reels {
		for n := waiting[i]; n <= r.saved.Load(); n++ { // A save that waited out the loss may have been made after the restore.
			path, _ := r.frame(mounts[0], n)
			check(t, os.RemoveAll(path))
		}
		r.verify(t, mounts[0], least[i], most[i])
		r.verify(t, mounts[1], least[i], most[i])
	}
	succeeds(t, "fsck", "--dir", cluster.Dir)
	saveShot(t, mounts[1], "new").verify(t, mounts...)

	succeeds(t, "accept-recovery", "--dir", cluster.Dir)
	for _, name := range []string{"shot", "removed", "new"} {
		check(t, os.Remove(filepath.Join(mounts[0], name, ".snap/review")))
	}
	for _, name := range []string{"shot", "removed", "new", "a", "b", "c", "d"} {
		check(t, os.RemoveAll(filepath.Join(mounts[0], name)))
	}
	succeeds(t, "backup", "expire", fmt.Sprint(made.Number), "--dir", cluster.Dir, "--yes")
	awaitReport(t, cluster, func(r admin.Report) bool { return r.StoredBytes == 0 && r.TrimBacklog == 0 })
	succeeds(t, "fsck", "--dir", cluster.Dir)
}

func awaitReport(t *testing.T, cluster *local.Cluster, good func(admin.Report) bool) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		if report := status(t, "--dir", cluster.Dir); !good(report) {
			return fmt.Errorf("status says %+v", report)
		}
		return nil
	})
}

func TestRestoreRefusesBadBackupsAndUpServesAGoodOne(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Stores: 3, Shards: 1, Mounts: 1})
	stranger := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Shards: 1})
	dir := t.TempDir()
	older, foreign := createBackup(t, cluster, dir+"/older"), createBackup(t, stranger, dir+"/foreign")
	fails(t, "another cluster", "backup", "create", "--dir", cluster.Dir, "--to", dir+"/foreign")
	fails(t, "in a realmfs mount", "backup", "create", "--dir", cluster.Dir, "--to", cluster.MountPath(0)+"/new/vault")
	fails(t, "--keep must be", "backup", "create", "--dir", cluster.Dir, "--to", dir, "--keep", "32")
	shot := saveShot(t, cluster.MountPath(0), "shot")
	good := createBackup(t, cluster, dir+"/good")
	check(t, filepath.WalkDir(dir+"/good", func(path string, entry fs.DirEntry, err error) error {
		if info, _ := entry.Info(); info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
		return err
	}))
	restore := func(from string) []string {
		return []string{"backup", "restore", "--dir", cluster.Dir, "--from", from, "--yes"}
	}
	fails(t, "is running", restore(good.Path)...)
	labtest.Eventually(t, patience, func() error {
		note, err := store.ReadNote(vfs.Default, cluster.DataDir(local.Node{Kind: local.Store}))
		if err == nil && !wire.BackupExpired(note.Backups, older.Number) {
			err = fmt.Errorf("a store has the note %v", note)
		}
		return err
	})
	succeeds(t, "down", "--dir", cluster.Dir)
	fails(t, "still has metadata", restore(good.Path)...)
	destroyMetas(t, cluster)

	fails(t, "has expired", restore(older.Path)...)
	fails(t, "another cluster", restore(foreign.Path)...)
	fails(t, "no backup to read", restore(dir+"/absent")...)
	fails(t, "nothing was changed", "backup", "restore", "--dir", cluster.Dir, "--from", good.Path)
	for _, name := range []string{"manifest", "group-0", "group-1"} {
		path := filepath.Join(good.Path, name)
		sound, err := os.ReadFile(path)
		check(t, err)
		for _, at := range []int{5, len(sound) - 1} {
			flipped := bytes.Clone(sound)
			flipped[at] ^= 1
			for _, spoilt := range [][]byte{flipped, sound[:at], append(bytes.Clone(sound), sound...)} {
				check(t, os.WriteFile(path, spoilt, 0o600))
				fails(t, "is damaged", restore(dir+"/good")...)
			}
		}
		check(t, os.Remove(path))
		fails(t, name, restore(dir+"/good")...)
		check(t, os.WriteFile(path, sound, 0o600))
	}
	if _, err := os.Stat(cluster.DataDir(meta0)); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a restore that was refused made a data directory: %v", err)
	}

	succeeds(t, restore(dir+"/good")...)
	succeeds(t, restore(dir+"/good")...)
	succeeds(t, "up", "--dir", cluster.Dir, "--detach")
	awaitHealth(t, "--dir", cluster.Dir)
	shot.verify(t, cluster.MountPath(0))
	succeeds(t, "fsck", "--dir", cluster.Dir)
}
