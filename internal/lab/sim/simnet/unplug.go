package simnet

import (
	"context"
	"maps"
)

// Unplug takes a node off the network, but leaves it alive. Its name and its addresses
// are free for another life, as when a second machine stands in for one that seems dead.
func (n *Net) Unplug(name string) *Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	node := n.nodes[name]
	if node.unplugged = true; node.resumed != nil {
		close(node.resumed)
		node.resumed = nil
	}
	stub := &Node{net: n, name: name, death: Silent}
	stub.alive, stub.die = context.WithCancel(n.open)
	stub.die()
	n.nodes[name] = stub
	for address := range node.addresses {
		n.listeners[address] = &listener{node: stub, serving: stub.alive}
	}
	return node
}

// Plug gives an unplugged node its name and its addresses back. Whoever had them
// meanwhile must have been killed or unplugged.
func (node *Node) Plug() {
	n := node.net
	n.mu.Lock()
	defer n.mu.Unlock()
	node.unplugged, n.nodes[node.name] = false, node
	maps.Copy(n.listeners, node.addresses)
}
