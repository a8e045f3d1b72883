package lobby

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type caller struct {
	net.Conn
	from   byte
	closed bool
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.from)} }
func (c *caller) Close() error         { c.closed = true; return nil }

func TestTheOldestOfTheLargestPartyGivesWay(t *testing.T) {
	l, random := &Lobby{Size: 12}, rand.New(rand.NewPCG(1, 2))
	var inside []*caller // The oldest first.
	for range 20000 {
		if len(inside) > 0 && random.IntN(3) == 0 {
			i := random.IntN(len(inside))
			l.Leave(inside[i])
			l.Leave(inside[i])
			inside = slices.Delete(inside, i, i+1)
			continue
		}
		newcomer := &caller{from: byte(random.IntN(1 + random.IntN(30)))}
		l.Enter(newcomer)
		if inside = append(inside, newcomer); len(inside) > l.Size {
			var sizes [256]int
			for _, c := range inside {
				sizes[c.from]++
			}
			i := slices.IndexFunc(inside, func(c *caller) bool { return sizes[c.from] == slices.Max(sizes[:]) })
			if !inside[i].closed {
				t.Fatalf("connection %d, from address %d, is still open", i, inside[i].from)
			}
			inside = slices.Delete(inside, i, i+1)
		}
		if slices.ContainsFunc(inside, func(c *caller) bool { return c.closed }) {
			t.Fatal("a connection was closed without need")
		}
	}
	for _, c := range inside {
		l.Leave(c)
	}
	if len(l.places)+len(l.parties)+len(l.largest) > 0 {
		t.Errorf("an empty lobby remembers %d connections and %d addresses", len(l.places), len(l.parties))
	}
}

func TestOneAddressCannotMakeAListenerPause(t *testing.T) {
	l := &Lobby{Size: 32}
	for range 100 {
		if pause := l.Enter(&caller{}); pause > 0 {
			t.Fatalf("the listener is to pause for %v", pause)
		}
	}
}

// slowCaller can wait to be turned out.
type slowCaller struct {
	caller
	out chan struct{}
}

func (c *slowCaller) Close() error { close(c.out); return nil }

// admitted returns how many callers get in within 10 s. Each needs 400 ms, and dials again 150 ms after it is turned out.
func admitted(t *testing.T, size, callers, addresses int) int {
	var in atomic.Int32
	synctest.Test(t, func(*testing.T) {
		l, backlog, began := &Lobby{Size: size}, make(chan net.Conn), time.Now()
		var crowd sync.WaitGroup
		for i := range callers {
			crowd.Go(func() {
				for ; time.Since(began) < 20*time.Second; time.Sleep(150 * time.Millisecond) {
					c := &slowCaller{caller{from: byte(i % addresses)}, make(chan struct{})}
					backlog <- c
					select {
					case <-c.out:
					case <-time.After(400 * time.Millisecond):
						if l.Leave(c); time.Since(began) < 10*time.Second { // Later, others give up and make room.
							in.Add(1)
						}
						return
					}
				}
			})
		}
		go func() { crowd.Wait(); close(backlog) }()
		for c := range backlog {
			time.Sleep(l.Enter(c))
		}
	})
	return int(in.Load())
}

func TestASlowCrowdBehindOneAddressGetsIn(t *testing.T) {
	const size, callers = 32, 64
	if in := admitted(t, size, callers, callers); in != callers {
		t.Fatalf("even from an address each, only %d of %d got in", in, callers)
	}
	if in := admitted(t, size, callers, 1); in != callers {
		t.Errorf("%d of %d got in", in, callers)
	}
}

func TestALastingFloodLeavesTimeToNewcomersAtItsAddress(t *testing.T) {
	l, elsewhere := &Lobby{Size: 32}, &caller{from: 1}
	l.Enter(elsewhere)
	var flood []*caller
	for range 1000 {
		flood = append(flood, &caller{})
		if pause := l.Enter(flood[len(flood)-1]); pause > 0 || len(l.places) > l.Size {
			t.Fatalf("the listener is to pause for %v, with %d connections", pause, len(l.places))
		}
		latest := flood[max(0, len(flood)-l.Size/2):]
		if elsewhere.closed || slices.ContainsFunc(latest, func(c *caller) bool { return c.closed }) {
			t.Fatalf("arrival %d has turned out a newcomer, or a caller at another address", len(flood))
		}
	}
}
