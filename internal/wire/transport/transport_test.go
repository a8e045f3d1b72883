package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// freeAddress keeps its port until the test ends, or any connection on this machine
// could take it. A socket that is only bound lets a listener share it.
func freeAddress(t testing.TB) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Close(socket) })
	bindErr := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	bound, err := syscall.Getsockname(socket)
	if err := errors.Join(bindErr, err, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
}

func listen(t testing.TB, address string, handler wire.Handler) (n *Network, stop func()) {
	n = New()
	return n, serveOn(t, n, address, handler)
}

func serveOn(t testing.TB, n *Network, address string, handler wire.Handler) (stop func()) {
	stop, err := n.Listen(address, handler)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stop(); n.Close() })
	return stop
}

func echo(_ context.Context, request wire.Request) wire.Reply {
	return wire.Reply{Failed: request.Method == 7 && request.Cluster == 9, Message: request.Message, Bulk: bytes.Join(request.Bulk, nil)}
}

func TestCallsCarryEverySizeIntact(t *testing.T) { bothWays(t, callsCarryEverySizeIntact) }

func callsCarryEverySizeIntact(t *testing.T, n *Network) {
	address := freeAddress(t)
	serveOn(t, n, address, echo)
	data := make([]byte, wire.MaxBulk)
	rand.Read(data)
	var calls sync.WaitGroup
	for _, message := range []int{0, 1, 5000, wire.MaxMessage} {
		for _, bulk := range []int{0, 1, 1025, 1<<20 + 1, wire.MaxBulk} {
			calls.Go(func() {
				reply, err := n.Call(t.Context(), address, wire.Request{
					Method: 7, Cluster: 9, Lane: wire.Bulk, Message: data[:message], Bulk: [][]byte{data[:bulk/2], data[bulk/2 : bulk]},
				})
				if err != nil || !reply.Failed || !bytes.Equal(reply.Message, data[:message]) || !bytes.Equal(reply.Bulk, data[:bulk]) {
					t.Errorf("message %d, bulk %d: wrong reply, or %v", message, bulk, err)
				}
			})
		}
	}
	calls.Wait()
}

func TestMemosNeverWaitAndKeepTheirOrder(t *testing.T) { bothWays(t, memosNeverWaitAndKeepTheirOrder) }

func memosNeverWaitAndKeepTheirOrder(t *testing.T, n *Network) {
	const size, fit = 1 << 20, maxBacklog >> 20
	address, resume, arrived := freeAddress(t), make(chan struct{}), make(chan wire.Request, 1<<12)
	serveOn(t, n, address, func(_ context.Context, memo wire.Request) wire.Reply {
		<-resume
		arrived <- memo
		return wire.Reply{}
	})
	for i := range 3 * fit {
		n.Send(address, wire.Request{Method: uint16(i), Message: bytes.Repeat([]byte{byte(i)}, size)})
	}
	close(resume)
	count := 0
	for last := -1; last < 3*fit; count++ {
		n.Send(address, wire.Request{Method: 3 * fit}) // Gets through once there is room.
		select {
		case memo := <-arrived:
			if int(memo.Method) <= last || memo.Method < 3*fit && bytes.Count(memo.Message, []byte{byte(memo.Method)}) != size {
				t.Fatalf("memo %d is damaged, or came after %d", memo.Method, last)
			}
			last = int(memo.Method)
		case <-time.After(50 * time.Millisecond):
			count--
		}
	}
	if count <= fit || count > 3*fit {
		t.Errorf("%d memos arrived, and about %d fit", count, fit)
	}
}

func TestHopelessCallsAreRefusedForGood(t *testing.T) {
	address := freeAddress(t)
	n, _ := listen(t, address, echo)
	node := wire.NewNode(n)
	if _, _, err := wire.Write.CallBulk(t.Context(), node, address, &pb.WriteRequest{}, [][]byte{make([]byte, wire.MaxBulk+1)}); !wire.Is(err, pb.Failure_MALFORMED) {
		t.Errorf("too much bulk: %v", err)
	}
	if _, err := wire.Hello.Call(t.Context(), node, "no-port", &pb.Empty{}); !wire.Is(err, pb.Failure_MALFORMED) {
		t.Errorf("an address without a port: %v", err)
	}
}

// impostor accepts one connection, says something, and reads nothing until told to.
func impostor(t *testing.T, says string) (address string, accepted <-chan net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	sockets := make(chan net.Conn, 1)
	go func() {
		if socket, err := listener.Accept(); err == nil {
			context.AfterFunc(t.Context(), func() { socket.Close() })
			socket.Write([]byte(says))
			sockets <- socket
		}
	}()
	return listener.Addr().String(), sockets
}

