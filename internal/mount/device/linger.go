package device

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A program that writes a file sends its next request at once, and waking a thread for
// that takes longer than a small write does. So after a write the reader stays awake.
const (
	lingerFor = 200 * time.Microsecond
	// lingerRest is how many writes go without, after it has stayed awake in vain.
	lingerRest = 8
	// lingerCPUs leaves some for the program, and for sending what it has written.
	lingerCPUs = 4
)

// linger belongs to the reader.
type linger struct {
	until time.Time
	rest  int
}

func (l *linger) begin() {
	if l.rest > 0 {
		l.rest--
	} else if runtime.NumCPU() >= lingerCPUs {
		l.until = time.Now().Add(lingerFor)
	}
}

func (l *linger) end() { l.until = time.Time{} }

// lasts follows a read that has found nothing, and reports whether to try another.
func (l *linger) lasts() bool {
	if l.until.IsZero() {
		return false
	} else if time.Now().After(l.until) {
		l.until, l.rest = time.Time{}, lingerRest
		return false
	}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The program may be waiting for this very CPU.
	return true
}
