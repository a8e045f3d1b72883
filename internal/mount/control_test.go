package mount

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// sharedMount has root's directories, and an ordinary user who sends control commands.
type sharedMount struct {
	*testing.T
	*client.Client
}

func withSharedMount(t *testing.T, test func(sharedMount)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(sharedMount{t, sim.Start(t, sim.Options{Shards: 1}).Connect("mount")}) })
}

func (m sharedMount) ok(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// in returns the user in a directory.
func (m sharedMount) in(dir string) controlled {
	id, err := m.FS().Resolve(m.Context(), dir)
	m.ok(err)
	r := &request{fileSystem: &fileSystem{client: m.Client}, ctx: m.Context(), node: newTable().Permanent(client.Attr{Node: id})}
	r.caller.Uid, r.caller.Gid = uint32(os.Geteuid())+1, 1000
	return controlled{request: r}
}

func (m sharedMount) snapshot(dir, name string) uint64 {
	taken, err := m.CreateSnapshot(m.Context(), m.in(dir).here(), name, client.SnapshotOptions{})
	m.ok(err)
	return taken.Sequence
}

func TestListingSnapshotsTakesTheRightToSearch(t *testing.T) {
	withSharedMount(t, func(m sharedMount) {
		m.ok(m.FS().Mkdir(m.Context(), "shot", 0o744))
		m.snapshot("shot", "secret")
		if page, _, err := m.in("shot").Snapshots(0, 9); !errors.Is(err, syscall.EACCES) {
			m.Errorf("the list has %d: %v", len(page), err)
		}
	})
}

func TestOnlyTheSnapshotsOfADirectoryAreMeasuredThere(t *testing.T) {
	withSharedMount(t, func(m sharedMount) {
		m.ok(m.FS().Mkdir(m.Context(), "open", 0o755))
		m.ok(m.FS().Mkdir(m.Context(), "closed", 0o700))
		var s []uint64
		for i, dir := range []string{"open", "closed", "open", "open", "open", "open", "open", "closed"} {
			m.ok(m.FS().WriteFile(m.Context(), dir+"/frame", make([]byte, 100_000+i)))
			s = append(s, m.snapshot(dir, fmt.Sprint(i)))
			m.ok(m.FS().Unlink(m.Context(), dir+"/frame"))
		}
		m.ok(m.Sync(m.Context()))
		asked := []uint64{s[6], s[1], s[0], s[7], s[6]} // They lie on two pages of the list.
		want, err := m.Exclusive(m.Context(), asked)
		if err != nil || slices.Contains(want, 0) {
			m.Fatal(want, err)
		}
		want[1], want[3] = 0, 0
		if got, err := m.in("open").Exclusive(asked); err != nil || !slices.Equal(got, want) {
			m.Errorf("the user is told %v, not %v: %v", got, want, err)
		}
	})
}

func TestADiffsProgressCountsNoHiddenName(t *testing.T) {
	withSharedMount(t, func(m sharedMount) {
		m.ok(m.FS().Mkdir(m.Context(), "show", 0o755))
		m.ok(m.FS().Mkdir(m.Context(), "show/closed", 0o700))
		before := m.snapshot("show", "before")
		for _, path := range []string{"show/notes", "show/closed/a", "show/closed/b"} {
			m.ok(m.FS().WriteFile(m.Context(), path, nil))
		}
		var counted uint64
		changes, err := m.in("show").Diff("", before, 0, client.DiffOptions{Progress: func(names uint64) { counted = names }})
		if err != nil || len(changes) != 1 || counted != 1 {
			m.Errorf("%d names were counted for %v: %v", counted, changes, err)
		}
	})
}

// A few names far down have far longer paths than anything that the shards send.
func TestADiffStopsWhenItsMemoryIsRefusedUnlessItIsRoots(t *testing.T) {
	withSharedMount(t, func(m sharedMount) {
		const files, allowed = 100, 500_000
		deep := "show" + strings.Repeat("/"+strings.Repeat("x", 250), 15)
		m.ok(m.FS().MkdirAll(m.Context(), deep, 0o755))
		before := m.snapshot("show", "before")
		m.ok(m.FS().Mkdir(m.Context(), deep+"/new", 0o755))
		for i := range files {
			m.ok(m.FS().Symlink(m.Context(), "frame", fmt.Sprint(deep, "/new/", i)))
		}
		var reserved atomic.Int64
		options := client.DiffOptions{Reserve: func(bytes int) error {
			if reserved.Add(int64(bytes)) > allowed {
				return syscall.ENOMEM
			}
			return nil
		}}
		user := m.in("show")
		if changes, err := user.Diff("", before, 0, options); !errors.Is(err, syscall.ENOMEM) || len(changes) > 0 {
			m.Errorf("the user got %d changes: %v", len(changes), err)
		}
		user.caller.Uid = 0
		if changes, err := user.Diff("", before, 0, options); err != nil || len(changes) != 1+files {
			m.Errorf("root got %d changes: %v", len(changes), err)
		}
	})
}

func TestARollbackChangesNothingIfTheMemoryForItsDiffIsRefused(t *testing.T) {
	withSharedMount(t, func(m sharedMount) {
		m.ok(m.FS().Mkdir(m.Context(), "shot", 0o755))
		user := m.in("shot")
		before, err := user.snapshot(m.snapshot("shot", "before"))
		m.ok(err)
		m.ok(m.FS().WriteFile(m.Context(), "shot/frame", nil))
		m.ok(m.Sync(m.Context()))
		options := client.RestoreOptions{Reserve: user.metered(func(int) error { return syscall.ENOMEM })}
		if _, err := m.Rollback(m.Context(), user.at(""), before, options); !errors.Is(err, syscall.ENOMEM) {
			m.Errorf("it gave %v", err)
		}
		_, err = m.FS().ReadFile(m.Context(), "shot/frame")
		m.ok(err)
	})
}
