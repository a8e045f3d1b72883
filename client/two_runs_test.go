package client_test

import (
	"context"
	"os"
	"testing"

	"github.com/realmfs/realmfs/client"
)

// taskRun is one run of a task of a take, which writes the file "frame".
type taskRun struct {
	w      *world
	ctx    context.Context
	client *client.Client
}

func newRun(w *world, on *client.Client, take client.TakeTask) taskRun {
	return taskRun{w, client.WithOrigin(w.ctx, &client.Origin{Tasks: []*client.Task{{Take: take}}}), on}
}

func (r taskRun) open(flags int) *client.File {
	f, err := r.client.FS().Open(r.ctx, "frame", os.O_WRONLY|os.O_CREATE|flags, 0o644)
	r.w.ok(err)
	return f
}

func (r taskRun) write(f *client.File, offset int64, text string) {
	r.w.ok(second(f.WriteAt(r.ctx, []byte(text), offset)))
	r.w.ok(f.Sync(r.ctx))
}

// save opens the file for one write. An offset of -1 appends.
func (r taskRun) save(flags int, offset int64, text string) {
	f := r.open(flags)
	if text != "" {
		r.w.ok(second(f.Write(r.ctx, client.Write{Data: []byte(text), Offset: offset, Append: offset < 0})))
	}
	r.w.ok(f.Close(r.ctx))
}

func TestAFrameOfTwoRunsIsMixedUnlessOneHasWrittenAllOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		play    func(own, other, laterStep taskRun)
		isMixed bool
	}{
		"emptied under its writer": {func(own, other, _ taskRun) {
			f := own.open(0)
			own.write(f, 0, "head")
			other.save(os.O_TRUNC, 0, "")
			own.write(f, 4, "tail")
		}, true},
		"emptied before its header is written again": {func(own, other, _ taskRun) {
			own.save(0, 0, "h.body")
			other.save(os.O_TRUNC, 0, "")
			own.save(0, 0, "H")
		}, true},
		"replaced before its header is written again": {func(own, other, _ taskRun) {
			own.save(0, 0, "h.body")
			other.save(os.O_TRUNC, 0, "x")
			own.save(0, 0, "H")
		}, true},
		"emptied between two appends": {func(own, other, _ taskRun) {
			own.save(0, -1, "head")
			other.save(os.O_TRUNC, 0, "")
			own.save(0, -1, "a longer tail")
			own.save(0, -1, "end")
		}, true},
		"written in turns, each part by an open of its own": {func(own, other, _ taskRun) {
			own.save(os.O_TRUNC, 0, "header")
			other.save(os.O_TRUNC, 0, "header")
			other.save(0, -1, "body")
			own.save(0, -1, "body")
		}, true},
		"overtaken, and then begun": {func(own, other, _ taskRun) {
			f := own.open(0)
			other.save(os.O_TRUNC, 0, "quick frame")
			own.write(f, 0, "slow")
		}, true},
		"overtaken, and then appended to": {func(own, other, _ taskRun) {
			own.save(0, 0, "")
			other.save(os.O_TRUNC, 0, "quick frame")
			own.save(0, -1, "slow frame")
		}, true},
		"overwritten in part": {func(own, other, _ taskRun) {
			other.save(0, 0, "first frame")
			own.save(0, 0, "again")
		}, true},
		"rendered again over a later step's": {func(own, _, laterStep taskRun) {
			laterStep.save(0, 0, "denoised frame")
			own.save(0, 0, "noisy")
		}, true},

		"overtaken, and then written whole": {func(own, other, _ taskRun) {
			f := own.open(0)
			other.save(os.O_TRUNC, 0, "quick frame")
			own.write(f, 0, "slower")
			own.write(f, 6, " frame")
		}, false},
		"emptied before it was begun": {func(own, other, _ taskRun) {
			f := own.open(0)
			other.save(os.O_TRUNC, 0, "")
			own.write(f, 0, "frame")
		}, false},
		"saved anew": {func(own, other, _ taskRun) {
			own.save(0, 0, "checkpoint")
			other.save(os.O_TRUNC, 0, "x")
			own.save(os.O_TRUNC, 0, "frame")
		}, false},
		"resumed": {func(own, other, _ taskRun) {
			other.save(0, 0, "head")
			own.save(0, -1, "tail")
		}, false},
		"patched by a later step": {func(own, _, laterStep taskRun) {
			own.save(0, 0, "h.body")
			laterStep.save(0, 0, "H")
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				c.play(newRun(w, w.a, client.TakeTask{Take: 1, Task: 1}), newRun(w, w.b, client.TakeTask{Take: 1, Task: 2}),
					newRun(w, w.b, client.TakeTask{Take: 1, Step: 1, Task: 3}))
				w.equal("has bytes of others", w.stat(w.b, "frame").Provenance().Stamp.Mixed, c.isMixed)
			})
		})
	}
}
