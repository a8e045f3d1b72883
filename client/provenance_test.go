package client_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/realmfs/realmfs/client"
)

// The answer to such a step lacks the inodes of all shards but one.
func TestAStepAcrossShardsHidesNoWriterFromTheNext(t *testing.T) {
	for _, interloper := range []bool{false, true} {
		t.Run(fmt.Sprint("an interloper: ", interloper), func(t *testing.T) {
			run(t, func(w *world) {
				task := &client.Task{Take: client.TakeTask{Take: 1, Task: 1}}
				inTask := client.WithOrigin(w.ctx, &client.Origin{Tasks: []*client.Task{task}})
				x, y := w.twoShards()
				paths := []string{x + "/frame", y + "/frame"}
				var own, others []*client.File
				for _, path := range paths {
					own, others = append(own, w.open(w.a, path, create)), append(others, w.open(w.a, path, os.O_WRONLY))
				}
				taskWrites := func(i int) { w.ok(second(own[i].Append(inTask, []byte("good")))) }
				interleaved := taskWrites
				if interloper {
					interleaved = func(i int) { w.write(others[i], 0, []byte("b")) }
					taskWrites(0)
					taskWrites(1)
					w.ok(w.a.Sync(w.ctx))
				}
				w.equal("steps across shards", w.cost(func() {
					interleaved(0)
					interleaved(1)
					interleaved(0)
					w.ok(w.a.Sync(w.ctx))
				}).CrossShardSteps, 1)

				for i, path := range paths {
					taskWrites(i)
					w.ok(own[i].Close(w.ctx))
					w.ok(others[i].Close(w.ctx))
					w.equal(path+" has bytes of others", w.stat(w.b, path).Provenance().Stamp.Mixed, interloper)
				}
			})
		})
	}
}
