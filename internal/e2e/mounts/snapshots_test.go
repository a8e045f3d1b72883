package mounts

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
)

var snapshotScenarios = []scenario{
	{"a dirty file moves between realms", testDirtyMove},
	{"flush takes in unconfirmed writes", testFlush},
	{"a split write is in a snapshot whole or not at all", testWholeWrites},
	{"many snapshots with odd names", testManySnapshots},
	{"what the kernel keeps of a snapshot is right", testKeptSnapshot},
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
		_, err := control.CreateSnapshot(d.b, fmt.Sprint(i), client.SnapshotOptions{Flush: 20 * time.Second})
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
		_, err := control.CreateSnapshot(d.a, want[i], client.SnapshotOptions{})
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

// testKeptSnapshot has several threads open each file at once, since the first open fills the kernel's pages.
func testKeptSnapshot(t *testing.T, d dirs) {
	want := map[string]string{}
	for i, size := range slices.Repeat([]int{0, 1, 4095, 4096, 4097, 20000, 32 << 10, 32<<10 + 1}, 10) {
		name := fmt.Sprintf("%03d", i)
		want[name] = random(size)
		write(t, d.a+"/"+name, want[name])
	}
	readAll := func() error {
		entries, err := os.ReadDir(d.b + "/.snap/s")
		if err != nil || len(entries) != len(want) {
			return fmt.Errorf("%d names are listed, want %d: %w", len(entries), len(want), err)
		}
		for _, entry := range entries {
			data, err := os.ReadFile(d.b + "/.snap/s/" + entry.Name())
			if err != nil || string(data) != want[entry.Name()] {
				return fmt.Errorf("%s has the wrong %d bytes: %w", entry.Name(), len(data), err)
			}
		}
		return nil
	}
	for round := range 3 {
		check(t, os.Mkdir(d.a+"/.snap/s", 0o755))
		together(t, readAll, readAll, readAll)
		check(t, readAll())
		check(t, os.Remove(d.a+"/.snap/s"))
		wantMissing(t, d.b+"/.snap/s/001")
		// The next snapshot has the same name, and other contents.
		for _, name := range []string{"001", fmt.Sprint("new", round)} {
			want[name] = random(100)
			write(t, d.a+"/"+name, want[name])
		}
	}
}
