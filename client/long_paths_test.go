package client_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Together the paths are longer than a message may be, though the things that have them are few.
func TestListsAreWholeHoweverLongTheirPathsAre(t *testing.T) {
	const depth, count = 600, 60
	run(t, func(w *world) {
		dirs := w.descend(strings.Repeat("d", 255), depth)[depth-count:]
		for i, dir := range dirs {
			w.ok(second(w.a.CreateSnapshot(w.ctx, dir, "s", client.SnapshotOptions{})))
			w.ok(second(w.a.AddSchedule(w.ctx, dir, client.Schedule{Name: fmt.Sprint(i), Pattern: "none", Every: time.Hour, Last: 1})))
			w.ok(w.a.SetQuota(w.ctx, dir, mib, 0))
		}

		isWhole := func(what string, paths []string) {
			t.Helper()
			seen := map[int]int{}
			for _, path := range paths {
				seen[len(path)/256]++
			}
			for level := depth - count + 1; level <= depth; level++ {
				if seen[level] != 1 || len(paths) != count {
					w.t.Fatalf("of %d %s, %d have a path of %d names", len(paths), what, seen[level], level)
				}
			}
		}
		isWhole("snapshots", w.snapshotPaths())
		isWhole("schedules", w.schedulePaths())
		above, below := w.quotaPaths(dirs[count-1])
		isWhole("quotas above", above)
		isWhole("quotas below", below)
	})
}

func (w *world) snapshotPaths() (paths []string) {
	request := &pb.CatalogRequest{}
	for more := true; more; more = len(request.Resume) > 0 {
		page, err := wire.Catalog.Ask(w.ctx, w.Router, realm.Timeline, request)
		w.ok(err)
		for _, found := range page.Realms {
			paths = append(paths, string(found.Path))
		}
		request.Resume = page.Resume
	}
	return paths
}

func (w *world) schedulePaths() (paths []string) {
	schedules, err := w.b.Schedules(w.ctx)
	w.ok(err)
	for _, s := range schedules {
		paths = append(paths, s.Path)
	}
	return paths
}

func (w *world) quotaPaths(deepest client.Node) (above, below []string) {
	quotas, err := w.b.Quotas(w.ctx, deepest)
	w.ok(err)
	for _, q := range quotas {
		above = append(above, q.Path)
	}
	for after, more := uint64(0), true; more; {
		quotas, more, err = w.b.QuotasBelow(w.ctx, client.Root, after)
		w.ok(err)
		for _, q := range quotas {
			below, after = append(below, q.Path), q.Dir
		}
	}
	return above, below
}

// descend makes directories with one name, each in the one before, and returns them.
func (w *world) descend(name string, depth int) (dirs []client.Node) {
	for dir := client.Root; len(dirs) < depth; dirs = append(dirs, dir) {
		made, err := w.a.Make(w.ctx, client.Place{Dir: dir, Name: name}, client.Spec{Mode: syscall.S_IFDIR | 0o755})
		w.ok(err)
		dir = made.Node
	}
	return dirs
}

// The paths at which one version shows are longer than a message may be.
func TestFsckNamesALostFileHoweverLongItsPathsAre(t *testing.T) {
	const depth, snapshots = 600, 60
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		dir := w.descend(strings.Repeat("d", 255), depth)[depth-1]
		f, err := w.a.Open(w.ctx, client.Place{Dir: dir, Name: "frame"}, client.OpenOptions{Flags: create})
		w.ok(err)
		w.write(f, 0, noise(1, 100))
		w.write(f, 2*mib, noise(2, 100))
		w.ok(f.Close(w.ctx))
		for i := range snapshots {
			w.ok(second(w.a.CreateSnapshot(w.ctx, dir, fmt.Sprint(i), client.SnapshotOptions{})))
		}
		lost := w.loseAllData().LostFiles
		w.equal("names of the lost file", len(lost), snapshots+1)
		for _, file := range lost {
			w.equal("what is lost in snapshot "+file.Snapshot, file.Ranges, []admin.LostRange{{Length: 100}, {Offset: 2 * mib, Length: 100}})
		}
	})
}
