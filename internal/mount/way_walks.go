package mount

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// A use of a live view must notice all that was confirmed before its system call began, and no more. So the view's way is checked once in each
// call (walks.go). Its steps are separate facts, whose shards are asked side by side, in the round trip that the call's own reads need anyway.

// wayReader gives the context for the lookup of each step.
type wayReader struct {
	ctx  context.Context
	walk *client.Walk // Nil if the steps go by the terms of leases.
}

// step takes whether the directory's whole record is needed, which its own changes recall.
func (w wayReader) step(isWhole bool) context.Context {
	if w.walk == nil {
		return w.ctx
	}
	own := *w.walk // No step needs to be as new as the one before it.
	own.SkipsTimes = !isWhole
	return own.Context(w.ctx)
}

func (r *request) goesByTerms() bool {
	return r.client.TrustsClocks() && !r.client.LacksTerm(r.node.ID)
}

func (r *request) readerOf(steps []wayStep, walk client.Walk) wayReader {
	if r.goesByTerms() {
		return wayReader{ctx: r.ctx}
	}
	for _, step := range steps {
		walk.Expect(step.At.Dir.Ino, step.Dir.Ino)
	}
	return wayReader{r.ctx, &walk}
}

// checkWayOnce is checkWay for a use of the view.
func (r *request) checkWayOnce(v *view, way []wayStep) fuse.Status {
	if len(way) == 0 || r.goesByTerms() {
		return r.checkWay(v, way, wayReader{ctx: r.ctx}, true)
	}
	w := r.ownWalker()
	if !w.isInItsCall(r) {
		w.begin(r)
		w.systemCall(r)
		r.hasBegunWalk = true
	} else if slices.Contains(w.checkedWays, v) {
		return fuse.OK
	}
	status := r.checkWay(v, way, r.readerOf(way, w.walk.Branch()), true)
	if status.Ok() && !slices.Contains(w.checkedWays, v) {
		w.checkedWays = append(w.checkedWays, v)
	}
	return status
}
