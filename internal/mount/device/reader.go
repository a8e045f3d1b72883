package device

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pollFor covers the time in which a caller wakes up and makes its next call.
	pollFor = 100 * time.Microsecond
	// crowdedPollFor also covers a caller's round trip, so that a second worker is not woken again for each.
	crowdedPollFor = 2 * time.Millisecond
	// The device is crowded for so long after a request that followed another thread's as closely.
	crowdedFor = 10 * time.Millisecond
	// A worker has lost its core if one look takes longer than lostAfter.
	lostAfter = 2 * pollFor
	// maxMisses limits a pause in polling to 2^maxMisses - 1 requests.
	maxMisses = 7
)

// attempt reads a request, and reports false if there is none. In a poll it may also give up because another worker is reading.
type attempt func(inPoll bool) bool

// readers decides which workers look for the next request, and how.
//
// A program's requests come in series, and waking a thread for each takes longer than most answers. So a worker that has
// answered polls briefly before it sleeps. That is wasted on a caller that computes between its calls, and can cost the
// worker its core on a busy machine. So each miss in a row doubles the number of requests for which it
// sleeps at once (journal/polling-the-device.md).
//
// While several threads ask at once, the device is crowded. A worker that takes a request then leaves another one polling,
// so that no caller waits for another's answer, or for a thread to wake (journal/several-readers.md).
//
// At all times a worker polls, or a waker is enabled, or a worker has a brief request and has not been relieved.
// So a request is always read soon.
type readers struct {
	start      func() // It sets another worker to work, and does not wait.
	maxPolling int

	mu      sync.Mutex
	polling int // The workers that are looking for a request, or are on their way to.
	// own wakes the one worker that sleeps, if asleep is set. Otherwise relief wakes dispatch, which starts one.
	own, relief waker
	asleep      bool
	serving     bool // Until then the wakers may not be open, and afterwards no worker may start.
	// barred keeps all from reading (see mustBeginFirst). It changes under mu, and bars counts how often it was set.
	barred atomic.Bool
	bars   uint64

	pollUntil      time.Time
	misses, paused int

	thread       uint32 // Of the latest request,
	asked        time.Time
	crowdedUntil time.Time
}

// pollersFor leaves Go one of its processors for all else, and two if there is a second poller. A third gained nothing.
func pollersFor(processors int) int {
	if processors >= 4 {
		return 2
	}
	return min(processors-1, 1)
}

// await calls try until that reports true. It returns false if this worker is not needed. A recruit is counted as polling already.
func (r *readers) await(recruit bool, try attempt) (found bool) {
	polls := r.begin(recruit)
	if found = try(false); !found && polls { // A request that is there at once shows nothing, since the caller may have run on this very core.
		found = r.poll(try)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.polling--; found {
		return true
	} else if r.polling > 0 || r.asleep {
		r.watchLocked()
		return false
	}
	r.asleep = true
	r.watchLocked()
	r.mu.Unlock()
	r.own.await(func() bool { found = try(false); return found })
	r.mu.Lock()
	r.asleep = false
	return found
}

// begin counts a worker as polling, and reports whether it should try more than once.
func (r *readers) begin(recruit bool) (polls bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !recruit {
		r.polling++
	}
	r.relief.disable()
	if r.paused > 0 {
		r.paused--
		return false
	}
	now, most, length := time.Now(), min(r.maxPolling, 1), pollFor
	if r.maxPolling > 1 && now.Before(r.crowdedUntil) {
		most, length = r.maxPolling, crowdedPollFor
	}
	r.pollUntil = now.Add(length)
	return r.polling <= most
}

// poll reports whether try has succeeded.
func (r *readers) poll(try attempt) (found bool) {
	r.mu.Lock()
	hasSlept, until := r.own.enabled, r.pollUntil
	r.own.disable()
	r.mu.Unlock()
	if hasSlept {
		runtime.Gosched() // This thread may have come out of Go's poller. Another must go there, to serve the sockets.
	}
	for !until.IsZero() {
		lostCore := false
		for now := time.Now(); !found && !lostCore && now.Before(until); {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The caller may have been woken on this core, which is fastest.
			took := time.Since(now)
			now, lostCore, found = now.Add(took), took > lostAfter, try(true)
		}
		until = r.endPoll(found, lostCore)
	}
	return found
}

// endPoll returns until when the poll must go on for another worker's caller, or zero.
func (r *readers) endPoll(found, lostCore bool) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch now := time.Now(); {
	case found && !lostCore:
		r.misses = 0
	case !lostCore && now.Before(r.pollUntil) && (r.polling == 1 || now.Before(r.crowdedUntil)):
		return r.pollUntil
	case lostCore || r.polling == 1:
		r.paused, r.misses = 1<<r.misses-1, min(r.misses+1, maxMisses)
	}
	return time.Time{}
}

// bar keeps all from reading, until the next call of relieve or unbar.
func (r *readers) bar() (number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.barred.Store(true)
	r.own.disable() // Its worker would sleep on, and not be woken for the same request again.
	r.relief.disable()
	r.bars++
	return r.bars
}

// unbar takes the result of bar, or 0. Its worker must go on to call await.
func (r *readers) unbar(number uint64) {
	if number == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bars == number {
		r.barred.Store(false)
	}
}

// took follows await. It leaves another worker polling if the device is crowded.
func (r *readers) took(thread uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if thread != 0 {
		if thread != r.thread && now.Sub(r.asked) < crowdedFor {
			r.crowdedUntil = now.Add(crowdedFor)
		}
		r.thread, r.asked = thread, now
	}
	if r.maxPolling > 1 && r.polling == 0 && r.paused == 0 && !r.barred.Load() && now.Before(r.crowdedUntil) {
		r.recruitLocked()
	}
}

func (r *readers) recruitLocked() {
	if r.serving {
		r.polling++
		r.start()
	}
}

func (r *readers) setServing(serving bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serving = serving
	r.watchLocked()
}

// relieve sees to it that the next request is read, whatever the workers that have one do.
func (r *readers) relieve() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.barred.Store(false)
	r.watchLocked()
}

func (r *readers) watchLocked() {
	switch {
	case !r.serving || r.polling > 0 || r.barred.Load():
	case r.asleep:
		r.own.enable()
	default:
		r.relief.enable()
	}
}

// dispatch starts a worker for each wake-up of relief, until that is closed.
func (r *readers) dispatch() {
	r.relief.await(func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.relief.enabled {
			r.relief.disable()
			r.recruitLocked()
		}
		return false
	})
}
