// Package simnet is a wire.Network in memory, for tests in a testing/synctest
// bubble. It loses, delays, repeats and reorders messages as a seed dictates,
// and lets a test cut or throttle links, pause and kill nodes, and catch single calls.
//
// Bytes are copied at each end, as a socket would copy them. Create the Net
// inside the bubble, and Close it before the bubble ends.
package simnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
)

// Conditions say how each message, request or reply, fares. The zero value is a
// perfect network that takes no time.
type Conditions struct {
	// A message takes Delay plus up to Jitter, so jitter also reorders.
	Delay, Jitter time.Duration
	// Loss is the chance that a message never arrives.
	Loss float64
	// Duplicate is the chance that a request is served twice.
	Duplicate float64
	// Late is the chance that a message, or a duplicate, takes up to LateBy more.
	Late   float64
	LateBy time.Duration
}

// Net is the whole network. Its methods name nodes, not addresses.
type Net struct {
	open     context.Context
	close    context.CancelFunc
	inFlight sync.WaitGroup

	mu         sync.Mutex
	random     *rand.Rand
	conditions Conditions
	hook       Hook
	nodes      map[string]*Node
	listeners  map[string]*listener // By address. Stopped ones stay, to name their node.
	cut        map[link]bool
	holders    map[string]credential.Holder
	throttles  map[string]*throttle
}

type link struct{ from, to string }

// New returns a perfect network.
func New(seed uint64) *Net {
	n := &Net{
		random:    rand.New(rand.NewPCG(seed, 0)),
		nodes:     map[string]*Node{},
		listeners: map[string]*listener{},
		cut:       map[link]bool{},
		holders:   map[string]credential.Holder{},
		throttles: map[string]*throttle{},
	}
	n.open, n.close = context.WithCancel(context.Background())
	return n
}

// Close fails all calls, drops what is in flight, and waits for the handlers.
func (n *Net) Close() {
	n.mu.Lock()
	n.close()
	n.mu.Unlock()
	n.inFlight.Wait()
}

// SetConditions applies to messages sent from now on.
func (n *Net) SetConditions(c Conditions) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conditions = c
}

// SetHolder gives a node a credential, for its calls from now on and in later
// lives. A node without one is credential.Anyone.
func (n *Net) SetHolder(name string, holder credential.Holder) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.holders[name] = holder
}

// Cut loses every message, request or reply, that goes from one node to another.
func (n *Net) Cut(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[link{from, to}] = true
}

// Mend undoes Cut.
func (n *Net) Mend(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.cut, link{from, to})
}

// Partition cuts all links between two sides, both ways.
func (n *Net) Partition(side, other []string) {
	for _, a := range side {
		for _, b := range other {
			n.Cut(a, b)
			n.Cut(b, a)
		}
	}
}

// Isolate cuts a node off from all others that exist now, both ways.
func (n *Net) Isolate(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for other := range n.nodes {
		if other != name {
			n.cut[link{name, other}], n.cut[link{other, name}] = true, true
		}
	}
}

// Heal mends all links.
func (n *Net) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
}

// Pause holds all traffic to and from a node until Resume. The node's timers
// still run, so it is a node whose every message is late.
func (n *Net) Pause(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if node := n.nodes[name]; node != nil && node.resumed == nil {
		node.resumed = make(chan struct{})
	}
}

// Resume lets through what Pause held.
func (n *Net) Resume(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if node := n.nodes[name]; node != nil && node.resumed != nil {
		close(node.resumed)
		node.resumed = nil
	}
}

// Death is how a dead node looks to its peers.
type Death int

const (
	// Refusing is a killed process: calls to it fail at once.
	Refusing Death = iota
	// Silent is a machine without power: calls to it get no answer.
	Silent
)

// Kill ends a node's present life. Nothing more leaves it, though what it has
// sent may still arrive. Stopping its goroutines is up to the caller.
func (n *Net) Kill(name string, death Death) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if node := n.nodes[name]; node != nil {
		node.death = death
		if node.die(); death == Refusing {
			n.hangUp(node)
		}
	}
}

// Node is one life of one process on the network.
type Node struct {
	net   *Net
	name  string
	alive context.Context
	die   context.CancelFunc

	// Guarded by Net.mu.
	death    Death
	resumed  chan struct{} // Nil unless paused.
	onHangup func(address string)

	unplugged bool
	addresses map[string]*listener // What it listens on.
}

var _ wire.Network = (*Node)(nil)

// Node returns the named node's view of the network. After Kill it begins a new
// life, and the old view stays dead.
func (n *Net) Node(name string) *Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	if node := n.nodes[name]; node != nil && node.alive.Err() == nil {
		return node
	}
	node := &Node{net: n, name: name, addresses: map[string]*listener{}}
	node.alive, node.die = context.WithCancel(n.open)
	n.nodes[name] = node
	return node
}

type listener struct {
	node     *Node
	handler  wire.Handler
	serving  context.Context
	handlers sync.WaitGroup
}

// Listen serves an address, which may be any string.
func (node *Node) Listen(address string, handler wire.Handler) (stop func(), err error) {
	n := node.net
	n.mu.Lock()
	defer n.mu.Unlock()
	if node.alive.Err() != nil {
		return nil, errDead
	}
	if old := n.listeners[address]; old != nil && old.serving.Err() == nil && !node.unplugged {
		return nil, fmt.Errorf("address %s is in use", address)
	}
	serving, cancel := context.WithCancel(node.alive)
	l := &listener{node: node, handler: handler, serving: serving}
	if node.addresses[address] = l; !node.unplugged {
		n.listeners[address] = l
	}
	return func() {
		n.mu.Lock()
		cancel()
		n.mu.Unlock()
		l.handlers.Wait()
	}, nil
}
