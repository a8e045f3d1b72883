package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

func TestTwoRewritesThroughTheKernelTakeTurns(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		paths := []string{x + "/frame", y + "/frame"}
		rewrite := func(caller uint64, node client.Node) func() error {
			return background(func() error {
				f, err := w.a.OpenNode(w.ctx, node, client.OpenOptions{Flags: os.O_WRONLY | os.O_TRUNC, Caller: &caller})
				if err == nil {
					time.Sleep(1900 * time.Microsecond)
					_, err = f.Write(w.ctx, client.Write{Data: []byte("new"), Caller: caller})
				}
				if err != nil {
					return err
				}
				return f.Close(w.ctx)
			})
		}
		for _, path := range paths {
			w.save(w.a, path, []byte("the old frame"))
		}
		first, other := w.ref(paths[0]), w.ref(paths[1])
		cost := w.cost(func() {
			one, two := rewrite(1, first), rewrite(2, other)
			w.ok(one())
			w.ok(two())
		})
		w.equal("commits", cost.Commits, uint64(2))
		w.equal("steps across shards", cost.CrossShardSteps, uint64(0))
		for _, path := range paths {
			w.holds(w.b, path, []byte("new"))
		}
	})
}
