//go:build heavy

package client_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// halfSavedLarge gives the files large attributes, so that a few hundred are too many for the command that ends a session.
func (w *world) halfSavedLarge(count int) (files []*client.File) {
	for i := range count {
		f := w.halfSaved(w.a, fmt.Sprint(i))
		for _, name := range []string{"user.a", "user.b"} {
			w.ok(w.a.SetXattr(w.ctx, f.Node(), name, make([]byte, 60<<10), 0))
		}
		files = append(files, f)
	}
	return files
}

func TestFilesThatWereClosedJustBeforeTheirSessionEndedAreFinishedHoweverMany(t *testing.T) {
	run(t, func(w *world) {
		files := w.halfSavedLarge(400)
		w.halfSaved(w.a, "open")
		time.Sleep(time.Minute) // The leases give way to marks.
		for _, f := range files {
			w.ok(f.Close(w.ctx))
		}
		w.ok(w.a.Close(w.ctx))
		w.a = w.Connect("c")
		time.Sleep(time.Minute)
		unfinished := 0
		for i := range files {
			if w.stat(w.b, fmt.Sprint(i)).Writing {
				unfinished++
			}
		}
		w.equal("closed files that are unfinished", unfinished, 0)
		w.equal("the open file", w.stat(w.b, "open").Writing, true)
	})
}

// Each word of a close that the leader heeded would put off the sweep by one command.
func TestAFencedSessionCannotHoldUpItsSweepWithWordOfCloses(t *testing.T) {
	for name, number := range map[string]uint64{"that takes nothing away": 0, "that comes file by file": math.MaxUint64} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				files := w.halfSavedLarge(120)
				w.ok(w.open(w.a, "f", lockFile).SetLock(w.ctx, exclusive(0, 0)))
				time.Sleep(time.Minute) // The leases give way to marks.
				header := &pb.Header{Shard: 1, Session: w.a.Session()}
				w.fence(w.a)
				time.Sleep(10 * time.Millisecond) // The shard hears of it.
				ctx, stop := context.WithCancel(w.ctx)
				defer stop()
				go func() {
					for i := 0; ctx.Err() == nil; i++ {
						mark := &pb.Mark{Ino: files[len(files)-1-i%40].Node().Ino, Number: number} // The sweep comes to these last.
						_, _ = wire.Finished.Ask(ctx, w.Router, 1, &pb.FinishedRequest{Header: header, Marks: []*pb.Mark{mark}})
					}
				}()
				time.Sleep(time.Second)
				w.equal("its lock is held", w.locked(0), false)
				for i := range files {
					w.equal(fmt.Sprint("file ", i, " is unfinished"), w.stat(w.b, fmt.Sprint(i)).Writing, true)
				}
			})
		})
	}
}
