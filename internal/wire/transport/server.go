package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/process/overdue"
	"github.com/realmfs/realmfs/internal/process/workers"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/lobby"
)

const (
	// frameLimit is how long each framePiece bytes of a request may take to arrive, once it has begun to.
	frameLimit = 30 * time.Second
	framePiece = 256 << 10
	// nextBriefCall is how long a server polls for one, if the last two have come by the same connection. A server with so few
	// callers sleeps between their calls, and waking it takes a third of a round trip. journal/cheaper-round-trips.md has the measurements.
	nextBriefCall = 100 * time.Microsecond
)

type server struct {
	ctx      context.Context // Ends with stop.
	handler  wire.Handler
	trust    *trust // Nil without TLS.
	private  bool   // Network.OwnUserOnly.
	running  sync.WaitGroup
	calls    workers.Pool
	budget   budget
	lobby    lobby.Lobby
	desks    desks
	anteroom anteroom
	overdue  *overdue.Watch

	lastBrief atomic.Pointer[poller] // Of the connection that has made the latest brief call.

	callers    atomic.Int64
	maxCallers int64 // Of all roles together. 0 is no bound.
	latecomers latecomers

	complained atomic.Pointer[time.Time]
}

// CheckRole returns why nobody would call this network's listener as a server or as a cache, or nil.
func (n *Network) CheckRole(role credential.Role) error {
	if own := n.holder(); n.trust != nil && own.Role != role {
		return fmt.Errorf("a %s needs a credential with the role %s, and %q has the role %s", role, role, own.Name, own.Role)
	}
	return nil
}

// Listen implements wire.Network.
func (n *Network) Listen(address string, handler wire.Handler) (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	// Accepted sockets inherit the listener's options.
	config := net.ListenConfig{KeepAliveConfig: keepAlive, Control: tuneSocket}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		cancel()
		return nil, err
	}
	idle, err := newIdleSensor()
	if err != nil {
		cancel()
		return nil, errors.Join(err, listener.Close())
	}
	s := &server{ctx: ctx, trust: n.trust, private: n.OwnUserOnly, overdue: n.Overdue, handler: func(ctx context.Context, request wire.Request) wire.Reply {
		if request.Method == wire.ClockMethod && n.trust != nil {
			return n.trust.tellTime()
		}
		n.Served.Add(request.Method)
		return handler(ctx, request)
	}}
	s.desks, s.budget.background = newDesks(), newBackgroundLine()
	s.budget.spare.turns = make(chan struct{}, spareTurns)
	s.running.Go(func() {
		defer idle.Close()
		s.budget.background.run(ctx, idle.await)
	})
	s.shareDescriptors(lobby.Descriptors())
	s.anteroom = newAnteroom(s.lobby.Size, s.desks)
	s.running.Go(func() {
		for backoff := (wire.Backoff{}); ; s.awaitDesk() {
			if socket, err := listener.Accept(); err == nil {
				pause := s.lobby.Enter(socket)
				s.running.Go(func() { s.serve(socket) })
				time.Sleep(pause)
			} else if backoff.Wait(ctx) != nil { // Being out of descriptors passes.
				return
			}
		}
	})
	n.own.Store(s)
	return func() { n.own.Store(nil); cancel(); listener.Close(); s.running.Wait(); s.calls.Wait() }, nil
}

// caller is the serving end of one connection.
type caller struct {
	*conn
	ctx     context.Context // Ends with the connection.
	brief   context.Context // The same, for a handler that may not wait.
	end     func()          // Ends it.
	settle  func()          // Keeps it from being ended to make room.
	account *account

	// Only the goroutine that reads uses these.
	counted     int64 // See headcount.add.
	passes      int   // See longWait.
	waitedUntil time.Time
	waited      time.Duration // See backlogWait.
	backlog     int           // So many more bytes need no turn.

	mu    sync.Mutex
	calls map[uint64]context.CancelFunc // Of those that are running.
}

