package simnet

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
)

// silenceLimit is how long one end waits for a peer whose message was lost, as
// a connection's keep-alive would.
const silenceLimit = 20 * time.Second

var (
	errDead    = errors.New("this node is dead")
	errRefused = errors.New("connection refused")
	errSilence = errors.New("connection timed out")
)

// Call is a request on its way. Its bytes are the network's own copy.
type Call struct {
	From, To string // Nodes. To is the address if nobody has ever listened there.
	Address  string
	Request  wire.Request
	Caller   credential.Holder
}

// Fate is what a Hook decides for a call. The zero value leaves it alone.
type Fate struct {
	DropRequest, DropReply bool
	// A held message goes on once the channel is closed. A held request is then
	// served even if its caller has given up.
	HoldRequest, HoldReply <-chan struct{}
	// Message, unless it is nil, is delivered in place of the request's own.
	Message []byte
	// Replied, unless it is nil, sees the reply as that leaves its server, and may change it.
	Replied func(*wire.Reply)
}

// Hook sees each call as it is made, in the caller's goroutine. It may keep the
// call for Replay.
type Hook func(Call) Fate

// SetHook replaces the hook. Nil removes it.
func (n *Net) SetHook(hook Hook) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hook = hook
}

// Hook returns the present hook, or nil.
func (n *Net) Hook() Hook {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hook
}

// Replay serves a call again, now, whatever the state of the links.
func (n *Net) Replay(ctx context.Context, call Call) (wire.Reply, error) {
	reply, _, err := n.serve(ctx, call)
	return reply, err
}

type outcome struct {
	reply wire.Reply
	err   error
}

// Call sends a request and waits for the reply.
func (node *Node) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	if err := ctx.Err(); err != nil {
		return wire.Reply{}, err
	}
	if node.alive.Err() != nil {
		return wire.Reply{}, errDead
	}
	n := node.net
	call, fate, duplicate := node.begin(address, request)
	done, gone := make(chan outcome, 1), make(chan struct{})
	defer close(gone)
	n.spawn(func() { done <- node.exchange(ctx, call, fate, gone) })
	if duplicate {
		n.spawn(func() { node.exchange(ctx, call, fate, gone) })
	}
	select {
	case o := <-done:
		if errors.Is(o.err, errSilence) {
			return wire.Reply{}, node.awaitSilence(ctx)
		}
		return o.reply, o.err
	case <-ctx.Done():
		return wire.Reply{}, ctx.Err()
	case <-node.alive.Done():
		return wire.Reply{}, errDead
	}
}

// Send is a call for whose reply nobody waits.
func (node *Node) Send(address string, request wire.Request) {
	if node.alive.Err() != nil {
		return
	}
	call, fate, duplicate := node.begin(address, request)
	fate.DropReply = true
	node.net.spawn(func() { node.exchange(node.alive, call, fate, nil) })
	if duplicate {
		node.net.spawn(func() { node.exchange(node.alive, call, fate, nil) })
	}
}

func (node *Node) begin(address string, request wire.Request) (call Call, fate Fate, duplicate bool) {
	n := node.net
	call = Call{From: node.name, To: address, Address: address, Request: copyRequest(request)}
	n.mu.Lock()
	call.Caller = credential.Anyone()
	if holder, ok := n.holders[node.name]; ok {
		call.Caller = holder
	}
	if l := n.listeners[address]; l != nil {
		call.To = l.node.name
	}
	hook, duplicate := n.hook, n.chance(n.conditions.Duplicate)
	n.mu.Unlock()
	if hook != nil {
		fate = hook(call)
	}
	if fate.Message != nil {
		call.Request.Message = fate.Message
	}
	return call, fate, duplicate
}

func (node *Node) awaitSilence(ctx context.Context) error {
	timer := time.NewTimer(silenceLimit)
	defer timer.Stop()
	select {
	case <-timer.C:
		return errSilence
	case <-ctx.Done():
		return ctx.Err()
	case <-node.alive.Done():
		return errDead
	}
}

