package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/wire"
)

// overtakenAfter tells a reply that waits behind others from one that is not ready. Replies leave in
// the order in which their handlers end, so those to calls that were made about as early may come first.
const overtakenAfter = time.Second

// pending is a call that waits for its reply.
type pending struct {
	priority  wire.Priority
	heartbeat bool
	link      *link
	began     time.Time
	answer    chan wire.Reply // It has room for one.

	order   atomic.Uint64 // Among the link's requests, as they are sent. It is 0 until its turn.
	written atomic.Bool   // The socket has taken the whole request.
	// end is a count of the socket's bytes that includes the request. It is 0 until somebody has looked.
	end atomic.Uint64
}

// arrivals is what has come back on a link. link.mu guards it.
type arrivals struct {
	answered   uint64    // The highest order among the calls that have been answered.
	answeredAt time.Time // When the last reply was complete.
	receiving  bool      // A reply is half-way here,
	asked      time.Time // to a call that began then, or zero if it has been given up.
}

// Moved implements wire.Place. That the peer answers later calls does not count, so
// one that answers pings while its disk hangs is silent.
func (p *pending) Moved() (moved time.Time) {
	l := p.link
	select {
	case <-l.dialled:
	default:
		return l.firstLookup.Load().moved()
	}
	note := func(at time.Time) {
		if at.After(p.began) && at.After(moved) {
			moved = at
		}
	}
	l.mu.Lock()
	back := l.arrivals
	l.mu.Unlock()
	if order := p.order.Load(); order == 0 || back.answered < order {
		note(back.answeredAt) // The server is working through the calls before this one.
	}
	written := p.written.Load()
	info := l.conn.socket.info()
	if info == nil {
		return moved
	}
	ago := func(ms uint32) time.Time { return time.Now().Add(-time.Duration(ms) * time.Millisecond) }
	if back.receiving && back.asked.Before(p.began.Add(overtakenAfter)) {
		note(ago(info.Last_data_recv))
	}
	if written {
		p.end.CompareAndSwap(0, info.Bytes_sent-info.Bytes_retrans+uint64(info.Notsent_bytes))
	}
	if !written || info.Bytes_acked < p.end.Load() {
		// A cut link takes data and acknowledges none, and a paused peer does the reverse.
		note(ago(max(info.Last_data_sent, info.Last_ack_recv)))
	}
	return moved
}

// info returns what the kernel knows of the connection, or nil. Asking only about
// calls that are late costs the others nothing.
func (s socket) info() (info *unix.TCPInfo) {
	if s.raw == nil {
		return nil
	}
	_ = s.raw.Control(func(fd uintptr) { // Fails only on a closed socket.
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = got
		}
	})
	return info
}
