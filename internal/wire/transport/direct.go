package transport

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// An ordinary call wakes a thread to receive its reply, and calls to several nodes take a goroutine each. On a fast
// network that is half of their time. So a direct link has no receiver: its caller writes to all nodes, and then reads.
// journal/one-round-trip.md has the measurements.

const (
	// pollFor is how long a caller looks for its replies before it sleeps.
	pollFor = 300 * time.Microsecond
	// worthDialling is how many calls go the ordinary way first. A handshake costs more than a direct link
	// saves those, and a pinned task makes fewer.
	worthDialling = 128
)

// directCaller belongs to the one goroutine that is using the direct links.
type directCaller struct {
	sync.Mutex
	calls int // Up to worthDialling.
}

// CallAll implements wire.Broadcaster. It declines at first, while a link is being dialled, and if another call is under way.
func (n *Network) CallAll(ctx context.Context, addresses []string, request wire.Request, deadline time.Time) (replies []*wire.Reply, accepted bool) {
	if !n.direct.TryLock() {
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
		l.conn.sendAtOnce(header{kind: kindRequest, priority: request.Priority, method: request.Method, call: calls[i], cluster: request.Cluster}.frame(request.Message))
	}
	// What is done while the replies are on their way costs no time. A mount's context lets other requests in once it is asked for Done.
	_ = ctx.Done()
	for _, l := range links {
		_ = l.conn.socket.SetReadDeadline(deadline) // Fails only on a closed socket.
		l.conn.socket.poller.expect(pollFor)
	}
	for i, l := range links {
		var err error
		if replies[i], err = l.conn.readReply(calls[i]); err != nil {
			l.end(err)
		}
	}
	return replies, true
}

// sendAtOnce never waits. If a direct link has no room for a frame, its peer has left thousands unread, and it is closed.
func (c *conn) sendAtOnce(frame []byte) {
	c.turn <- struct{}{} // Only close takes it too, and briefly.
	if len(c.socket.offer(c.seal(frame))) > 0 {
		c.endTurn(errClosed)
	} else {
		c.endTurn(nil)
	}
}

// awaitWelcome takes the place of receive on a direct link.
func (l *link) awaitWelcome() {
	if err := l.conn.readWelcome(); err != nil {
		l.end(err)
		return
	}
	l.welcomed.Store(true)
}

// readReply skips the replies to earlier calls. It returns neither a reply nor an error if the deadline passes
// between two frames, since the connection is still good, and a slow server must not be dialled again and again.
func (c *conn) readReply(call uint64) (*wire.Reply, error) {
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