var greeting = string(Greeting(false))

func TestAPeerOfAnotherKindIsNamed(t *testing.T) {
	n := New()
	defer n.Close()
	for says, want := range map[string]string{
		magic + "\x63":    "version 99",
		"SSH-2.0-OpenSSH": "not a realmfs node",
		greeting + string(header{kind: kindReply, bulk: wire.MaxBulk + 1}.encode(nil)): "over the limits",
	} {
		address, _ := impostor(t, says)
		if _, err := wire.Hello.Call(t.Context(), wire.NewNode(n), address, &pb.Empty{}); wire.Passing(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", says, err)
		}
	}
}

func TestAFullSocketHoldsUpNoCallerAndTearsNoFrame(t *testing.T) {
	n := New()
	defer n.Close()
	address, accepted := impostor(t, greeting)
	bulk := bytes.Repeat([]byte{1}, wire.MaxBulk)
	for range 4 {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if _, err := n.Call(ctx, address, wire.Request{Bulk: [][]byte{bulk}}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v", err)
		}
		cancel()
	}
	clear(bulk)
	reader := bufio.NewReader(<-accepted)
	readGreeting(reader, 0)
	for {
		h, err := readHeader(reader)
		if err != nil {
			t.Fatal(err)
		}
		if io.ReadFull(reader, bulk[:h.bulk]); bytes.Count(bulk[:h.bulk], []byte{1}) != h.bulk {
			t.Fatal("the peer got bytes that were written after the call")
		}
		if h.kind == kindCancel {
			return
		}
	}
}

func TestAPeerThatTakesNothingIsGivenUp(t *testing.T) {
	t.Parallel()
	n := New()
	defer n.Close()
	address, _ := impostor(t, greeting)
	ctx, cancel := context.WithTimeout(t.Context(), 5*deadAfter)
	defer cancel()
	if _, err := n.Call(ctx, address, wire.Request{Bulk: [][]byte{make([]byte, wire.MaxBulk)}}); err == nil || ctx.Err() != nil {
		t.Fatalf("got %v", err)
	}
}

func TestACallerThatTakesNothingIsGivenUp(t *testing.T) {
	t.Parallel()
	address, ended := freeAddress(t), make(chan struct{})
	listen(t, address, func(ctx context.Context, request wire.Request) wire.Reply {
		if request.Method == 1 {
			<-ctx.Done()
			close(ended)
		}
		return wire.Reply{Bulk: make([]byte, wire.MaxBulk)}
	})
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	socket.Write(header{call: 2}.encode(header{call: 1, method: 1}.encode([]byte(greeting))))
	select {
	case <-ended:
	case <-time.After(5 * deadAfter):
		t.Fatal("the connection is still open")
	}
}

func TestACallerThatStallsInMidFrameGivesItsBudgetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		s := &server{ctx: t.Context(), handler: echo}
		go s.serve(theirs)
		readGreeting(ours, 0)
		ours.Write(header{message: 1000}.encode([]byte(greeting)))
		synctest.Wait()
		held := s.budget.inUse(serverCalls)
		time.Sleep(frameLimit + time.Second)
		if left := s.budget.inUse(serverCalls); held == 0 || left != 0 {
			t.Errorf("it held %d, and still holds %d", held, left)
		}
	})
}

func TestADeadPeerFailsFastAndIsReachedOnceItIsBack(t *testing.T) {
	address := freeAddress(t)
	n, stop := listen(t, address, echo)
	ctx, cancel := context.WithTimeout(t.Context(), dialLimit/2)
	defer cancel()
	stop()
	if _, err := n.Call(ctx, address, wire.Request{}); err == nil || err.Error() != "connection refused" {
		t.Fatalf("call to a stopped server: %v", err)
	}
	listen(t, address, echo)
	for backoff := (wire.Backoff{}); ; {
		if _, err := n.Call(ctx, address, wire.Request{}); err == nil {
			return
		} else if backoff.Wait(ctx) != nil {
			t.Fatalf("the server is back, but: %v", err)
		}
	}
}

func TestHandlersEndWithTheirCallerAndWithStop(t *testing.T) {
	address := freeAddress(t)
	started, ended := make(chan struct{}), make(chan struct{}, 1)
	n, stop := listen(t, address, func(ctx context.Context, _ wire.Request) wire.Reply {
		started <- struct{}{}
		<-ctx.Done()
		ended <- struct{}{}
		return wire.Reply{}
	})
	ctx, cancel := context.WithCancel(t.Context())
	go n.Call(ctx, address, wire.Request{})
	<-started
	cancel()
	<-ended

	go n.Call(t.Context(), address, wire.Request{})
	<-started
	stop()
	if len(ended) == 0 {
		t.Fatal("stop returned before the handler")
	}
}

