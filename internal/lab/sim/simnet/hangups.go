package simnet

import (
	"maps"
	"slices"
)

// OnHangup implements wire.HangupReporter.
func (node *Node) OnHangup(report func(address string)) {
	node.net.mu.Lock()
	defer node.net.mu.Unlock()
	node.onHangup = report
}

// hangUp sends the news that a node's connections are closed, which may be lost or late like any message. It needs mu held.
func (n *Net) hangUp(dead *Node) {
	for address, l := range n.listeners {
		if l.node != dead || n.open.Err() != nil {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(n.nodes)) {
			if peer, report := n.nodes[name], n.nodes[name].onHangup; report != nil {
				n.inFlight.Go(func() {
					if n.travel(dead.name, name) && peer.alive.Err() == nil {
						report(address)
					}
				})
			}
		}
	}
}
