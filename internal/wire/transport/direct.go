package transport

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/wire"
)

// An ordinary call wakes a thread to receive its reply, and calls to several nodes take a goroutine each. On a fast
// network that is half of their time. So a direct link has no receiver: its caller writes to all nodes, and then reads.
// journal/one-round-trip.md has the measurements.

const (
	// pollFor is how long a caller looks for its replies before it sleeps.
	pollFor = 300 * time.Microsecond
	// maxPause is the most calls that sleep at once. Each vain poll in a row doubles their number.
	maxPause = 255
	// worthDialling is how many calls go the ordinary way first. A handshake costs more than a direct link
	// saves those, and a pinned task makes fewer.
	worthDialling = 128
)

// directCaller belongs to the one goroutine that is using the direct links.
type directCaller struct {
	sync.Mutex
	pause, paused int
	calls         int // Up to worthDialling.
}

// CallAll implements wire.Broadcaster. It declines at first, while a link is being dialled, and if another call is under way.
func (n *Network) CallAll(ctx context.Context, addresses []string, request wire.Request) (replies []*wire.Reply, accepted bool) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || !n.direct.TryLock() {
		return nil, false
	}
	defer n.direct.Unlock()
	if n.direct.calls < worthDialling {
		n.direct.calls++
		return nil, false
	}
	links, calls := make([]*link, len(addresses)), make([]uint64, len(addresses))
	for i, address := range addresses {
		if links[i], calls[i] = n.begin(peer{address: address, direct: true}, nil); links[i] == nil || !links[i].welcomed.Load() {
			return nil, false
		}
	}
	replies = make([]*wire.Reply, len(links))
	for i, l := range links {
		if !l.conn.takeTurn(ctx) {
			return replies, true
		}
		l.conn.send(ctx, header{kind: kindRequest, priority: request.Priority, method: request.Method, call: calls[i], cluster: request.Cluster}, request.Message)
	}
	n.direct.poll(links)
	for i, l := range links {
		var err error
		if replies[i], err = l.conn.readReply(calls[i], deadline); err != nil {
			l.end(err)
		}
	}
	return replies, true
}

// awaitWelcome takes the place of receive on a direct link.
func (l *link) awaitWelcome() {
	if err := l.conn.readWelcome(); err != nil {
		l.end(err)
		return
	}
	l.welcomed.Store(true)
}

// poll returns when all links have something to read, or when that is not worth polling for.
func (d *directCaller) poll(links []*link) {
	if d.paused > 0 {
		d.paused--
		return
	}
	for began := time.Now(); len(links) > 0; {
		if links[0].conn.socket.isReadable() {
			links = links[1:]
		} else if time.Since(began) > pollFor && (!tryLongPoll || time.Since(began) > 2*time.Millisecond) {
			d.paused, d.pause = d.pause, min(2*d.pause+1, maxPause)
			return
		}
	}
	d.pause = 0
}

// isReadable is also true if a read would fail.
func (s socket) isReadable() bool {
	ready := uintptr(1)
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) {
			watched, noWait := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.Timespec{}
			ready, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
		})
	}
	return ready != 0
}

// readReply skips the replies to earlier calls. It returns neither a reply nor an error if the deadline passes
// between two frames, since the connection is still good, and a slow server must not be dialled again and again.
func (c *conn) readReply(call uint64, deadline time.Time) (*wire.Reply, error) {
	_ = c.socket.SetReadDeadline(deadline) // Fails only on a closed socket.
	for {
		h, err := readHeader(c.reader)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, nil
		case err != nil:
			return nil, err
		case h.kind != kindReply && h.kind != kindFailure || h.bulk > 0:
			return nil, fmt.Errorf("%w: a frame of kind %d is no brief reply", errProtocol, h.kind)
		}
		reply := &wire.Reply{Failed: h.kind == kindFailure, Message: make([]byte, h.message)}
		if err := c.read(reply.Message); err != nil {
			return nil, err
		} else if h.call == call {
			return reply, nil
		}
	}
}

var tryLongPoll = os.Getenv("TRY_LONG_POLL") != ""
