package wire

import (
	"math/rand/v2"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

// Probes and retries are meant for a leader that has failed, but one that is only
// overloaded looks the same. Thousands of callers would then keep it overloaded,
// and keep its crew from electing another. So a router spaces them out: by how
// many it knows to be doing likewise, and by how long it has been without an answer.

const (
	// gapPerCaller holds all callers together to about 10,000 rounds of probes a second.
	gapPerCaller = 100 * time.Microsecond
	// Trouble that is over within usualTrouble, as an election is, widens no gap.
	usualTrouble = time.Second
	maxGap       = 2 * time.Second
)

// trouble is a router's spell without an answer from one group.
type trouble struct {
	since time.Time // Zero if there is none.
	next  time.Time // No probe goes out before.
}

// SetCrowd tells the router how many callers the cluster has.
func (r *Router) SetCrowd(callers uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.crowd = min(time.Duration(callers)*gapPerCaller, maxGap)
}

// rush is how long a healthy leader may need if all callers come at once, as in a job
// launch. Probing it sooner would take half of what it can answer. It needs mu held.
func (r *Router) rush() time.Duration { return min(2*r.crowd, maxGap) }

// gap returns how far apart to try a group now. It needs mu held.
func (r *Router) gap(group realm.Shard) time.Duration {
	gap := r.crowd
	if since := r.troubles[group].since; !since.IsZero() {
		gap = min(max(gap, (time.Since(since)-usualTrouble)/2), maxGap)
	}
	return gap/2 + rand.N(gap/2+1)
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
	t.next = now.Add(r.gap(group))
	r.troubles[group] = t
	return true
}
