package client_test

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

// markedRun is ended as by a mount's marker: once it has been asked, and its present call is over.
type markedRun struct{ asked, over atomic.Bool }

func (r *markedRun) FindEnd() { r.asked.Store(true) }

func (r *markedRun) Progress() client.Progress {
	if r.over.Load() {
		return client.Returned
	}
	return client.Unclear
}

func (r *markedRun) LatestCall() (client.Progress, uint64) { return r.Progress(), 0 }

// Each route leaves only zeros, or nothing, of what came before it.
var emptyings = map[string]func(w *world) error{
	"an open": func(w *world) error { return w.open(w.a, "f", os.O_WRONLY|os.O_TRUNC).Close(w.ctx) },
	"a mount's open": func(w *world) error {
		options := client.OpenOptions{Flags: os.O_WRONLY | os.O_TRUNC, Caller: new(uint64(7))}
		f, err := w.a.Open(w.ctx, client.Place{Dir: client.Root, Name: "f"}, options)
		if err != nil {
			return err
		}
		return f.Close(w.ctx)
	},
	"a path": func(w *world) error { return w.a.FS().SetAttr(w.ctx, "f", client.AttrChange{Size: new(uint64(0))}) },
	"a punch": func(w *world) error {
		f := w.open(w.a, "f", os.O_WRONLY)
		w.ok(f.Punch(w.ctx, 0, mib, false))
		return f.Close(w.ctx)
	},
}

func TestNoTruncationFallsBetweenThePiecesOfAWrite(t *testing.T) {
	pieces := map[string]client.Write{"kept whole": {More: true}, "confirmed in parts": {Part: true}}
	for route, empty := range emptyings {
		for kind, piece := range pieces {
			t.Run(route+", "+kind, func(t *testing.T) {
				run(t, func(w *world) {
					f, call := w.open(w.a, "f", create), &markedRun{}
					piece.Call, piece.Data = call, noise(1, 1000)
					w.ok(second(f.Write(w.ctx, piece)))
					emptied := background(func() error { return empty(w) })
					time.Sleep(20 * time.Second) // Longer than a cut or a recall would wait.
					piece.Offset = 1000
					w.ok(second(f.Write(w.ctx, piece)))
					call.over.Store(call.asked.Load())
					w.ok(emptied())
					w.ok(f.Close(w.ctx))
					got, err := w.b.FS().ReadFile(w.ctx, "f")
					if w.ok(err); slices.ContainsFunc(got, func(b byte) bool { return b != 0 }) {
						t.Errorf("the file has a part of the write in its %d bytes", len(got))
					}
				})
			})
		}
	}
}

func TestABusyWriterDoesNotStarveATruncation(t *testing.T) {
	run(t, func(w *world) {
		f, first, next := w.open(w.a, "f", create), &markedRun{}, &markedRun{}
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("first"), More: true, Call: first})))
		emptied := background(func() error { return second(w.a.FS().Open(w.ctx, "f", os.O_WRONLY|os.O_TRUNC, 0)) })
		time.Sleep(10 * time.Millisecond)
		first.over.Store(true)
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("2"), More: true, Call: next})))
		w.within(time.Second, func() { w.ok(emptied()) })
		w.shows(f, []byte("2"))
		next.over.Store(true)
	})
}
