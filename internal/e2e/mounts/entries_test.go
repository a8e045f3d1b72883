package mounts

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/control"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// TestEntriesForEachFile pins how many Raft entries the usual tools cost, and logs their reads at a shard.
func TestEntriesForEachFile(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "tar")
	labtest.NeedTool(t, "rsync")
	const (
		files = 200
		// Directories take some entries. So does work in the background, at a pace set by the clock.
		fixedEntries, entriesPerSecond = 30, 12
	)
	cluster, scratch := labtest.Start(t, local.Options{Mounts: 1, Shards: 1, Stores: 3}), labtest.Dir(t)
	run := func(command string) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", command)
		cmd.Dir, cmd.Env = scratch, append(os.Environ(), "M="+cluster.MountPath(0))
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	entries := func() (sum int) {
		report, err := cluster.Status(t.Context())
		check(t, err)
		for _, group := range report.Groups {
			sum += int(group.Commit)
		}
		return sum
	}
	reads := func() uint64 {
		counters, err := control.Counters(cluster.MountPath(0))
		check(t, err)
		return counters.MetaReads
	}
	check(t, os.Mkdir(filepath.Join(scratch, "tree"), 0o755))
	for i := range files {
		write(t, filepath.Join(scratch, "tree", fmt.Sprint(i)), random(1+50*i))
	}
	run("chown -R 1000:1000 tree || true; tar -cf tree.tar tree")

	for _, test := range []struct {
		command string
		each    int
	}{
		{"tar -C $M -xf tree.tar", 2},
		{"cp -a tree $M/copied", 2},
		// It sets the mode twice, and the owner and the times after the close.
		{"rsync -a tree/ $M/synced", 7},
		{"rm -r $M/copied", 1},
	} {
		before, readsBefore, began := entries(), reads(), time.Now()
		run(test.command)
		got := entries() - before
		t.Logf("%s: %.2f entries and %.2f reads for each file", test.command, float64(got)/files, float64(reads()-readsBefore)/files)
		if most := test.each*files + fixedEntries + int(entriesPerSecond*time.Since(began).Seconds()); got > most {
			t.Errorf("%s took %d entries for %d files, and should take %d at most", test.command, got, files, most)
		}
	}
	run("diff -r tree $M/tree; diff -r tree $M/synced")
}
