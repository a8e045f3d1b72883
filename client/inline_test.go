package client_test

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

const tiny = client.MaxInlineBytes

func runInline(t *testing.T, test func(*world)) {
	runWith(t, sim.Options{Configure: func(config *client.Config) { config.InlineBytes = tiny }}, func(w *world) {
		test(w)
		w.tidy()
		report, err := admin.Fsck(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas), admin.FsckOptions{})
		w.ok(err)
		w.equal("what fsck found", report.Problems, []string{})
	})
}

func TestATinyFileNeedsNoStore(t *testing.T) {
	runInline(t, func(w *world) {
		w.Net.Partition([]string{"a", "b"}, sim.Names(w.Stores))
		w.save(w.a, "f", noise(1, tiny))
		w.holds(w.b, "f", noise(1, tiny))
		w.Net.Heal()
		w.equal("bytes staged for a larger file", w.cost(func() { w.save(w.a, "g", noise(2, tiny+1)) }).StagedBytes > 0, true)
	})
}

func TestATinyFileGrowsAndShrinksUnderSnapshots(t *testing.T) {
	runInline(t, func(w *world) {
		w.mkdir(w.a, "d")
		var states [][]byte
		var data []byte
		resize := func(size int) { data = append(data, make([]byte, max(0, size-len(data)))...)[:size] }
		// A step without a length is a truncation to its offset.
		for i, step := range []struct{ offset, length int }{
			{0, 100}, {50, 10}, {200, 100}, {70, 0}, {3000, 0}, {tiny - 1, 1}, {tiny, 1}, {10, 0}, {5, 1}, {0, 20}, {mib, 1}, {15, 0}, {0, 0},
		} {
			f := w.open([]*client.Client{w.a, w.b}[i%2], "d/f", create)
			if step.length == 0 {
				w.ok(f.Truncate(w.ctx, uint64(step.offset)))
				resize(step.offset)
			} else {
				w.write(f, step.offset, noise(uint64(i), step.length))
				resize(max(len(data), step.offset+step.length))
				copy(data[step.offset:], noise(uint64(i), step.length))
			}
			w.shows(f, data)
			w.ok(f.Sync(w.ctx))
			w.shows(f, data)
			w.ok(f.Close(w.ctx))
			w.mkdir(w.a, fmt.Sprint("d/.snap/", i))
			states = append(states, slices.Clone(data))
		}
		for i, want := range states {
			w.holds(w.b, fmt.Sprintf("d/.snap/%d/f", i), want)
			w.ok(w.a.FS().Rmdir(w.ctx, fmt.Sprint("d/.snap/", i)))
		}
	})
}

func TestATinyFileCountsForAQuota(t *testing.T) {
	runInline(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 150, 0)
		w.save(w.a, "show/f", noise(1, 100))
		w.fails(w.a.FS().WriteFile(w.ctx, "show/g", noise(2, 100)), syscall.EDQUOT)
		w.uses("show", 100, 2)
	})
}

func TestManyTinyFilesInOneStretchFitTheirCommits(t *testing.T) {
	runInline(t, func(w *world) {
		files := make([]*client.File, 1200) // They hold more than a command may.
		for i := range files {
			files[i] = w.open(w.a, fmt.Sprint(i), os.O_WRONLY|os.O_CREATE)
		}
		for i, f := range files {
			w.write(f, 0, noise(uint64(i), tiny))
		}
		for _, f := range files {
			w.ok(f.Close(w.ctx))
		}
		for i := range files {
			w.holds(w.b, fmt.Sprint(i), noise(uint64(i), tiny))
		}
	})
}
