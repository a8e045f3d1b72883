package replica

import "sync"

// stateLock is a lock for readers and writers, who take turns. A reader of rot keeps it while it waits for the
// network (read_rot.go). A simulation's clock goes on while others wait on a sync.Cond, but not on a sync.RWMutex.
type stateLock struct {
	mu               sync.Mutex
	written, drained sync.Cond
	writing          bool   // A writer has the lock, or waits only for the readers that have it.
	writes           uint64 // How many have ended.
	readers, queued  int
}

func newStateLock() *stateLock {
	l := &stateLock{}
	l.written.L, l.drained.L = &l.mu, &l.mu
	return l
}

func (l *stateLock) Lock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.writing {
		l.written.Wait()
	}
	for l.writing = true; l.readers > 0; {
		l.drained.Wait()
	}
}

// Unlock gives the lock to the readers that wait, so that a busy writer cannot keep them out.
func (l *stateLock) Unlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing, l.readers, l.queued = false, l.queued, 0
	l.writes++
	l.written.Broadcast()
}

func (l *stateLock) RLock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.writing {
		l.readers++
		return
	}
	l.queued++
	for writes := l.writes; writes == l.writes; {
		l.written.Wait()
	}
}

func (l *stateLock) TryRLock() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.writing {
		l.readers++
	}
	return !l.writing
}

func (l *stateLock) RUnlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers--; l.readers == 0 {
		l.drained.Signal()
	}
}
