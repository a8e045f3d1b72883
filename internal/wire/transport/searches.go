package transport

import "time"

// Lists and diffs are charged by the time that they took, out of a bucket of their own. So
// one user's diff holds up no save of the same machine, and no answer to a recall.
const (
	// searchRefillTime lets a second of them pass at once.
	searchRefillTime = workShare * time.Second
	// maxSearchWork keeps a pause of the server from being charged.
	maxSearchWork = 3 * time.Second
)

// SearchDebt implements wire.SearchMeter.
func (b *bill) SearchDebt() time.Duration {
	b.account.budget.mu.Lock()
	defer b.account.budget.mu.Unlock()
	return max(time.Until(b.account.searchesFull), 0) - searchRefillTime
}

// Searched implements wire.SearchMeter.
func (b *bill) Searched(began time.Time) {
	a, now := b.account, time.Now()
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	if b.pool >= clientCalls && a.othersSave(now) {
		a.searchesFull = now.Add(max(a.searchesFull.Sub(now), 0) + min(now.Sub(began), maxSearchWork)*workShare)
	}
}
