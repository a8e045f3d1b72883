package client_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

func TestADirectoryThatOutgrowsTheCacheIsStillReadByPages(t *testing.T) {
	const count = 3000
	runWith(t, sim.Options{Shards: 1, CacheBytes: 1 << 20}, func(w *world) {
		name := func(i int) string { return fmt.Sprintf("%04d", i) }
		var makers errgroup.Group
		makers.SetLimit(100)
		for i := range count {
			makers.Go(func() error { return w.b.FS().Symlink(w.ctx, "target", name(i)) })
		}
		w.ok(makers.Wait())
		time.Sleep(quiet)
		look := func(name string) {
			w.stat(w.a, name)
			w.fails(second(w.a.FS().Stat(w.ctx, name+".tmp")), syscall.ENOENT)
		}
		listAndLook := func() {
			seen := 0
			for after, more := "", true; more; {
				page, err := w.a.List(w.ctx, client.Root, after, 0, false)
				w.ok(err)
				for _, entry := range page.Entries {
					if after, seen = entry.Name, seen+1; after != name(seen-1) {
						t.Fatalf("entry %d is %s", seen-1, after)
					}
					w.stat(w.a, after)
				}
				more = page.More
			}
			w.atMost("entries left out", uint64(count-seen), 0)
		}
		for range 2 {
			w.atMost("reads for ls -l", w.cost(listAndLook).MetaReads, 10)
		}
		w.atMost("reads for all names in order", w.cost(func() {
			for i := range count {
				look(name(i))
			}
		}).MetaReads, 80)
		for _, i := range rand.Perm(count)[:100] {
			look(name(i))
		}
	})
}
