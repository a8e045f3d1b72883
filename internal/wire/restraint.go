package wire

import (
	"math/rand/v2"
	"time"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Probes and retries are meant for a leader that has failed, but one that is only
// overloaded looks the same. Thousands of callers would then keep it overloaded,
// and keep its crew from electing another. So a router spaces them out: by how
// many it knows to be doing likewise, and by how long it has been without an answer.
// A leader that is only silent, and that an election's time has not replaced, is most likely busy. It is then probed rarely.
// None of this delays the way to a new leader that can be reached, which tells its callers (heirs.go).

// LargeCrowd is a number of callers from which on their turning to a new leader can itself overload the metas.
const LargeCrowd = 1000

const (
	// gapPerCaller holds all callers together to about 10,000 rounds of probes a second.
	gapPerCaller = 100 * time.Microsecond
	// Trouble that is over within usualTrouble, as an election is, widens no gap.
	usualTrouble = time.Second
	maxGap       = 2 * time.Second

	// busyGaps is how many times further apart the probes of a busy leader are: about 500 rounds a second for all callers.
	busyGaps = 20
	// maxBusyGap leaves a caller several rounds before it is fenced, should that leader fail after all.
	maxBusyGap = FenceAfter / 4
	// delayMemory is how long a slow answer makes the router expect more of them.
	delayMemory = 2 * maxBusyGap
	// maxHeartbeatDelay leaves a heartbeat the time to find a way round a broken link before its session ends.
	maxHeartbeatDelay = 4 * time.Second
)

// trouble is a router's spell without an answer from one group.
type trouble struct {
	since time.Time // Zero if there is none.
	next  time.Time // No probe goes out before.
}

// suspicion is a spell of probes that one leader's silence has caused. An answer does not end it, since a busy leader gives some.
type suspicion struct {
	since time.Time
	next  time.Time // Silence causes no probe before. The spell ends if none follows within a few times busyGap.
}

// isBusy reports whether the spell has outlasted an election.
func (s suspicion) isBusy() bool { return s.next.Sub(s.since) >= usualTrouble }

// SetCrowd tells the router how many callers the cluster has.
func (r *Router) SetCrowd(callers uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.crowd = min(time.Duration(callers)*gapPerCaller, maxGap)
}

// rush is how long a healthy leader may need if all callers come at once, as in a job
// launch. Probing it sooner would take half of what it can answer. It needs mu held.
func (r *Router) rush() time.Duration { return min(2*r.crowd, maxGap) }

// noteDelay is told how long an answer took. It needs mu held.
func (r *Router) noteDelay(took time.Duration) {
	if took >= r.delay || time.Since(r.delayAt) > delayMemory {
		r.delay, r.delayAt = took, time.Now()
	}
}

// expectedDelay returns how long a call may wait without surprise. That follows the answers that have lately come, as
// far as the crowd can explain them. A client that is not saving expects to wait in line. It needs mu held.
func (r *Router) expectedDelay(heartbeat bool) time.Duration {
	delay := r.rush()
	if !r.Node.credit.isSaving() {
		delay = min(r.busyGap(), maxGap)
	}
	if time.Since(r.delayAt) <= delayMemory {
		delay = max(delay, min(4*r.delay, 4*r.busyGap(), maxBusyGap))
	}
	if heartbeat {
		return min(delay, maxHeartbeatDelay)
	}
	return delay
}

// SuspicionDelay returns how much later than usual the router turns from a silent leader, because of the crowd
// and the distance. A caller that limits its calls must add this, or it gives each up before the search for the next leader begins.
func (r *Router) SuspicionDelay() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.expectedDelay(true) + r.Node.FirstCall()
}

// gap returns how far apart to try a group now. It needs mu held.
func (r *Router) gap(group realm.Shard) time.Duration {
	gap := r.crowd
	if since := r.troubles[group].since; !since.IsZero() {
		gap = min(max(gap, (time.Since(since)-usualTrouble)/2), maxGap)
	}
	return jittered(gap)
}

func jittered(gap time.Duration) time.Duration { return gap/2 + rand.N(gap/2+1) }

// busyGap is added to every period after which a caller makes more work for a silent leader. It needs mu held.
func (r *Router) busyGap() time.Duration { return min(busyGaps*r.crowd, maxBusyGap) }

// mayProbeSilent is mayProbe for a leader that has not been seen to fail. It needs mu held.
func (r *Router) mayProbeSilent(to *route) bool {
	s, now := &to.suspicion, time.Now()
	if now.Before(s.next) || !r.mayProbe(to.group) {
		return false
	}
	if now.Sub(s.next) > 4*r.busyGap() {
		s.since = now
	}
	if s.next = now; s.isBusy() {
		s.next = now.Add(jittered(r.busyGap()))
	}
	return true
}

// mayProbe reports whether it is time for another round. It needs mu held.
func (r *Router) mayProbe(group realm.Shard) bool {
	t, now := r.troubles[group], time.Now()
	if now.Before(t.next) {
		return false
	}
	if t.since.IsZero() {
		t.since = now
	}
	gap := r.gap(group)
	if r.crowd >= LargeCrowd*gapPerCaller && roster.Level(r.Cluster()) >= level.Four { // An heir will tell of itself.
		gap = max(gap, jittered(r.busyGap()))
	}
	t.next = now.Add(gap)
	r.troubles[group] = t
	return true
}
