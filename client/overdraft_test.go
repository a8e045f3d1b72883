package client_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

func TestWriteBacksOverdrawTheBacklogOnlyInAnOutageAndWithinABound(t *testing.T) {
	const backlog = 2 * mib
	for name, c := range map[string]struct {
		begin, end  func(*world)
		least, most int64
	}{
		"a long outage": {func(w *world) {
			for _, store := range w.Stores {
				store.Kill()
			}
			time.Sleep(3 * time.Minute)
		}, func(w *world) {
			for _, store := range w.Stores {
				store.Start()
			}
		}, 7 * backlog, 9 * backlog},
		"a slow link": {func(w *world) { w.Net.Throttle("a", mib/4) }, func(*world) {}, 0, 2 * backlog},
	} {
		t.Run(name, func(t *testing.T) {
			runWith(t, sim.Options{Stores: 3, DirtyBytes: backlog}, func(w *world) {
				pages, saved := noise(1, 10*backlog), make(chan error, 1)
				f := w.open(w.a, "cache", os.O_CREATE|os.O_RDWR)
				w.ok(errors.Join(f.Truncate(w.ctx, uint64(len(pages))), f.Sync(w.ctx), second(w.a.StatFS(w.ctx))))
				c.begin(w)
				go func() {
					var err error
					for at := 0; at < len(pages) && err == nil; at += mib {
						_, err = f.Write(w.ctx, client.Write{Data: pages[at:][:mib], Offset: int64(at), WriteBack: true, Within: true})
					}
					saved <- err
				}()
				time.Sleep(3 * time.Second)
				if dirty := w.a.Counters().DirtyBytes; dirty < c.least || dirty > c.most {
					t.Errorf("the log has %d MiB", dirty/mib)
				}
				c.end(w)
				w.ok(errors.Join(<-saved, f.Close(w.ctx)))
				w.holds(w.b, "cache", pages)
			})
		})
	}
}
