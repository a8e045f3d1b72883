package lobby

import (
	"math/rand/v2"
	"net"
	"slices"
	"testing"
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