func TestACallerMayReuseItsBytesAfterGivingUp(t *testing.T) {
	address := freeAddress(t)
	n, _ := listen(t, address, func(_ context.Context, request wire.Request) wire.Reply {
		if bulk := request.Bulk[0]; bytes.Count(bulk, request.Message) != len(bulk) {
			t.Error("the server saw bytes that were written after the call")
		}
		return wire.Reply{}
	})
	bulk := make([]byte, 4<<20)
	for round := range 50 {
		copy(bulk, bytes.Repeat([]byte{byte(round)}, len(bulk)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(round)*100*time.Microsecond)
		n.Call(ctx, address, wire.Request{Message: bulk[:1], Bulk: [][]byte{bulk}})
		cancel()
	}
}

func TestAFullLaneTurnsCallsAwayAndSparesTheOther(t *testing.T) {
	address, release := freeAddress(t), make(chan struct{})
	n, _ := listen(t, address, func(_ context.Context, request wire.Request) wire.Reply {
		if request.Lane == wire.Bulk {
			<-release
		}
		return wire.Reply{}
	})
	const room = reserve / bulkCallMemory
	results := make(chan error)
	for range room + 1 {
		go func() {
			_, err := wire.Read.Call(t.Context(), wire.NewNode(n), address, &pb.ReadRequest{})
			results <- err
		}()
	}
	if err := <-results; !wire.Passing(err) || !strings.Contains(err.Error(), "overloaded") {
		t.Errorf("one call too many got %v", err)
	}
	if reply, err := n.Call(t.Context(), address, wire.Request{}); err != nil || reply.Failed {
		t.Errorf("the other lane got %v, %v", reply, err)
	}
	close(release)
	for range room {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
}

// script is a socket that reads given bytes and takes whatever is written.
type script struct {
	net.Conn
	in io.Reader
}

func (s script) Read(p []byte) (int, error)    { return s.in.Read(p) }
func (script) Write(p []byte) (int, error)     { return len(p), nil }
func (script) RemoteAddr() net.Addr            { return nil }
func (script) Close() error                    { return nil }
func (script) SetReadDeadline(time.Time) error { return nil }

// Whatever bytes come, both ends stop, and the server gets its budget back.
func FuzzConnection(f *testing.F) {
	for kind := range kindFailure + 2 {
		f.Add(append(header{kind: kind, call: 1, message: 1, bulk: 2}.encode(nil), "mbb"...))
		f.Add(header{kind: kind, call: 1, bulk: 2}.encode(nil))
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		socket := func() net.Conn { return script{in: strings.NewReader(greeting + string(frames))} }
		ctx, stop := context.WithCancel(t.Context())
		s := &server{ctx: ctx, handler: echo}
		s.serve(socket())
		stop()
		s.calls.Wait()
		s.running.Wait()
		if s.budget.used != [pools]int{} {
			t.Error("the budget leaked")
		}
		l := &link{conn: newConn(socket()), waiting: map[uint64]*pending{1: {answer: make(chan wire.Reply, 1)}}}
		if l.receive() == nil {
			t.Error("the caller's end saw no end")
		}
	})
}

func BenchmarkCall(b *testing.B)        { benchmarkCall(b, New()) }
func BenchmarkCallWithTLS(b *testing.B) { benchmarkCall(b, newIssuer(b)(as(credential.Server))) }

func benchmarkCall(b *testing.B, n *Network) {
	address := freeAddress(b)
	serveOn(b, n, address, func(context.Context, wire.Request) wire.Reply { return wire.Reply{} })
	for name, size := range map[string]int{"64B": 64, "64KiB": 64 << 10, "1MiB": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			request := wire.Request{Bulk: [][]byte{make([]byte, size)}}
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				if _, err := n.Call(b.Context(), address, request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestACallToOneselfFailsOnceItsContextHasEnded(t *testing.T) {
	address := freeAddress(t)
	n, _ := listen(t, address, echo)
	n.Self = address
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := n.Call(ctx, address, wire.Request{}); err != nil {
		t.Fatal(err)
	}
	cancel()
	if _, err := n.Call(ctx, address, wire.Request{}); !errors.Is(err, context.Canceled) {
		t.Errorf("the call gave %v", err)
	}
}

func TestIdleConnectionsEndSoonerAmongMany(t *testing.T) {
	for _, c := range []struct {
		links int
		idle  time.Duration
		ends  bool
	}{{fewLinks, idleAfter, false}, {fewLinks, fewIdleAfter, true}, {fewLinks + 1, idleAfter, true}} {
		n, l := New(), &link{}
		l.ctx, l.end = context.WithCancelCause(t.Context())
		for i := range c.links {
			n.links[peer{address: fmt.Sprint(i)}] = l
		}
		if n.endIfIdle(l, 0, c.idle); (l.ctx.Err() != nil) != c.ends {
			t.Errorf("%+v: %v", c, l.ctx.Err())
		}
	}
}

func TestAServerKeepsIdleConnectionsToMorePeers(t *testing.T) {
	for links, ends := range map[int]bool{fewServerLinks: false, fewServerLinks + 1: true} {
		n, l := New(), &link{}
		n.own.Store(&server{})
		l.ctx, l.end = context.WithCancelCause(t.Context())
		for i := range links {
			n.links[peer{address: fmt.Sprint(i)}] = l
		}
		if n.endIfIdle(l, 0, idleAfter); (l.ctx.Err() != nil) != ends {
			t.Errorf("among %d links: %v", links, l.ctx.Err())
		}
	}
}

func TestAClientKeepsOnlyItsLatestConnectionsAndThoseInUse(t *testing.T) {
	n := New()
	var links []*link
	for i := range maxClientLinks + 1 {
		l, to := &link{used: uint64(i), waiting: map[uint64]*pending{}}, peer{address: fmt.Sprint(i), lane: wire.Bulk}
		switch l.ctx, l.end = context.WithCancelCause(t.Context()); i {
		case 0:
			to.lane = wire.Control
		case 1:
			l.waiting[1] = &pending{}
		}
		n.links[to], links = l, append(links, l)
	}
	defer n.Close()
	_, _ = n.Call(t.Context(), freeAddress(t), wire.Request{Lane: wire.Bulk})
	for i, l := range links {
		if ended := l.ctx.Err() != nil; ended != (i == 2 || i == 3) {
			t.Errorf("link %d has ended: %t", i, ended)
		}
	}
}

func TestAPeerThatStopsIsReported(t *testing.T) {
	bothWays(t, func(t *testing.T, n *Network) {
		address, arrived, gone := freeAddress(t), make(chan struct{}), make(chan string, 1)
		n.OnHangup(func(address string) { gone <- address })
		stop, err := n.Listen(address, func(context.Context, wire.Request) wire.Reply { close(arrived); return wire.Reply{} })
		if err != nil {
			t.Fatal(err)
		}
		n.Send(address, wire.Request{})
		<-arrived
		stop()
		if reported := <-gone; reported != address {
			t.Errorf("%s was reported, and %s had stopped", reported, address)
		}
	})
}

func TestABriefCallThatMustWaitHoldsUpNoOther(t *testing.T) {
	address, waiting, passed := freeAddress(t), make(chan struct{}), make(chan struct{})
	n, _ := listen(t, address, func(ctx context.Context, request wire.Request) wire.Reply {
		switch {
		case !wire.IsBrief(request.Method):
			close(passed)
		case !wire.MayWait(ctx):
			return wire.Failed(wire.Unavailable("it would wait"))
		default:
			close(waiting)
			<-passed
		}
		return wire.Reply{}
	})
	go func() { <-waiting; _, _ = n.Call(t.Context(), address, wire.Request{Method: 7}) }()
	if reply, err := n.Call(t.Context(), address, wire.Request{Method: wire.RenewAtOnce.ID}); err != nil || reply.Failed {
		t.Errorf("the reply is %+v, and the error %v", reply, err)
	}
}

func TestAPeerIsReportedIfASendFindsItGoneFirst(t *testing.T) {
	bothWays(t, func(t *testing.T, n *Network) {
		address, arrived, gone := freeAddress(t), make(chan struct{}), make(chan string, 1)
		n.OnHangup(func(address string) { gone <- address })
		stop, err := n.Listen(address, func(context.Context, wire.Request) wire.Reply { close(arrived); return wire.Reply{} })
		if err != nil {
			t.Fatal(err)
		}
		defer stop()
		n.Send(address, wire.Request{})
		<-arrived
		l, _ := n.begin(peer{address: address, memos: true}, nil)
		<-l.dialled
		l.end(syscall.EPIPE) // As sendBacklog does.
		<-gone
	})
}

func TestAnAddressThatCannotBeDialledIsRefused(t *testing.T) {
	for address, valid := range map[string]bool{
		"meta1:7100": true, "[::1]:7100": true, ":0": true,
		"meta1:7100/shows": false, "meta1:/shows": false, "meta1/shows:7100": false, "meta1:710000": false, "meta1:-1": false,
	} {
		if err := CheckAddress(address); (err == nil) != valid {
			t.Errorf("%s gives %v", address, err)
		}
	}
}
