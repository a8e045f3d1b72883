// Package workers runs jobs on goroutines that it keeps between jobs. A new goroutine
// has to copy its stack several times before that is deep enough for a call to a server.
// Nothing here is stored.
package workers

import "sync"

// maxSpare is how many workers may wait for a job.
const maxSpare = 32

// Pool is used like a sync.WaitGroup. The zero value is ready, and its owner must call Wait in the end.
type Pool struct {
	running sync.WaitGroup

	mu     sync.Mutex
	spare  []chan func() // One for each worker that waits.
	ending bool
}

// Go starts a job at once, on a new worker or on the spare one that worked last,
// whose stack is still in the processor's cache.
func (p *Pool) Go(job func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.spare) - 1; last >= 0 {
		p.spare[last] <- job // It has room for one.
		p.spare = p.spare[:last]
		return
	}
	p.running.Go(func() {
		for jobs := make(chan func(), 1); job != nil; job = p.next(jobs) {
			job()
			job = nil // Or a spare worker would keep all that its last job refers to.
		}
	})
}

// next returns nil if the worker is to end.
func (p *Pool) next(jobs chan func()) func() {
	p.mu.Lock()
	if len(p.spare) == maxSpare || p.ending {
		p.mu.Unlock()
		return nil
	}
	p.spare = append(p.spare, jobs)
	p.mu.Unlock()
	return <-jobs
}

// Wait returns once all jobs and workers have ended. The pool keeps no workers from then on.
func (p *Pool) Wait() {
	p.mu.Lock()
	for _, jobs := range p.spare {
		close(jobs)
	}
	p.spare, p.ending = nil, true
	p.mu.Unlock()
	p.running.Wait()
}