func (s *server) serve(socket net.Conn) {
	ctx, end := context.WithCancelCause(s.ctx)
	context.AfterFunc(ctx, func() { socket.Close(); s.lobby.Leave(socket) })
	defer end(nil)
	conn, holder, err := s.accept(ctx, end, socket)
	if err != nil {
		s.complain(socket.RemoteAddr().String(), err)
		linger(socket)
		return
	}
	defer s.callers.Add(-1)
	if s.callers.Add(1) > s.maxCallers && s.maxCallers > 0 {
		s.budget.background.behind.note()
		s.warn("a caller is turned away, since this node has too many connections: raise the limit on open files",
			"peer", socket.RemoteAddr(), "limit", lobby.Descriptors())
		return
	}
	account := s.budget.open(holder, socket.RemoteAddr())
	if account == nil {
		s.warn("a client is turned away, since its machine or its credential has too many connections: if it is honest, raise the limit on open files",
			"peer", socket.RemoteAddr(), "credential", holder.Name, "limit", lobby.Descriptors())
		return
	}
	defer account.close()
	s.lobby.Leave(socket)
	c := &caller{conn: conn, ctx: wire.WithOrigin(wire.WithCaller(ctx, holder), account.address), account: account, calls: map[uint64]context.CancelFunc{}}
	c.brief, c.end = wire.WithoutWaiting(c.ctx), func() { end(wire.ErrOverloaded) }
	defer account.seat(c.end)()
	c.settle = s.seat(account, c.end)
	defer c.settle()
	defer c.close()
	defer end(nil)

	var h header
	for err == nil && ctx.Err() == nil { // A revoked caller may have frames in our buffers.
		if h, err = readHeader(c.reader); err == nil {
			err = s.receive(c, h)
		}
	}
	if errors.Is(err, errProtocol) {
		c.reply(ctx, h, wire.Failed(wire.Malformed("%v", err)))
		linger(socket)
	}
}

// accept finds out who is calling.
func (s *server) accept(ctx context.Context, end context.CancelCauseFunc, socket net.Conn) (*conn, credential.Holder, error) {
	if s.trust != nil {
		return s.trust.accept(ctx, end, socket, &stranger{desks: s.desks, anteroom: s.anteroom})
	}
	if s.private {
		if err := admitUser(socket); err != nil {
			return nil, credential.Holder{}, err
		}
	}
	c := newConn(socket)
	return c, credential.Anyone(), readGreeting(c.reader, 0)
}

// linger precedes a close. Unread bytes would reset the connection, and lose our last words.
func linger(socket net.Conn) {
	_ = socket.SetReadDeadline(time.Now().Add(time.Second))
	_, _ = io.Copy(io.Discard, socket)
}

// receive reads the rest of a frame, and sets a worker to answer it. A memo or a
// brief call is handled on the spot.
func (s *server) receive(c *caller, h header) error {
	if err := c.awaitTurn(&h); err != nil {
		return err
	}
	if h.kind == kindCancel && h.message+h.bulk == 0 {
		c.cancel(h.call)
		h.spare.end()
		return nil
	}
	memo := h.kind == kindMemo && h.bulk == 0
	if memo && c.account.calls == serverCalls { // Raft must get through a full pool.
		c.settle()
		return s.receiveMemo(c, h, nil)
	}
	if !memo && h.kind != kindRequest {
		return fmt.Errorf("%w: a frame of kind %d is no request", errProtocol, h.kind)
	}
	bill := c.account.admit(h, c.end)
	switch {
	case bill == nil:
		_, err := c.reader.Discard(h.message + h.bulk)
		if !memo {
			c.reply(c.ctx, h, wire.Failed(wire.ErrOverloaded))
		}
		return err
	case memo:
		defer bill.release()
		return s.receiveMemo(c, h, bill)
	}
	return s.receiveCall(c, h, bill)
}

