// Package wire is the protocol: which calls exist, how they are encoded, how
// they fail, and how a caller finds the leader of a Raft group. It moves no
// bytes itself. A Network does, over sockets or in a simulation.
//
// methods.go lists the calls, and who may make each. Nothing here survives a crash.
package wire

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Lane keeps small, urgent calls from queueing behind file data: a Network
// gives each lane to a peer a connection of its own.
type Lane uint8

// The lanes.
const (
	Control Lane = iota
	Bulk
)

// Request is an encoded call. The Network does not touch Message or Bulk after
// Call has returned.
type Request struct {
	Method   uint16
	Lane     Lane
	Cluster  uint64 // The caller's, or 0 if it does not know yet.
	Message  []byte
	Bulk     [][]byte // Sent as one run of bytes.
	Meter    Meter    // Set by the serving Network, if it keeps budgets.
	Priority Priority
}

// Reply is an encoded answer.
type Reply struct {
	Failed  bool // Message is a pb.Failure.
	Message []byte
	Bulk    []byte // The receiver owns it.
	Pooled  bool   // The serving Network may give Bulk to ReturnBuffer once it is sent.
}

// Handler answers a request, whose Bulk has at most one piece. The Network may
// reuse that piece once the handler has returned. The context ends when the
// caller gives up or goes away, and tells Caller who that is.
type Handler func(context.Context, Request) Reply

// Network carries calls. It may lose, delay, repeat or reorder them.
type Network interface {
	// Call returns an error only if no reply came. A Network on which calls can
	// queue joins the context's Line.
	Call(ctx context.Context, address string, request Request) (Reply, error)
	// Send is for a request without bulk that needs no reply. It never waits.
	Send(address string, request Request)
	// Listen serves calls, each in a goroutine of its own, until stop is called.
	// What came by Send, or IsBrief, may be served in turn, holding up the sender's next.
	// Stop ends the handlers' contexts and waits for them.
	Listen(address string, handler Handler) (stop func(), err error)
}

// Revoker is a Network that knows credentials. It refuses these from now on, in both
// directions, and ends their connections.
type Revoker interface{ Revoke(serials []uint64) }

// Consulter is a Network on which credentials expire.
type Consulter interface {
	// Consult names the nodes whose clocks must agree before a caller is refused for that.
	Consult(metas []string)
}

// Consult tells the node's network of the meta nodes. A server must do so before it listens.
func (n *Node) Consult(metas []string) {
	if network, ok := n.network.(Consulter); ok {
		network.Consult(metas)
	}
}

// HangupReporter is a Network that notices when a peer's process ends.
type HangupReporter interface {
	// OnHangup sets what is called when a peer closes the connection that has carried memos to it.
	// That is only a hint: the peer may be alive, and one whose machine has died closes nothing.
	OnHangup(report func(address string))
}

// OnHangup passes a function to the node's network, if that is a HangupReporter.
func (n *Node) OnHangup(report func(address string)) {
	if network, ok := n.network.(HangupReporter); ok {
		network.OnHangup(report)
	}
}

// Node is one process's end of the network: what it calls through, and what it
// serves. It refuses calls from other clusters once it knows its own.
type Node struct {
	// Sent counts the node's calls. Each attempt is one.
	Sent Tally

	network  Network
	cluster  atomic.Uint64
	handlers map[uint16]Handler // Filled before Listen.
	credit   *readCredit        // Nil unless it is a client.

	turnedAway atomic.Pointer[time.Time] // When a call last failed with ErrOverloaded.
	roundTrip  roundTrip
}

// NewNode returns a node that serves nothing yet.
func NewNode(network Network) *Node {
	return &Node{network: network, handlers: map[uint16]Handler{}}
}

// SetCluster records which cluster the node belongs to.
func (n *Node) SetCluster(id uint64) { n.cluster.Store(id) }

// Cluster returns the node's cluster, or 0.
func (n *Node) Cluster() uint64 { return n.cluster.Load() }

// TurnedAwayWithin reports whether a server has so lately had no room for one of the node's calls.
func (n *Node) TurnedAwayWithin(d time.Duration) bool {
	at := n.turnedAway.Load()
	return at != nil && time.Since(*at) < d
}

func (n *Node) noteFailure(err error) {
	if errors.Is(err, ErrOverloaded) {
		now := time.Now()
		n.turnedAway.Store(&now)
	}
}

// Listen serves the methods that have been given handlers.
func (n *Node) Listen(address string) (stop func(), err error) {
	return n.network.Listen(address, n.Serve)
}

// Serve answers one request.
func (n *Node) Serve(ctx context.Context, request Request) Reply {
	if own := n.Cluster(); own != 0 && request.Cluster != 0 && own != request.Cluster {
		return Failed(Errorf(pb.Failure_WRONG_CLUSTER,
			"this node belongs to cluster %016x, and the caller to %016x", own, request.Cluster))
	}
	handler, ok := n.handlers[request.Method]
	if !ok {
		return Failed(Errorf(pb.Failure_UNKNOWN_METHOD,
			"this node does not serve method %d: is the address that of another kind of node, or of an earlier release?", request.Method))
	}
	return handler(ctx, request)
}

