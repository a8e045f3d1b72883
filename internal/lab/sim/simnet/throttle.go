package simnet

import (
	"context"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// packetBytes is how much one connection sends before the next has its share of a slow link.
const packetBytes = 4 << 10

// Throttle puts a node behind a link that carries so many bytes of the bulk lane a second, in each
// direction. As over sockets, the frames between two nodes wait for each other, one that has begun
// is sent whole, and a call in line tells its wire.Line. It returns a count of the bytes carried.
func (n *Net) Throttle(name string, bytesPerSecond int) (carried func() int) {
	t := &throttle{rate: bytesPerSecond, in: make(chan struct{}, 1), out: make(chan struct{}, 1), queues: map[link]*queue{}}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.throttles[name] = t
	return func() int {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.carried
	}
}

type throttle struct {
	rate    int
	in, out chan struct{} // Full while a packet is under way.

	mu      sync.Mutex
	queues  map[link]*queue
	carried int
}

// queue is one direction of one connection.
type queue struct {
	*throttle
	turn  chan struct{} // Full while a frame is under way.
	wire  chan struct{} // The throttle's in or out.
	moved time.Time     // throttle.mu guards it.
}

// queueFor returns nil unless one of the two nodes is throttled.
func (n *Net) queueFor(from, to string) *queue {
	n.mu.Lock()
	defer n.mu.Unlock()
	q := &queue{turn: make(chan struct{}, 1)}
	if t := n.throttles[from]; t != nil {
		q.throttle, q.wire = t, t.out
	} else if t := n.throttles[to]; t != nil {
		q.throttle, q.wire = t, t.in
	} else {
		return nil
	}
	if q.queues[link{from, to}] == nil {
		q.queues[link{from, to}] = q
	}
	return q.queues[link{from, to}]
}

// frame is a request or a reply in a queue.
type frame struct {
	*queue
	began time.Time
}

func (f *frame) Moved() time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.moved.Before(f.began) {
		return time.Time{}
	}
	return f.moved
}

// squeeze takes a frame of the bulk lane through a throttle, if there is one. It
// returns false if the caller's context has ended before the frame's turn.
func (n *Net) squeeze(ctx context.Context, call Call, from, to string, bytes int) bool {
	q := n.queueFor(from, to)
	if q == nil || call.Request.Lane != wire.Bulk {
		return true
	}
	f := &frame{q, time.Now()}
	wire.LineOf(ctx).Join(f)
	defer wire.LineOf(ctx).Leave(f)
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return false
	}
	for ; bytes > 0 && n.open.Err() == nil; bytes -= packetBytes {
		packet := min(bytes, packetBytes)
		q.wire <- struct{}{}
		_ = wire.Sleep(n.open, time.Duration(packet)*time.Second/time.Duration(q.rate))
		<-q.wire
		q.mu.Lock()
		q.moved, q.carried = time.Now(), q.carried+packet
		q.mu.Unlock()
	}
	return true
}