func (s *server) receiveMemo(c *caller, h header, meter wire.Meter) error {
	memo := wire.Request{Method: h.method, Cluster: h.cluster, Message: make([]byte, h.message), Meter: meter}
	err := c.readPromptly(memo.Message, nil)
	if err == nil {
		s.handler(c.ctx, memo)
	}
	return err
}

// receiveCall releases the bill once the call is over.
func (s *server) receiveCall(c *caller, h header, bill *bill) error {
	request := wire.Request{Method: h.method, Lane: h.lane, Cluster: h.cluster, Message: make([]byte, h.message), Meter: bill, Priority: h.priority}
	var bulk []byte
	if h.bulk > 0 {
		bulk = wire.TakeBuffer(h.bulk)
		request.Bulk, bill.bulk = [][]byte{bulk[:h.bulk:h.bulk]}, &sharedBulk{buffer: bulk}
	}
	if err := c.readPromptly(request.Message, bulk); err != nil {
		bill.release()
		return err
	}
	if wire.IsBrief(h.method) { // Nobody can cancel it while this goroutine reads nothing.
		if reply := s.handler(c.brief, request); !reply.Failed {
			reply = bill.chargeReply(reply)
			c.reply(c.ctx, h, reply)
			endCall(reply, bill)
			if p := c.socket.poller; s.lastBrief.Swap(p) == p {
				p.expect(nextBriefCall)
			}
			return nil
		}
	}
	ctx, err := c.begin(h.call)
	if err != nil {
		bill.release()
		return err
	}
	s.calls.Go(func() {
		if h.method != wire.AwaitLead.ID { // It is meant to wait.
			defer s.overdue.Begin().End()
		}
		// A caller that has given up pays too. No variable may keep a reply that was not paid for.
		reply := bill.chargeReply(s.handler(ctx, request))
		c.reply(ctx, h, reply)
		c.finish(h.call)
		endCall(reply, bill)
	})
	return nil
}

func endCall(reply wire.Reply, bill *bill) {
	bill.bulk.leave()
	bill.borrowed.leave()
	bill.recycle(reply)
	bill.release()
}

// readPromptly keeps callers that stall in mid-frame from using up the budget.
func (c *caller) readPromptly(message, bulk []byte) error {
	if c.reader.Buffered() >= len(message)+len(bulk) {
		return c.read(message, bulk)
	}
	defer func() { _ = c.socket.SetReadDeadline(time.Time{}) }()
	for _, buffer := range [][]byte{message, bulk} {
		for piece := range slices.Chunk(buffer, framePiece) {
			_ = c.socket.SetReadDeadline(time.Now().Add(frameLimit)) // Fails only on a closed socket.
			if err := c.read(piece); err != nil {
				return err
			}
		}
	}
	return nil
}

// begin returns the context of a call, which keeps its number to itself until finish.
func (c *caller) begin(call uint64) (context.Context, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls[call] != nil {
		return nil, fmt.Errorf("%w: a call with the number %d is still running", errProtocol, call)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.calls[call] = cancel
	return ctx, nil
}

func (c *caller) cancel(call uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cancel := c.calls[call]; cancel != nil {
		cancel()
	}
}

func (c *caller) finish(call uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls[call]()
	delete(c.calls, call)
}

// reply sends nothing if the context ends before its turn, since it would only delay those that somebody
// waits for. Once begun it needs no context: a socket that takes nothing is closed after deadAfter.
func (c *caller) reply(ctx context.Context, request header, reply wire.Reply) {
	if err := checkSizes(len(reply.Message), len(reply.Bulk)); err != nil {
		reply = wire.Failed(wire.Malformed("%v", err))
	}
	h := header{kind: kindReply, method: request.method, call: request.call}
	if reply.Failed {
		h.kind = kindFailure
	}
	if c.takeTurn(ctx) {
		c.send(context.Background(), h, reply.Message, reply.Bulk)
	}
}