// Method is one kind of call, with request Q and reply R, both protobuf messages.
type Method[Q, R any] struct {
	ID   uint16
	Who  Audience
	Lane Lane
	// Patient marks a long poll that every client keeps open, so that its wait
	// raises no suspicion.
	Patient bool
	// Pooled says that the handler's bytes come from TakeBuffer, and that it gives them up.
	Pooled bool
	// Work is what a call costs its caller's budget, beyond what its size suggests.
	Work time.Duration
}

// Call makes one attempt at a call. Every error is an *Error.
func (m Method[Q, R]) Call(ctx context.Context, n *Node, address string, request *Q) (*R, error) {
	reply, _, err := m.CallBulk(ctx, n, address, request, nil)
	return reply, err
}

// CallBulk is Call with file data beside the request and the reply.
func (m Method[Q, R]) CallBulk(ctx context.Context, n *Node, address string, request *Q, bulk [][]byte) (*R, []byte, error) {
	message, err := encode(request)
	if err != nil {
		return nil, nil, err
	}
	priority := Urgent
	if overdue := ServesHeartbeat(ctx) && !IsOnTime(ctx); !overdue {
		priority = n.credit.priorityOf(m.ID, m.Lane)
	}
	n.Sent.Add(m.ID)
	sent := time.Now()
	answer, err := n.network.Call(ctx, address,
		Request{Method: m.ID, Lane: m.Lane, Cluster: n.Cluster(), Message: message, Bulk: bulk, Priority: priority})
	if err != nil {
		if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			err = context.DeadlineExceeded // A silence limit cancels its context, but is no interrupt.
		}
		return nil, nil, Unavailable("no answer from %s: %v", address, err)
	}
	if answer.Failed {
		err := decodeFailure(answer.Message)
		n.noteFailure(err)
		return nil, nil, err
	}
	if m.Lane == Control { // File data may come from a cache nearby.
		n.roundTrip.note(sent)
	}
	reply, err := decode[R](answer.Message)
	return reply, answer.Bulk, err
}

// Handle makes the node serve the method.
func (m Method[Q, R]) Handle(n *Node, handle func(context.Context, *Q) (*R, error)) {
	m.HandleBulk(n, func(ctx context.Context, request *Q, _ []byte) (*R, []byte, error) {
		reply, err := handle(ctx, request)
		return reply, nil, err
	})
}

// HandleBulk is Handle with file data. The handler must not keep the bytes that
// it is given, nor change those that it returns.
func (m Method[Q, R]) HandleBulk(n *Node, handle func(context.Context, *Q, []byte) (*R, []byte, error)) {
	n.handlers[m.ID] = func(ctx context.Context, call Request) Reply {
		if err := m.Who.Admit(Caller(ctx)); err != nil {
			return Failed(err)
		}
		request, err := m.decodeRequest(ctx, call)
		if err != nil {
			return Failed(err)
		}
		var in []byte
		if len(call.Bulk) > 0 {
			in = call.Bulk[0]
		}
		if (m.Lane == Bulk || m.Work > 0) && call.Meter != nil {
			ctx = context.WithValue(ctx, meterKey{}, call.Meter)
		}
		reply, out, err := handle(WithPriority(ctx, call.Priority), request, in)
		if err != nil {
			return Failed(err)
		}
		message, err := encode(reply)
		if err != nil {
			return Failed(err)
		}
		return Reply{Message: message, Bulk: out, Pooled: m.Pooled}
	}
}

// decodeRequest trusts only the callers who could stop the cluster anyway.
func (m Method[Q, R]) decodeRequest(ctx context.Context, call Request) (*Q, error) {
	if m.Who == Servers || m.Who == Administrators {
		return decode[Q](call.Message)
	}
	return decodeWeighed[Q](ctx, call, m.Work)
}

// Memo is a kind of message that gets no reply, so its sender never learns of a
// loss or a refusal. It costs less than half of a call.
type Memo[Q any] struct {
	ID  uint16
	Who Audience
}

// Send never waits.
func (m Memo[Q]) Send(n *Node, address string, memo *Q) {
	if message, err := encode(memo); err == nil {
		n.network.Send(address, Request{Method: m.ID, Cluster: n.Cluster(), Message: message})
	}
}

// Handle makes the node take such memos. While the handler waits, so may the
// sender's later memos.
func (m Memo[Q]) Handle(n *Node, handle func(context.Context, *Q) error) {
	Method[Q, pb.Empty]{ID: m.ID, Who: m.Who}.Handle(n, func(ctx context.Context, memo *Q) (*pb.Empty, error) {
		return nil, handle(ctx, memo)
	})
}

func encode(message any) ([]byte, error) {
	data, err := proto.Marshal(message.(proto.Message))
	if err != nil {
		return nil, Malformed("encoding a %T: %v", message, err)
	}
	if len(data) > MaxMessage {
		return nil, Malformed("a %T of %d bytes is over the limit of %d", message, len(data), MaxMessage)
	}
	return data, nil
}

// decode drops unknown fields, which would otherwise be stored, past every limit.
func decode[M any](data []byte) (*M, error) {
	message := new(M)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, any(message).(proto.Message)); err != nil {
		return nil, Malformed("decoding a %T: %v", message, err)
	}
	return message, nil
}
