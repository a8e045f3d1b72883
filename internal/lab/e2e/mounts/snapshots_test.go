package mounts

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/mount/control"
)

var snapshotScenarios = []scenario{
	{"a dirty file moves between realms", testDirtyMove},
	{"flush takes in unconfirmed writes", testFlush},
	{"a split write is in a snapshot whole or not at all", testWholeWrites},
	{"the end of a write is observed", testObservedWrites},
	{"a stalled write holds up nothing", testStalledWrite},
	{"each piece under RWF_DSYNC is confirmed", testSynchronousPieces},
	{"a splice is no part of the next write", testSpliceBeforeWrite},
	{"mapped stores precede later changes", testStoresPrecedeChanges},
	{"so do stores to pages that were never read", testStoresToWrittenPages},
	{"many snapshots with odd names", testManySnapshots},
	{"the next snapshot is warm, and has its own bytes", testNextSnapshotIsWarm},
	{"a listing of a deleted snapshot is whole or fails", testListingOfDeletedSnapshot},
	{"a listing shows no half of a rollback", testListingBesideRollback},
	{"a directory that a rollback takes away does not list as empty", testListingOfWhatARollbackRemoves},
}

func testDirtyMove(t *testing.T, d dirs) {
	for i, mover := range []string{d.a, d.b} {
		one, two := fmt.Sprint("/one", i), fmt.Sprint("/two", i)
		check(t, errors.Join(os.Mkdir(d.a+one, 0o755), os.Mkdir(d.a+two, 0o755)))
		file := open(t, d.a+one+"/frame", os.O_CREATE|os.O_WRONLY)
		writeAt(t, file, 0, "first")
		check(t, file.Sync())
		check(t, errors.Join(os.Mkdir(d.b+one+"/.snap/before", 0o755), os.Mkdir(d.b+two+"/.snap/before", 0o755)))
		writeAt(t, file, 0, "dirty")
		check(t, os.Rename(mover+one+"/frame", mover+two+"/frame"))
		writeAt(t, file, 5, " moved")
		check(t, file.Sync())
		check(t, errors.Join(os.Mkdir(d.b+one+"/.snap/after", 0o755), os.Mkdir(d.b+two+"/.snap/after", 0o755)))
		writeAt(t, file, 0, "final")
		check(t, file.Close())
		for _, mount := range []string{d.a, d.b} {
			wantFile(t, mount+one+"/.snap/before/frame", "first")
			wantMissing(t, mount+two+"/.snap/before/frame")
			wantMissing(t, mount+one+"/.snap/after/frame")
			wantFile(t, mount+two+"/.snap/after/frame", "dirty moved")
			wantFile(t, mount+two+"/frame", "final moved")
		}
	}
}

func testFlush(t *testing.T, d dirs) {
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
	for i := range 5 {
		want := random(1000)
		writeAt(t, file, 0, want)
		// Not through the command: starting one would close a copy of the file.
		_, err := control.CreateSnapshot(d.b, fmt.Sprint(i), 20*time.Second)
		check(t, err)
		writeAt(t, file, 0, "late")
		wantFile(t, fmt.Sprint(d.b, "/.snap/", i, "/frame"), want)
	}
}

func testWholeWrites(t *testing.T, d dirs) {
	const size = 3<<20 + 1000
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
	together(t, repeat(hammerTime, func(i int) error {
		_, err := file.WriteAt([]byte(strings.Repeat(string(rune('a'+i%26)), size)), 0)
		return err
	}), repeat(hammerTime, func(i int) error {
		path := fmt.Sprint(d.b, "/.snap/", i)
		err := os.Mkdir(path, 0o755)
		data, readErr := os.ReadFile(path + "/frame")
		if len(data) > 0 && strings.Count(string(data), string(data[0])) != size {
			return fmt.Errorf("%s holds part of a write", path)
		}
		return errors.Join(err, readErr, os.Remove(path))
	}))
}

func testManySnapshots(t *testing.T, d dirs) {
	var want []string
	for i := range 70 {
		want = append(want, fmt.Sprint(i, "\xff\n", strings.Repeat("<", 220)))
		_, err := control.CreateSnapshot(d.a, want[i], 0)
		check(t, err)
	}
	snapshots, err := control.Snapshots(d.b)
	check(t, err)
	entries, err := os.ReadDir(d.b + "/.snap")
	if err != nil || len(entries) != len(want) || len(snapshots) != len(want) {
		t.Fatalf("%d in .snap and %d in the list: %v", len(entries), len(snapshots), err)
	}
	for i, s := range snapshots {
		if s.Name != want[i] {
			t.Fatalf("snapshot %d is called %q", i, s.Name)
		}
	}
}
