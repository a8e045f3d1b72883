package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

func TestATruncationThatEndsARecalledWriteTakesTheLeaseAgain(t *testing.T) {
	run(t, func(w *world) {
		f, call := w.open(w.a, "f", create), &markedRun{}
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("a"), More: true, Call: call})))
		other, rival := w.open(w.a, "f", os.O_WRONLY), w.open(w.b, "f", os.O_WRONLY)
		written := background(func() error { return second(rival.WriteAt(w.ctx, []byte("b"), 0)) })
		time.Sleep(time.Second) // The lease has been recalled, and stays for the write.
		call.over.Store(true)
		w.ok(other.Truncate(w.ctx, 0))
		w.ok(written())
		for _, file := range []*client.File{other, f, rival} {
			w.ok(file.Close(w.ctx))
		}
	})
}
