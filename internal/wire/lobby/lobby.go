// Package lobby bounds the connections of callers who have not proved who they are.
//
// A full lobby never refuses the next caller, or a stranger could keep everybody out by
// filling it. It closes the oldest connection of the address that has the most instead.
// If that address keeps on calling, the older half of its connections is left to finish.
package lobby

import (
	"container/heap"
	"container/list"
	"math"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// machineLinks is more connections than an honest machine opens to one server at a time.
	machineLinks = 8
	// turnover is how long it takes at least to turn out a whole lobby of such machines.
	turnover = time.Second
	// catchUp lets a listener make up for pauses that the scheduler has made too long.
	catchUp = 10 * time.Millisecond
	// rounds is how many whole lobbies one address may turn out, before that is taken for more than a passing burst.
	rounds = 4
)

// Descriptors returns how many files this process may have open. Connections must
// leave some of them, since a node that cannot open a file has to wait.
func Descriptors() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only on a bad argument.
	return int(min(limit.Cur, math.MaxInt32))
}

// Lobby holds up to Size connections.
type Lobby struct {
	Size int

	mu       sync.Mutex
	arrivals uint64
	places   map[net.Conn]*list.Element
	parties  map[netip.Addr]*party
	largest  ranking
	rested   time.Time // When the listener's latest pause ends.
}

// party is the guests from one address, the oldest first.
type party struct {
	address netip.Addr
	guests  list.List
	rank    int
	ousted  int // How many have been turned out while it was more than one machine's.
}

type guest struct {
	conn    net.Conn
	party   *party
	arrival uint64
}

func (p *party) oldest() guest { return p.guests.Front().Value.(guest) }

// middle is never the newest.
func (p *party) middle() guest {
	place := p.guests.Front()
	for range (p.guests.Len() - 1) / 2 {
		place = place.Next()
	}
	return place.Value.(guest)
}

// Enter adds a connection. If another has to give way, that one is closed before Enter returns.
//
// If no address has more than an honest machine would, the crowd may be a farm that calls all at once. The listener
// should then pause as it is told. Otherwise each who dials again would turn out another before that could answer.
func (l *Lobby) Enter(conn net.Conn) (pause time.Duration) {
	evicted, pause := l.add(conn)
	if evicted != nil {
		evicted.Close()
	}
	return pause
}

func (l *Lobby) add(conn net.Conn) (evicted net.Conn, pause time.Duration) {
	var address netip.Addr
	if tcp, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		address = tcp.AddrPort().Addr()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.places == nil {
		l.places, l.parties = map[net.Conn]*list.Element{}, map[netip.Addr]*party{}
	}
	p := l.parties[address]
	if p == nil {
		p = &party{address: address}
		l.parties[address] = p
	}
	l.arrivals++
	l.places[conn] = p.guests.PushBack(guest{conn, p, l.arrivals})
	if p.guests.Len() == 1 {
		heap.Push(&l.largest, p)
	} else {
		heap.Fix(&l.largest, p.rank)
	}
	if len(l.places) <= l.Size {
		return nil, 0
	}
	largest := l.largest[0]
	evicted = largest.oldest().conn
	if largest.guests.Len() <= machineLinks {
		now := time.Now()
		pause = max(l.rested.Sub(now), -catchUp) + turnover/time.Duration(len(l.places))
		l.rested = now.Add(pause)
	} else if largest.ousted++; largest.ousted > rounds*l.Size {
		// This may be a farm behind one address, whose callers dial again and are never
		// given time to answer. A pause would let one stranger hold up the listener.
		evicted = largest.middle().conn
	}
	l.remove(evicted)
	return evicted, pause
}

// Leave frees the place of a connection, if it has one.
func (l *Lobby) Leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(conn)
}

func (l *Lobby) remove(conn net.Conn) {
	place := l.places[conn]
	if place == nil {
		return
	}
	delete(l.places, conn)
	p := place.Value.(guest).party
	if p.guests.Len() == 1 {
		heap.Remove(&l.largest, p.rank)
		delete(l.parties, p.address)
		return
	}
	p.guests.Remove(place)
	heap.Fix(&l.largest, p.rank)
}

// ranking is a heap. At its top is the largest party, and of equal ones that which has waited longest.
type ranking []*party

func (r ranking) Len() int { return len(r) }

func (r ranking) Less(i, j int) bool {
	if a, b := r[i].guests.Len(), r[j].guests.Len(); a != b {
		return a > b
	}
	return r[i].oldest().arrival < r[j].oldest().arrival
}

func (r ranking) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].rank, r[j].rank = i, j
}

func (r *ranking) Push(p any) {
	p.(*party).rank = len(*r)
	*r = append(*r, p.(*party))
}

func (r *ranking) Pop() any {
	last := (*r)[len(*r)-1]
	*r = (*r)[:len(*r)-1]
	return last
}
