package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxPause is the most reads that sleep at once. Each vain poll in a row doubles their number.
	maxPause = 255
	// mutedBelow is more than the frames of brief calls have, and too little to make the kernel enlarge a socket's buffer.
	mutedBelow = 16 << 10
)

// poller lets a socket's reader look for bytes that are due within microseconds, where it would sleep. It belongs to that reader.
//
// Go's poller watches every socket, so the kernel would wake a thread for those bytes all the same, at the sender's expense.
// A socket is therefore muted by its low-water mark, for as long as its reader does not sleep. journal/cheaper-round-trips.md has the measurements.
type poller struct {
	until         time.Time // Zero unless the next read may poll.
	limit         time.Duration
	hasLooked     bool // In vain, during this poll.
	isMuted       bool
	pause, paused int
}

// expect lets the next read poll for some time from now, unless that has lately been in vain.
func (p *poller) expect(limit time.Duration) {
	if p.until, p.hasLooked = (time.Time{}), false; p.paused > 0 {
		p.paused--
	} else {
		p.until, p.limit = time.Now().Add(limit), limit
	}
}

// looksAgain follows a read that has found nothing. If it is false, the reader must sleep.
func (p *poller) looksAgain(fd uintptr) bool {
	if !p.until.IsZero() && time.Until(p.until) <= 0 {
		p.noteMiss()
	}
	if polls := !p.until.IsZero(); polls != p.isMuted {
		p.mute(fd, polls)
		return true
	} else if polls {
		p.hasLooked = true
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The sender may be waiting for this very core.
	}
	return p.isMuted
}

// noteFound follows a read that has ended otherwise.
func (p *poller) noteFound() {
	switch {
	case p.until.IsZero():
	case p.hasLooked && time.Since(p.until) > p.limit: // The reader has lost its core meanwhile, and a sleeper would have got it back sooner.
		p.noteMiss()
	default:
		p.until, p.pause = time.Time{}, 0
	}
}

func (p *poller) noteMiss() {
	p.until, p.paused, p.pause = time.Time{}, p.pause, min(2*p.pause+1, maxPause)
}

func (p *poller) mute(fd uintptr, isMuted bool) {
	least := 1
	if p.isMuted = isMuted; isMuted {
		least = mutedBelow
	}
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, least) // Fails only on a closed socket.
}
