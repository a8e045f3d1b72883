package mirror

import (
	"sync"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
)

// Status says how a mirror is doing.
type Status struct {
	// Lag is how long a snapshot may have been waiting: the age of the oldest that is pending, or
	// else the time since the source was last listed. So it grows while either cluster is out of reach.
	Lag time.Duration
	// Newest is when the source took the newest snapshot that both have. It is zero if none is known.
	Newest    time.Time
	Pending   int
	SentBytes int64
	Failures  uint64
}

// Progress follows a mirror. It answers at once, even while the mirror waits for a cluster.
type Progress struct {
	mu           sync.Mutex
	status       Status
	completeUpTo time.Time      // No snapshot from before this is known to be pending.
	running      *copier.Copier // Its bytes are not yet in status.
}

// NewProgress counts the lag from now, until the first listing.
func NewProgress() *Progress { return &Progress{completeUpTo: time.Now()} }

// Status may be called at any time.
func (p *Progress) Status() Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := p.status
	status.Lag = max(0, time.Since(p.completeUpTo)) // A snapshot's time is from another machine's clock.
	if p.running != nil {
		status.SentBytes += p.running.Counts().Bytes
	}
	return status
}

func (p *Progress) noteListing(at time.Time, newest client.Snapshot, pending []client.Snapshot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.status.Newest, p.status.Pending, p.completeUpTo = newest.Created, len(pending), at
	if len(pending) > 0 {
		p.completeUpTo = pending[0].Created
	}
}

func (p *Progress) noteFailure() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.status.Failures++
}

// follow counts a copier's bytes as it goes.
func (p *Progress) follow(running *copier.Copier) (done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running = running
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.status.SentBytes += running.Counts().Bytes
		p.running = nil
	}
}
