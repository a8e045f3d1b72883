//go:build heavy

package client_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
)

// Many threads make their first write to a file each, while one long write() is between two of its pieces.
func TestACrowdOfFirstWritesMakesNoStepTooHeavy(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1500, 2500} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			run(t, func(w *world) {
				files := make([]*client.File, count)
				for i := range files {
					w.save(w.a, fmt.Sprint("tile", i), nil)
					files[i] = w.open(w.a, fmt.Sprint("tile", i), os.O_RDWR)
				}
				frame, piece := w.open(w.a, "frame", create), noise(1, 508<<10)
				w.ok(second(frame.Write(w.ctx, client.Write{Data: piece, More: true, Patience: time.Second})))
				var writers errgroup.Group
				for _, f := range files {
					writers.Go(func() error { return second(f.WriteAt(w.ctx, []byte("tile"), 0)) })
				}
				time.Sleep(900 * time.Millisecond)
				w.ok(second(frame.Write(w.ctx, client.Write{Data: []byte("end"), Offset: int64(len(piece))})))
				w.ok(writers.Wait())
				w.ok(frame.Close(w.ctx))
				for _, f := range files {
					w.ok(f.Close(w.ctx))
				}
				w.holds(w.b, "frame", append(piece, "end"...))
			})
		})
	}
}