// exchange carries a request there and the reply back. Gone is closed once the
// caller has stopped waiting.
func (node *Node) exchange(caller context.Context, call Call, fate Fate, gone <-chan struct{}) outcome {
	n := node.net
	if !n.squeeze(caller, call, call.From, call.To, len(call.Request.Message)+len(slices.Concat(call.Request.Bulk...))) {
		return outcome{err: errSilence}
	}
	if fate.DropRequest || !n.leave(node) || !n.pass(fate.HoldRequest) || !n.travel(call.From, call.To) {
		return outcome{err: errSilence}
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	n.spawn(func() {
		select {
		case <-ctx.Done():
		case <-gone:
			// The news that the caller has given up is a message like any other.
			// It takes some time, so that a late request is seen by its handler.
			if wire.Sleep(ctx, time.Millisecond) == nil && !n.travel(call.From, call.To) {
				_ = wire.Sleep(ctx, silenceLimit)
			}
			cancel()
		}
	})
	reply, server, err := n.serve(ctx, call)
	cancel()
	if err == nil && !n.leave(server) {
		err = n.absence(server)
	}
	if err == nil && fate.Replied != nil {
		fate.Replied(&reply)
	}
	if fate.DropReply || !n.squeeze(caller, call, call.To, call.From, len(reply.Message)+len(reply.Bulk)) || !n.pass(fate.HoldReply) || !n.travel(call.To, call.From) {
		return outcome{err: errSilence}
	}
	return outcome{reply, err}
}

func (n *Net) serve(ctx context.Context, call Call) (wire.Reply, *Node, error) {
	n.mu.Lock()
	l := n.listeners[call.Address]
	serving := l != nil && l.serving.Err() == nil
	if serving {
		l.handlers.Add(1)
	}
	n.mu.Unlock()
	if l == nil {
		return wire.Reply{}, nil, errRefused
	}
	if !serving {
		return wire.Reply{}, nil, n.absence(l.node)
	}
	defer l.handlers.Done()

	ctx, cancel := context.WithCancel(wire.WithCaller(ctx, call.Caller))
	defer cancel()
	defer context.AfterFunc(l.serving, cancel)()
	request := copyRequest(call.Request)
	reply := l.handler(ctx, request)
	reply.Message, reply.Bulk = bytes.Clone(reply.Message), bytes.Clone(reply.Bulk)
	for _, piece := range request.Bulk {
		clear(piece) // Shows up a handler that kept it.
	}
	if l.serving.Err() != nil {
		return wire.Reply{}, nil, n.absence(l.node)
	}
	return reply, l.node, nil
}

// absence is what a caller learns from a node that no longer serves.
func (n *Net) absence(node *Node) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if node.death == Silent && n.nodes[node.name] == node {
		return errSilence
	}
	return errRefused
}

// leave waits while the sender is paused, and reports whether it has survived that.
func (n *Net) leave(node *Node) bool {
	n.mu.Lock()
	resumed, unplugged := node.resumed, node.unplugged
	n.mu.Unlock()
	if resumed == nil || unplugged {
		return !unplugged
	}
	select {
	case <-resumed:
		return true
	case <-node.alive.Done():
		return false
	}
}

func (n *Net) pass(hold <-chan struct{}) bool {
	if hold == nil {
		return true
	}
	select {
	case <-hold:
		return true
	case <-n.open.Done():
		return false
	}
}

// travel takes as long as one message does, and reports whether it arrived.
func (n *Net) travel(from, to string) bool {
	n.mu.Lock()
	c := n.conditions
	lost := n.cut[link{from, to}] || n.chance(c.Loss)
	delay := c.Delay + n.upTo(c.Jitter)
	if n.chance(c.Late) {
		delay += n.upTo(c.LateBy)
	}
	n.mu.Unlock()
	if lost || delay > 0 && wire.Sleep(n.open, delay) != nil {
		return false
	}
	n.mu.Lock()
	receiver := n.nodes[to]
	n.mu.Unlock()
	if receiver != nil {
		n.leave(receiver) // If it dies meanwhile, the message finds that out next.
	}
	return n.open.Err() == nil
}

func (n *Net) spawn(work func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.open.Err() == nil {
		n.inFlight.Go(work)
	}
}

func (n *Net) chance(p float64) bool { return p > 0 && n.random.Float64() < p }

func (n *Net) upTo(d time.Duration) time.Duration {
	if d <= 0 {
		return 0
	}
	return time.Duration(n.random.Int64N(int64(d)))
}

func copyRequest(request wire.Request) wire.Request {
	request.Message = bytes.Clone(request.Message)
	if len(request.Bulk) > 0 {
		request.Bulk = [][]byte{bytes.Join(request.Bulk, nil)}
	}
	return request
}
