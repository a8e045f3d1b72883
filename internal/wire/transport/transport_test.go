package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func freeAddress(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func listen(t testing.TB, address string, handler wire.Handler) (n *Network, stop func()) {
	n = New()
	stop, err := n.Listen(address, handler)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stop(); n.Close() })
	return n, stop
}

func echo(_ context.Context, request wire.Request) wire.Reply {
	return wire.Reply{Failed: request.Method == 7 && request.Cluster == 9, Message: request.Message, Bulk: bytes.Join(request.Bulk, nil)}
}

func TestCallsCarryEverySizeIntact(t *testing.T) {
	address := freeAddress(t)
	n, _ := listen(t, address, echo)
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

func TestAnotherProtocolVersionIsNamed(t *testing.T) {
	var call incoming
	if err := (codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer{version + 1}}, &call); err != nil {
		t.Fatal(err)
	}
	if call.invalid == nil || !strings.Contains(call.invalid.Error(), "version 2") {
		t.Fatalf("got %v", call.invalid)
	}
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
	var entered atomic.Bool
	s := &server{handler: func(context.Context, wire.Request) wire.Reply { entered.Store(true); return wire.Reply{} }}
	s.used[wire.Bulk].Store(laneBudget)
	for _, lane := range []wire.Lane{wire.Bulk, wire.Control} {
		_, err := s.serve(nil, t.Context(), func(call any) error { call.(*incoming).Lane = lane; return nil }, nil)
		if served := lane == wire.Control; entered.Load() != served || (err == nil) != served {
			t.Errorf("lane %d: entered %v, error %v", lane, entered.Load(), err)
		}
	}
	if s.used[wire.Bulk].Load() != laneBudget || s.used[wire.Control].Load() != 0 {
		t.Error("the budget leaked")
	}
}

// Whatever a decoder accepts must encode to the same bytes again.
func FuzzFrames(f *testing.F) {
	f.Add(encodeRequest(&wire.Request{Method: 80, Lane: wire.Bulk, Cluster: 5, Message: []byte("m"), Bulk: [][]byte{[]byte("bulk")}}).Materialize(), uint8(3))
	f.Add(encodeReply(&wire.Reply{Failed: true, Message: []byte("m"), Bulk: []byte("bulk")}).Materialize(), uint8(6))
	f.Add([]byte{0, 255, 255, 255, 255}, uint8(0))
	f.Fuzz(func(t *testing.T, frame []byte, cut uint8) {
		at := min(int(cut), len(frame))
		pieces := mem.BufferSlice{mem.SliceBuffer(frame[:at]), mem.SliceBuffer(frame[at:])}
		var call incoming
		defer call.release()
		if decodeRequest(pieces.Reader(), &call) == nil && !bytes.Equal(encodeRequest(&call.Request).Materialize(), frame) {
			t.Errorf("request %+v", call.Request)
		}
		var reply wire.Reply
		if decodeReply(pieces.Reader(), &reply) == nil && !bytes.Equal(encodeReply(&reply).Materialize(), frame) {
			t.Errorf("reply %+v", reply)
		}
	})
}

func BenchmarkCall(b *testing.B) {
	address := freeAddress(b)
	n, _ := listen(b, address, func(context.Context, wire.Request) wire.Reply { return wire.Reply{} })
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
