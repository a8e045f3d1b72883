package local

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// serverTimerSlack is how late a server's timers may be, as in the units under deploy/systemd. Go's monitor thread
// otherwise wakes every 70 µs while a server works, which takes a tenth of its CPU (journal/timer-slack.md).
const serverTimerSlack = 250 * time.Microsecond

// lendTimerSlack gives that slack to the processes that this goroutine starts until it calls done.
// A Go program cannot set it for all of its own threads without privileges.
func lendTimerSlack() (done func()) {
	set := func(slack time.Duration) { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) } // A server works without.
	runtime.LockOSThread()
	set(serverTimerSlack)
	return func() {
		set(0) // This restores the thread's default.
		runtime.UnlockOSThread()
	}
}
