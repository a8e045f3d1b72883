package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// follow makes a call in the background, and returns its place.
func follow(t *testing.T, n *Network, address string, request wire.Request) *pending {
	link := func() (l *link) {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.links[peer{address: address}]
	}
	began := time.Now()
	go n.Call(t.Context(), address, request)
	var newest *pending
	eventually(t, "the call has had its turn", func() bool {
		if l := link(); l != nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			newest = l.waiting[l.last]
		}
		return newest != nil && !newest.began.Before(began) && newest.order.Load() > 0
	})
	return newest
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s", what)
		}
	}
}

// The kernel's clock is coarse, so a move must be well after a time to count as later.
func movedSince(p *pending, since time.Time) bool {
	return p.Moved().After(since.Add(50 * time.Millisecond))
}

func TestACallMovesWhileTheReplyBeforeItTricklesIn(t *testing.T) {
	n := New()
	defer n.Close()
	address, accepted := impostor(t, greeting+string(header{kind: kindReply, call: 99, bulk: wire.MaxBulk}.encode(nil)))
	p := follow(t, n, address, wire.Request{})
	socket, since := <-accepted, time.Now()
	eventually(t, "the call has moved", func() bool {
		socket.Write([]byte{0})
		return movedSince(p, since)
	})
}

func TestACallMovesWhileItsRequestTricklesOut(t *testing.T) {
	n := New()
	defer n.Close()
	address, accepted := impostor(t, greeting)
	p := follow(t, n, address, wire.Request{Message: make([]byte, wire.MaxMessage), Bulk: [][]byte{make([]byte, wire.MaxBulk)}})
	socket, since := <-accepted, time.Now()
	eventually(t, "the call has moved", func() bool {
		io.CopyN(io.Discard, socket, 16<<10)
		return movedSince(p, since)
	})
}

func TestACallMovesWithEarlierAnswersButNotWithLaterOnes(t *testing.T) {
	const hangs, waits, ping = 1, 2, 3
	address, release := freeAddress(t), make(chan struct{})
	n, _ := listen(t, address, func(ctx context.Context, request wire.Request) wire.Reply {
		switch request.Method {
		case hangs:
			<-ctx.Done()
		case waits:
			<-release
		}
		return wire.Reply{}
	})
	follow(t, n, address, wire.Request{Method: waits})
	p := follow(t, n, address, wire.Request{Method: hangs})
	time.Sleep(100 * time.Millisecond)
	released := time.Now()
	close(release)
	eventually(t, "the call has moved up", func() bool { return p.Moved().After(released) })
	eventually(t, "the call is silent among pings", func() bool {
		_, err := n.Call(t.Context(), address, wire.Request{Method: ping})
		return err == nil && p.Moved().IsZero()
	})
}

// piped serves one connection that has no buffers.
func piped(t *testing.T, handler wire.Handler) (s *server, ours net.Conn) {
	ours, theirs := net.Pipe()
	ctx, stop := context.WithCancel(t.Context())
	s = &server{ctx: ctx, handler: handler}
	t.Cleanup(func() { stop(); s.running.Wait(); s.calls.Wait() })
	s.running.Go(func() { s.serve(theirs) })
	readGreeting(ours, 0)
	ours.Write([]byte(greeting))
	return s, ours
}

func TestAQueuedReplyThatNobodyWaitsForIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, socket := piped(t, echo)
		for _, h := range []header{{call: 1}, {call: 2}, {call: 3}, {kind: kindCancel, call: 2}} {
			socket.Write(h.encode(nil))
			synctest.Wait()
		}
		reader := bufio.NewReader(socket)
		for _, want := range []uint64{1, 3} {
			if h, err := readHeader(reader); err != nil || h.call != want {
				t.Fatalf("got the reply to call %d, %v; want that to %d", h.call, err, want)
			}
		}
	})
}

func TestARequestMayTakeLongIfItKeepsComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, socket := piped(t, echo)
		socket.Write(header{call: 1, bulk: 4 * framePiece}.encode(nil))
		for range 4 {
			time.Sleep(frameLimit / 2)
			socket.Write(make([]byte, framePiece))
		}
		if h, err := readHeader(bufio.NewReader(socket)); err != nil || h.kind != kindReply {
			t.Fatalf("got %+v, %v", h, err)
		}
	})
}

