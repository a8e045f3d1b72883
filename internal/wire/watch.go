package wire

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

// A paused leader closes no connection, and a plain timeout could not tell it from
// a long poll. So while calls wait, the router looks at them now and then, probes
// the nodes that have been silent, and asks around if a probe goes unanswered. It
// waits for none of that, or the paused node would hold up its own replacement.
// A call that moves up in line raises no suspicion: probes would join the same line.

const (
	watchEvery = 100 * time.Millisecond
	// A node is probed after suspectAfter of silence. One that answers for other
	// groups will say so itself when it stops leading, so it has doubtAfter, as has
	// one for which only patient calls wait.
	suspectAfter = 2 * watchEvery
	doubtAfter   = HeartbeatEvery + suspectAfter
	// attemptLimit ends a call whose request or reply was lost. Time in line does not count.
	attemptLimit = 2*LongPoll + time.Second
)

// attempt is a call that is under way.
type attempt struct {
	number  uint64
	ctx     context.Context
	cancel  context.CancelFunc
	call    context.Context // For the call itself, whose probes must not count as its progress.
	line    *Line
	route   *route
	began   time.Time
	patient bool
}

// contact is what the router has lately heard of a node.
type contact struct {
	heard  time.Time
	probed bool // Since then.
}

// begin starts an attempt, whose context ends early if the leader turns out to be
// elsewhere. All share one timer, since setting a timer may wake a thread.
func (r *Router) begin(ctx context.Context, group realm.Shard, patient bool) *attempt {
	a := &attempt{began: time.Now(), patient: patient}
	a.ctx, a.cancel = context.WithCancel(ctx)
	a.call, a.line = WithLine(a.ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.begun++
	a.number, a.route, r.attempts[r.begun] = r.begun, r.route(group), a
	r.tryDirect(a.ctx, a.route)
	if !r.watching {
		r.watching = true
		time.AfterFunc(watchEvery, r.watch)
	}
	return a
}

func (r *Router) end(a *attempt, answered bool) {
	a.cancel()
	r.mu.Lock()
	delete(r.attempts, a.number)
	if answered && !a.patient {
		r.noteDelay(time.Since(a.began))
	}
	r.mu.Unlock()
	if answered {
		r.confirm(a.route)
	}
}

func (r *Router) confirm(route *route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	route.heard = time.Now()
	r.contacts[route.hop()] = contact{heard: route.heard}
	r.troubles[route.group] = trouble{next: r.troubles[route.group].next}
}

// waited returns for how long the call has not moved.
func (a *attempt) waited(now time.Time) time.Duration {
	waited := now.Sub(a.began)
	if waited < suspectAfter {
		return waited
	}
	return min(waited, now.Sub(a.line.look()))
}

func (a *attempt) suspects(now time.Time, waited time.Duration, node contact, rush time.Duration) bool {
	silent := now.Sub(node.heard)
	if a.patient {
		return min(waited, silent) >= doubtAfter+rush
	}
	return min(waited, silent) >= max(suspectAfter, rush) || min(waited, now.Sub(a.route.heard)) >= doubtAfter+rush
}

// watch starts goroutines that end with the attempt for whose sake they run.
func (r *Router) watch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, allowed, probed := time.Now(), map[*route]bool{}, map[string]bool{}
	for _, a := range r.attempts {
		route, node, waited := a.route, r.contacts[a.route.hop()], a.waited(now)
		if waited >= attemptLimit+r.busyGap() {
			a.cancel()
			continue
		}
		if min(waited-r.Node.FirstCall(), now.Sub(node.heard)) >= suspectAfter {
			r.awaitHeir(route)
		}
		probe := !probed[route.hop()] && a.suspects(now, waited-r.Node.FirstCall(), node, r.expectedDelay(ServesHeartbeat(a.ctx)))
		if !node.probed && !probe || !allowed[route] && !r.mayProbeSilent(route) {
			continue
		}
		if node.probed && !allowed[route] {
			go r.search(a.ctx, route)
		}
		allowed[route] = true
		if probe {
			probed[route.hop()] = true
			go r.probe(a.ctx, route)
		}
	}
	for address := range probed {
		r.contacts[address] = contact{heard: r.contacts[address].heard, probed: true}
	}
	if r.watching = len(r.attempts) > 0; r.watching {
		time.AfterFunc(watchEvery, r.watch)
	}
}

// probe gives a busy leader time to answer before it asks around. The timeline's has none, since sessions end without it.
func (r *Router) probe(ctx context.Context, route *route) {
	var extra time.Duration
	r.mu.Lock()
	if route.suspicion.isBusy() && route.group != realm.Timeline {
		extra = r.busyGap()
	}
	r.mu.Unlock()
	if r.askLeads(ctx, route.group, route.address, route.via, extra) == nil {
		r.confirm(route)
	} else if ctx.Err() == nil {
		r.search(ctx, route)
	}
}
