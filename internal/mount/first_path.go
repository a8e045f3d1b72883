package mount

import (
	"context"
	"path"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A rename's second path may follow a link on another file system that is newer than the walk, so it needs a walk of its own (walks.go).
// But most renames name one directory twice. If the kernel then takes the same steps again and gets the same answers, the call ends as it would
// have if both paths had been resolved at the first one's time. So the second stays in the walk while it retraces the first.
// An open with O_CREAT checks its directory twice. If it has begun there, or at the top, the second check is taken as such a path with no steps.
//
// If it strays, something has changed during the call. A new walk then checks the steps that have been retraced, and
// the kernel must start again if one has become untrue. No answer is ever older than the call. journal/retracing-a-rename.md has the reasons.

// firstPath is the way from the node at which a rename or a create has entered the mount, as long as that has no jump.
type firstPath struct {
	origin *node
	steps  []pathStep

	isRecording, isRetracing bool
	entered                  passage // The origin, as the second path has found it.
	retraced                 int     // How many of the steps.
	isVoid                   bool    // The kernel has been told something untrue, and has yet to start again.
	isRefused                bool    // Its latest lookup has had ESTALE for that.
}

type pathStep struct {
	at    client.Place
	found passage
}

// passage is all that a path takes from a directory.
type passage struct {
	dir            client.Node
	mode, uid, gid uint32
	acl            client.ACL
}

func passageOf(attr client.Attr) passage {
	return passage{attr.Node, attr.Mode, attr.UID, attr.GID, attr.ACL}
}

func (p *firstPath) stop() {
	p.isRecording, p.isRetracing, p.isVoid, p.isRefused = false, false, false, false
}

// end returns the directory that the steps lead to.
func (p *firstPath) end() client.Node {
	if len(p.steps) == 0 {
		return p.origin.ID
	}
	return p.steps[len(p.steps)-1].found.dir
}

// beginRetrace reports whether a check of permissions may be the first of a second path like this one.
// The kernel's check at the first one's end shows that it has not left the mount there.
func (p *firstPath) beginRetrace(r *request, w *walker) bool {
	if !p.isRecording || r.node != p.origin || w.checked == nil || w.checked.ID != p.end() || !w.isInItsCall(r) || !w.told.hasOneDirectory() {
		return false
	} else if !w.told.call.Renames() && len(p.steps) > 0 {
		return false
	}
	w.walk.SkipsTimes = true
	attr, _, err := r.client.StatPlace(w.walk.Context(r.ctx), p.origin.ID, client.Latest)
	p.isRecording, p.isRetracing, p.entered, w.reached = false, err == nil, passageOf(attr), nil
	return p.isRetracing
}

// note takes a lookup, and reports whether it has strayed.
func (p *firstPath) note(told *toldPaths, at client.Place, found client.Attr) (hasStrayed bool) {
	step := pathStep{at, passageOf(found)}
	switch {
	case p.isRecording && len(p.steps) > 0 && p.steps[len(p.steps)-1] == step: // The kernel asks again after an answer that differs from its dentry.
	case p.isRecording:
		p.isRecording = at.Dir == p.end() && found.IsDir() && !found.Node.ReadOnly()
		p.steps = append(p.steps, step)
	case p.isRetracing && p.retraced < len(p.steps):
		if p.steps[p.retraced] != step {
			return true
		}
		p.retraced++
	case p.isRetracing:
		p.isRetracing = at != client.Place{Dir: p.end(), Name: path.Base(told.paths[0])}
		return p.isRetracing
	}
	return false
}

// lookUpStep is the lookup of a step of a path.
func (r *request) lookUpStep(ctx context.Context, at client.Place) (client.Attr, error) {
	attr, err := r.client.Lookup(ctx, at)
	if !r.needsWalk() {
		return attr, err
	}
	w := r.ownWalker()
	if w.first.note(w.told, at, attr) && r.confirmRetraced(w) {
		attr, err = r.client.Lookup(w.walk.Context(r.ctx), at)
	}
	// What is found must be told, or the kernel would unmount all that is on it or below it. A check of permissions
	// precedes every use of it. The mark lasts until that check, since the kernel repeats a lookup that has failed.
	if w.first.isRefused = w.first.isVoid && isGone(err); w.first.isRefused {
		return client.Attr{}, errWalkAgain
	}
	return attr, err
}

// hasJumpedFromUntrueStep precedes a check of permissions.
func (r *request) hasJumpedFromUntrueStep() bool {
	if !r.needsWalk() {
		return false
	}
	w := r.ownWalker()
	if !w.first.isVoid && (!w.first.isRetracing || w.mayCheck(r.node) && w.isInItsCall(r)) {
		return false
	}
	switch call := w.watch.SystemCall(r.caller.Pid); { // The count can grow within a call.
	case w.first.isRefused, call != w.told.call && (call != caller.Unknown || !w.first.isVoid):
		w.first.stop()
		return false
	case !w.first.isVoid && r.confirmRetraced(w):
		return false
	}
	w.first.stop()
	return true
}

// confirmRetraced begins a new walk, and reports whether all that the second path has been told is true in that.
func (r *request) confirmRetraced(w *walker) bool {
	p := &w.first
	w.walk = r.client.BeginWalk(p.origin.ID)
	w.walk.SkipsTimes = true
	ctx := w.walk.Context(r.ctx)
	attr, _, err := r.client.StatPlace(ctx, p.origin.ID, client.Latest)
	isTrue := err == nil && passageOf(attr) == p.entered
	for i := 0; isTrue && i < p.retraced; i++ {
		attr, err = r.client.Lookup(ctx, p.steps[i].at)
		isTrue = err == nil && passageOf(attr) == p.steps[i].found
	}
	p.isRetracing, p.isVoid = false, !isTrue
	return isTrue
}
