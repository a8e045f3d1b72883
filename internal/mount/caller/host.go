package caller

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Host is the directory of the host's procfs. That shows hidden callers too, though not which request is whose. It is enough
// to tell a close(2) from an exit: the caller of a FLUSH is among the threads that wait for FUSE until its answer,
// and have run since. If all of those were in close(2), so was the caller.
type Host string

const (
	// secondLook is the pause after which the threads that were only passing through a FLUSH are left out.
	secondLook = 50 * time.Millisecond
	// surelyBusy is far more processor time than a thread needs between sending a request and falling asleep.
	surelyBusy = 2 * time.Millisecond
	// callLimit bounds the read of a system call, which waits for as long as its process is in execve.
	callLimit = 500 * time.Millisecond
)

// ShowsAll reports whether the procfs is that of the first pid namespace. Only there is process 2 the kernel's.
func (h Host) ShowsAll() bool { return hostThread(h+"/2").read("comm") == "kthreadd\n" }

// Waiter is a thread that may be waiting for the answer to a FLUSH.
type Waiter struct {
	thread hostThread
	runs   uint64 // How often it had been given a processor, or 0 if it was not seen asleep.
	hears  bool   // It is in close(2), and no shell.
}

// FlushWaiters must precede the answer to a FLUSH, and then returns its caller among others. It reads a file for every thread
// of the machine, so it is only for a FLUSH that reports a loss. The limit is for the threads that cannot get a processor.
func (h Host) FlushWaiters(limit time.Duration) (waiters []Waiter) {
	dirs, _ := filepath.Glob(string(h) + "/[0-9]*/task/*") // Without any, nobody has heard.
	var unclear []hostThread
	for _, dir := range dirs {
		if t := hostThread(dir); !t.sleepsElsewhere() {
			unclear = append(unclear, t)
		}
	}
	found, deadline := make(chan *Waiter), time.Now().Add(limit)
	for _, t := range unclear {
		go func() {
			w := t.asWaiter(deadline)
			if w != nil {
				time.Sleep(secondLook)
				w = t.asWaiter(deadline)
			}
			found <- w
		}()
	}
	for range unclear {
		if w := <-found; w != nil {
			waiters = append(waiters, *w)
		}
	}
	return waiters
}

// WasClose reports whether a FLUSH surely came from a close(2) that returned its error to a program.
// Its caller must have gone on by now, as the release of the handle proves.
func WasClose(waiters []Waiter) bool {
	woken := slices.DeleteFunc(waiters, func(w Waiter) bool {
		_, runs := w.thread.schedule()
		return runs == w.runs && runs != 0
	})
	return len(woken) > 0 && !slices.ContainsFunc(woken, func(w Waiter) bool { return !w.hears })
}

// hostThread is a thread's directory in a Host.
type hostThread string

func (t hostThread) read(name string) string {
	text, _ := os.ReadFile(string(t) + "/" + name)
	return string(text)
}

// schedule returns a thread's processor time, and how often it has been given a processor. Both are 0 if it has gone.
func (t hostThread) schedule() (used time.Duration, runs uint64) {
	var waited uint64
	_, _ = fmt.Sscan(t.read("schedstat"), &used, &waited, &runs)
	return used, runs
}

// sleepsElsewhere goes by the name of the kernel's function in which the thread sleeps.
// If a kernel has other names, no FLUSH is found to be a close, which is safe.
func (t hostThread) sleepsElsewhere() bool {
	function := t.read("wchan")
	return function != "0" && !isFUSE(function)
}

func isFUSE(function string) bool {
	return strings.HasPrefix(function, "request_wait_answer") || strings.Contains(function, "fuse_")
}

// asWaiter returns nil if the thread is waiting for no FLUSH. One that is runnable may be about to fall asleep in one.
func (t hostThread) asWaiter(deadline time.Time) *Waiter {
	atFirst, _ := t.schedule()
	for ; time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		used, runs := t.schedule()
		runnable, function := strings.Contains(t.read("status"), "\nState:\tR"), t.read("wchan")
		switch {
		case isFUSE(function):
			return t.describe(runs)
		case function != "0", used-atFirst > surelyBusy:
			return nil
		case !runnable && t.systemCall() != running && t.read("wchan") == "0":
			return nil // It is a zombie, or may not be looked at.
		}
	}
	return &Waiter{thread: t}
}

// describe is asWaiter for a thread that sleeps in FUSE.
func (t hostThread) describe(runs uint64) *Waiter {
	if !strings.Contains(t.read("status"), "\nVmSize:") { // An exit gives up the memory before the files, and can begin in any call.
		return &Waiter{t, runs, false}
	}
	text := t.systemCall()
	switch call := ParseSystemCall(text); {
	case strings.HasPrefix(text, "-1 "): // It is in a page fault.
	case call.Number == unix.SYS_CLOSE:
		return &Waiter{t, runs, !isShell(string(t) + "/exe")}
	case call.mayCloseFiles():
		return &Waiter{t, runs, false}
	}
	return nil
}

// systemCall returns "" if it cannot be read in time.
func (t hostThread) systemCall() string {
	text := make(chan string, 1)
	go func() { text <- t.read("syscall") }() // It ends with the execve that it waits for.
	select {
	case read := <-text:
		return read
	case <-time.After(callLimit):
		return ""
	}
}
