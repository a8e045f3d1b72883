package transport

import (
	"bytes"
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/wire"
)

// Each read takes the one processor 0.5 ms, so a round of them all takes 2 s. A save waits for those that are let in.
func TestALaunchGetsNoMoreReadsInThanTheServerCanDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, each = 4000, 500 * time.Microsecond
		var inside, most atomic.Int64
		line, allowed := newBackgroundLine(), runnablePerProcessor*runtime.GOMAXPROCS(0)
		line.room = func() int { return allowed - int(inside.Load()) }
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		for range clients {
			go func() {
				if line.enter(ctx, header{method: wire.Lookup.ID, priority: wire.Background}) == nil {
					inside.Add(1)
				}
			}()
		}
		line.run(ctx, func() {
			time.Sleep(time.Nanosecond) // Until they are all inside.
			most.Store(max(most.Load(), inside.Load()))
			time.Sleep(time.Duration(inside.Swap(0)) * each)
		})
		if most.Load() > int64(allowed) || line.length.Load() > 0 && line.behind.at.Load() == nil {
			t.Errorf("%d reads were ahead of a save", most.Load())
		}
	})
}

func TestASaveWaitsForFewRoundsHoweverManyReadsItsMountHasSent(t *testing.T) {
	const reads = 300
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	mount, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer mount.Close()
	mount.Write(bytes.Repeat(header{method: wire.Lookup.ID, priority: wire.Background}.frame(nil), reads))
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	synctest.Test(t, func(t *testing.T) {
		b, began := budget{background: newBackgroundLine()}, time.Now()
		c := &caller{conn: newConn(socket), ctx: t.Context(), account: b.open(render(1), machine(0))}
		go func() {
			for wire.Sleep(t.Context(), 20*time.Millisecond) == nil {
				b.background.callNext()
			}
		}()
		for range reads {
			if h, err := readHeader(c.reader); err != nil || c.awaitTurn(&h) != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("the next frame waits for %v", took)
		}
	})
}

func TestAServerThatTurnsACrowdAwayCountsAQuarterOfItsTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, s := New(), &server{budget: budget{background: newBackgroundLine()}}
		n.own.Store(s)
		s.budget.background.behind.note()
		for callers, want := range map[int64]int{manyCallers - 1: 100, manyCallers: 25} {
			s.callers.Store(callers)
			counted, leniency := 0, wire.Leniency{}
			for range 100 {
				if !leniency.Excuses(wire.NewNode(n)) {
					counted++
				}
			}
			if counted != want {
				t.Errorf("with %d callers, %d ticks of 100 count", callers, counted)
			}
		}
	})
}

func TestWithoutTLSNoNumberOfMountsKeepsOutTheNextCaller(t *testing.T) {
	s := &server{}
	s.shareDescriptors(1024)
	for i := range 3000 {
		if s.callers.Add(1) > s.maxCallers {
			t.Fatalf("caller %d is turned away", i)
		}
		s.seat(s.budget.open(credential.Anyone(), machine(i)), func() {
			if s.callers.Add(-1); i < 800 {
				t.Errorf("the early connection %d was ended", i)
			}
		})
	}
}

// A mount that returns after an outage is overdue, and its connection is still being made.
func TestAHeartbeatHasAConnectionOfItsOwnOnlyWhileThatHelps(t *testing.T) {
	n := newIssuer(t)(as(credential.Render))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	defer n.Close()
	ordinary := peer{address: silent.Addr().String()}
	if n.begin(ordinary, &pending{}); n.needsOwnLink(t.Context(), ordinary) {
		t.Error("it begins a second handshake beside the first")
	}
	own, _ := n.begin(peer{address: ordinary.address, heartbeats: true}, &pending{heartbeat: true})
	n.overdueAt = n.overdueAt.Add(-2 * ownLinksLast)
	if n.needsOwnLink(wire.OnTime(t.Context()), ordinary) || own.ctx.Err() == nil {
		t.Error("it keeps its connection, though it has long been on time")
	}
}

func TestAnOverloadedServerFencesADeadClientOnTime(t *testing.T) {
	known.Bug(t, "overloaded-meta-fences-late", func(t *testing.T) {
		n, s := New(), &server{budget: budget{background: newBackgroundLine()}}
		n.own.Store(s)
		s.callers.Store(manyCallers)
		var leniency wire.Leniency
		var silence, passed time.Duration
		for ; silence < wire.FenceAfter; passed += time.Second {
			if s.budget.background.behind.note(); !leniency.Excuses(wire.NewNode(n)) {
				silence += time.Second
			}
		}
		if passed > wire.FenceAfter {
			t.Errorf("a client is fenced %v after its last call", passed)
		}
	})
}
