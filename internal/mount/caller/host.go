package caller

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Host is the directory of the host's procfs. That shows hidden callers too, though not which request is whose. It is enough
// to tell a close(2) from an exit: the caller of a FLUSH is among the threads that wait for FUSE until its answer,
// and have run since. If all of those were in close(2), so was the caller.
type Host string

const (
	// passingTime is how long the answer to a close is put off for another thread's exit to end. If both
	// threads woke together, the close would not count. One that has slept this long seldom wakes just then.
	passingTime, reviewPause = time.Second, 10 * time.Millisecond
	// surelyBusy is far more processor time than a thread needs between sending a request and falling asleep.
	surelyBusy = 2 * time.Millisecond
	// callLimit bounds the read of a system call, which waits for as long as its process is in execve.
	callLimit = 500 * time.Millisecond
)

// ShowsAll reports whether the procfs is that of the first pid namespace. Only there is process 2 the kernel's.
// Its directory shows only to one who may look at others' processes, without which another user's exit would be missed.
func (h Host) ShowsAll() bool {
	_, err := os.Readlink(string(h) + "/2/cwd")
	return err == nil && Thread(h+"/2").read("comm") == "kthreadd\n"
}

// possibleCallers returns the threads that sleep in FUSE, or are runnable.
func (h Host) possibleCallers() (threads []Thread) {
	processes, _ := filepath.Glob(string(h) + "/[0-9]*") // Without any, no caller is recognised.
	for _, process := range processes {
		for _, dir := range threadsOf(process) {
			if t := Thread(dir); !t.sleepsElsewhere() {
				threads = append(threads, t)
			}
		}
	}
	return threads
}

// threadsOf lists again while threads are ending, since a listing can then skip others.
func threadsOf(process string) []string {
	const maxListings = 16
	dirs, _ := filepath.Glob(process + "/task/*") // The process may have gone.
	for range maxListings {
		earlier := dirs
		if dirs, _ = filepath.Glob(process + "/task/*"); slices.Equal(dirs, earlier) {
			break
		}
	}
	return dirs
}

// Waiter is a thread that may be waiting for the answer to a FLUSH.
type Waiter struct {
	thread Thread
	seen   time.Time
	runs   uint64 // How often it had been given a processor, or 0 if it was not seen asleep.
	hears  bool   // It is in close(2), and no shell.
}

// FlushWaiters must precede the answer to a FLUSH, and then returns its caller among others. It reads a file for every thread
// of the machine, so it is only for a FLUSH that reports a loss. The limit is for the threads that cannot get a processor.
func (h Host) FlushWaiters(limit time.Duration) (waiters []Waiter) {
	for _, t := range h.possibleCallers() {
		waiters = append(waiters, Waiter{thread: t})
	}
	deadline := time.Now().Add(limit)
	mayBePassing := func(w Waiter) bool { return !w.hears && (time.Since(w.seen) < passingTime || w.hasRun()) }
	for {
		waiters = review(waiters, deadline)
		if !slices.ContainsFunc(waiters, func(w Waiter) bool { return w.hears }) {
			return nil
		} else if !slices.ContainsFunc(waiters, mayBePassing) || time.Now().After(deadline) {
			return waiters
		}
		time.Sleep(reviewPause)
	}
}

// review looks again at the waiters that have run, side by side, and drops those that wait no longer.
func review(waiters []Waiter, deadline time.Time) []Waiter {
	var looks sync.WaitGroup
	for i, w := range waiters {
		if w.hasRun() {
			looks.Go(func() { waiters[i] = w.thread.asWaiter(deadline) })
		}
	}
	looks.Wait()
	return slices.DeleteFunc(waiters, func(w Waiter) bool { return w.thread == "" })
}

func (w Waiter) hasRun() bool {
	_, runs := w.thread.schedule()
	return runs != w.runs || runs == 0
}

// WasClose reports whether a FLUSH surely came from a close(2) that returned its error to a program.
// Its caller must have gone on by now, as the release of the handle proves.
func WasClose(waiters []Waiter) bool {
	woken := slices.DeleteFunc(waiters, func(w Waiter) bool { return !w.hasRun() })
	return len(woken) > 0 && !slices.ContainsFunc(woken, func(w Waiter) bool { return !w.hears })
}

// Thread is a thread's directory in a procfs.
type Thread string

func (t Thread) read(name string) string {
	text, _ := os.ReadFile(string(t) + "/" + name)
	return string(text)
}

// schedule returns a thread's processor time, and how often it has been given a processor. Both are 0 if it has gone.
func (t Thread) schedule() (used time.Duration, runs uint64) {
	var waited uint64
	_, _ = fmt.Sscan(t.read("schedstat"), &used, &waited, &runs)
	return used, runs
}

// sleepsElsewhere goes by the name of the kernel's function in which the thread sleeps.
// If a kernel has other names, no FLUSH is found to be a close, which is safe.
func (t Thread) sleepsElsewhere() bool {
	function := t.read("wchan")
	return function != "0" && !isFUSE(function)
}

func isFUSE(function string) bool {
	return strings.HasPrefix(function, "request_wait_answer") || strings.Contains(function, "fuse_")
}

// asWaiter returns the zero Waiter if the thread is waiting for no FLUSH. One that is runnable may be about to fall asleep in one.
func (t Thread) asWaiter(deadline time.Time) Waiter {
	atFirst, _ := t.schedule()
	for ; time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		used, runs := t.schedule()
		runnable, function := strings.Contains(t.read("status"), "\nState:\tR"), t.read("wchan")
		switch {
		case isFUSE(function):
			return t.describe(runs)
		case function != "0", used-atFirst > surelyBusy:
			return Waiter{}
		case !runnable && t.systemCall() != running && t.read("wchan") == "0":
			return Waiter{} // It is a zombie, or may not be looked at.
		}
	}
	return Waiter{thread: t}
}

// describe is asWaiter for a thread that sleeps in FUSE.
func (t Thread) describe(runs uint64) Waiter {
	if !strings.Contains(t.read("status"), "\nVmSize:") { // An exit gives up the memory before the files, and can begin in any call.
		return Waiter{t, time.Now(), runs, false}
	}
	text := t.systemCall()
	switch call := ParseSystemCall(text); {
	case strings.HasPrefix(text, "-1 "): // It is in a page fault.
	case call.Number == unix.SYS_CLOSE:
		return Waiter{t, time.Now(), runs, !isShell(string(t) + "/exe")}
	case call.mayCloseFiles():
		return Waiter{t, time.Now(), runs, false}
	}
	return Waiter{}
}

// systemCall returns "" if it cannot be read in time.
func (t Thread) systemCall() string { return readInTime(func() string { return t.read("syscall") }) }

func readInTime(read func() string) string {
	text := make(chan string, 1)
	go func() { text <- read() }() // It ends with the execve or the fault that it waits for.
	select {
	case read := <-text:
		return read
	case <-time.After(callLimit):
		return ""
	}
}
