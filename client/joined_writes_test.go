package client_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// openPile opens eight frames, which lie in two directories in turn.
func (w *world) openPile(x, y string) (files []*client.File) {
	for i := range 8 {
		files = append(files, w.open(w.a, fmt.Sprint([]string{x, y}[i%2], "/", i), create))
	}
	return files
}

// pileUp writes and closes files side by side, while the answers to writes are held back.
func (w *world) pileUp(files []*client.File, size int) (wait func()) {
	w.delayAnswers(func(step *pb.Step) bool { return step.GetChanges() != nil })
	return w.saveSideBySide(files, size)
}

func (w *world) saveSideBySide(files []*client.File, size int) (wait func()) {
	before := w.a.Counters().CrossShardSteps
	var closes []func() error
	for i, f := range files {
		w.write(f, 0, noise(uint64(i), size))
		closes = append(closes, background(func() error { return f.Close(w.ctx) }))
		synctest.Wait()
	}
	return func() {
		for _, closed := range closes {
			w.ok(closed())
		}
		w.equal("writes were joined", w.a.Counters().CrossShardSteps > before, true)
	}
}

// The recall puts the new file's release into a step that is then joined with others.
func TestJoinedWritesWaitForALateAnswerToACreate(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		files, last, dir := w.openPile(x, y), w.open(w.a, x+"/last", create), w.ref(x)
		w.delayAnswers(func(step *pb.Step) bool { return step.GetMake() != nil })
		var log *client.File
		creating := meanwhile(func() (err error) {
			log, err = w.a.Open(w.ctx, client.Place{Dir: dir, Name: "log"}, client.OpenOptions{Flags: create, Mode: 0o644})
			return err
		})
		w.write(last, 0, []byte("1"))
		recalling := meanwhile(func() error { return w.b.FS().WriteFile(w.ctx, x+"/log", []byte("b")) })
		w.saveSideBySide(files, 10)()
		w.ok(errors.Join(recalling(), creating()))
		w.write(log, 1, []byte("a"))
		w.ok(errors.Join(log.Close(w.ctx), last.Close(w.ctx)))
		w.holds(w.b, x+"/log", []byte("ba"))
	})
}

func TestJoinedWritesUseUpTheRoomInAQuotaOnEitherShard(t *testing.T) {
	for side := range 2 {
		t.Run(fmt.Sprint(side), func(t *testing.T) {
			run(t, func(w *world) {
				x, y := w.twoShards()
				limited := []string{x, y}[side]
				w.limit(limited, 5000, 0)
				f := w.open(w.a, limited+"/last", create)
				w.pileUp(w.openPile(x, y), 1000)()
				w.ok(second(f.Append(w.ctx, noise(1, 1000))))
				w.fails(second(f.Append(w.ctx, []byte("x"))), syscall.EDQUOT)
			})
		})
	}
}

func TestAfterJoinedWritesOnlyTheOpenFileIsUnfinished(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		files, half := w.openPile(x, y), w.open(w.a, x+"/half", create)
		saved := w.pileUp(files, 10)
		w.write(half, 0, []byte("half"))
		w.ok(half.Flush(w.ctx))
		saved()
		w.ok(second(w.a.CreateSnapshot(w.ctx, w.ref(x), "s", client.SnapshotOptions{})))
		w.equal("the open file is unfinished", w.stat(w.b, x+"/.snap/s/half").Writing, true)
		for i := 0; i < len(files); i += 2 {
			frame := fmt.Sprint(x, "/.snap/s/", i)
			w.equal(frame+" is unfinished", w.stat(w.b, frame).Writing, false)
			w.holds(w.b, frame, noise(uint64(i), 10))
		}
	})
}