// A call that has been cancelled keeps its number too, or its end would cancel the next.
func TestACallerThatRepeatsTheNumberOfARunningCallIsHungUpOn(t *testing.T) {
	for _, between := range [][]byte{nil, header{kind: kindCancel, call: 1}.encode(nil)} {
		synctest.Test(t, func(t *testing.T) {
			s, socket := piped(t, func(context.Context, wire.Request) wire.Reply {
				time.Sleep(time.Minute)
				return wire.Reply{}
			})
			socket.Write(header{call: 1}.encode(append(header{call: 1}.encode(nil), between...)))
			socket.SetReadDeadline(time.Now().Add(time.Hour))
			if _, err := io.Copy(io.Discard, socket); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the connection is still open")
			}
			time.Sleep(2 * time.Minute)
			if held := s.budget.inUse(serverCalls); held != 0 {
				t.Errorf("its calls still hold %d bytes", held)
			}
		})
	}
}

// A heartbeat lasts 2 s, and a paced client's line at the next leader may be far longer.
func TestAHeartbeatFindsTheNextLeaderPastTheLine(t *testing.T) {
	issue, paused := newIssuer(t), freeAddress(t)
	serveOn(t, issue(as(credential.Server)), paused, func(ctx context.Context, _ wire.Request) wire.Reply {
		<-ctx.Done()
		return wire.Reply{}
	})
	next := freeAddress(t)
	serveOn(t, issue(as(credential.Server)), next, func(context.Context, wire.Request) wire.Reply { return wire.Reply{} })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	n := issue(as(credential.Render))
	if _, err := n.Call(ctx, next, wire.Request{}); err != nil {
		t.Fatal(err)
	}
	n.mu.Lock()
	line := n.links[peer{address: next}].conn
	n.mu.Unlock()
	line.takeTurn(ctx) // No other call gets one.
	defer line.endTurn(nil)

	crew := &pb.Crew{Groups: []uint32{uint32(realm.Timeline)}, Seats: []*pb.Seat{{Address: paused}, {Address: next}}}
	router := wire.NewRouter(wire.NewNode(n), []string{paused}, &pb.Cluster{Crews: []*pb.Crew{crew}})
	if _, err := wire.Heartbeat.Ask(ctx, router, realm.Timeline, &pb.HeartbeatRequest{}); err != nil {
		t.Fatal(err)
	}
}

// Those frames are charged like any other, and a server reads nothing behind a frame that it paces.
func TestAHeartbeatWaitsBehindNeitherAProbeNorACancellation(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	leader, n := issue(as(credential.Server)), issue(as(credential.Render))
	arrived, cancelled := make(chan struct{}, 2), make(chan struct{}, 2)
	serveOn(t, leader, address, func(ctx context.Context, request wire.Request) wire.Reply {
		if len(request.Message) > 0 {
			arrived <- struct{}{}
			<-ctx.Done()
			cancelled <- struct{}{}
		}
		return wire.Reply{}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	await := func(what string, event <-chan struct{}) {
		select {
		case <-event:
		case <-ctx.Done():
			t.Fatal(what, "has not come through")
		}
	}
	late, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() { _, _ = n.Call(late, address, wire.Request{Method: wire.Heartbeat.ID, Message: []byte{1}}) }()
	await("the first heartbeat", arrived)

	b, owedUntil := &leader.own.Load().budget, time.Now().Add(time.Hour)
	var debtor *account
	b.mu.Lock()
	for _, debtor = range b.accounts {
		debtor.full, b.savers[0] = owedUntil, saver{&account{}, owedUntil}
	}
	b.mu.Unlock()
	giveUp()
	await("its cancellation", cancelled)

	b.mu.Lock()
	debtor.full = owedUntil
	b.mu.Unlock()
	go func() { _, _ = n.Call(wire.ForHeartbeat(ctx), address, wire.Request{Method: wire.Leader.ID}) }()
	for paced := false; !paced && wire.Sleep(ctx, time.Millisecond) == nil; {
		b.mu.Lock()
		paced = debtor.full.After(owedUntil)
		b.mu.Unlock()
	}
	if _, err := n.Call(ctx, address, wire.Request{Method: wire.Heartbeat.ID}); err != nil {
		t.Errorf("the next heartbeat: %v", err)
	}
}
