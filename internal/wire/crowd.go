package wire

import "time"

// crowdedFor is how long a leader's word that it is crowded counts.
const crowdedFor = 5 * time.Second

// noteCrowd acts on a reply that a leader has given.
func (r *Router) noteCrowd(reply any) {
	if told, ok := reply.(interface{ GetCrowded() bool }); ok && told.GetCrowded() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.crowdedUntil = time.Now().Add(crowdedFor)
	}
}

// Launching returns how long a healthy server may now take because all clients want
// the same, or 0 if no leader has lately been crowded.
func (r *Router) Launching() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Now().Before(r.crowdedUntil) {
		return r.rush()
	}
	return 0
}
