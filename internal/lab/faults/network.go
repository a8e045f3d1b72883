package faults

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync"

	"github.com/realmfs/realmfs/internal/local"
)

// enterNamespace brings up the loopback device of a namespace that is still as
// it was made. Anywhere else, our rules would cut other people's connections.
func enterNamespace() error {
	devices, err := net.Interfaces()
	if err != nil {
		return err
	}
	for _, device := range devices {
		if device.Flags&net.FlagUp != 0 {
			return errors.New("this must run in a new network namespace: use 'realmfs torture'")
		}
	}
	return tool("", "ip", "link", "set", "lo", "up")
}

func tool(input, name string, args ...string) error {
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(args, " "), err, output)
	}
	return nil
}

// groupOf is the group id under which a node runs. All nodes have one address,
// so this is what tells who opened a connection.
func groupOf(node local.Node) uint32 {
	return map[local.Kind]uint32{local.Meta: 61000, local.Store: 62000, local.Mount: 63000, local.Cache: 64000}[node.Kind] + uint32(node.Index)
}

// link is one direction between two nodes.
type link struct{ from, to local.Node }

func links(from, to []local.Node) []link {
	var all []link
	for _, a := range from {
		for _, b := range to {
			if a != b {
				all = append(all, link{a, b})
			}
		}
	}
	return all
}

func bothWays(a, b []local.Node) []link { return append(links(a, b), links(b, a)...) }

// network drops packets silently, as a broken switch does.
type network struct {
	cluster *local.Cluster
	mu      sync.Mutex
	cuts    map[link]int          // How many faults cut it.
	spoilt  map[local.Node]string // What nftables does to its packets.
	slow    []local.Node          // At most one, whose packets go through the queues of slowDown.
}

func newNetwork(cluster *local.Cluster) *network {
	return &network{cluster: cluster, cuts: map[link]int{}, spoilt: map[local.Node]string{}}
}

// change cuts some links and mends others, at one instant.
func (n *network) change(cut, mend []link) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range cut {
		n.cuts[l]++
	}
	for _, l := range mend {
		if n.cuts[l]--; n.cuts[l] == 0 {
			delete(n.cuts, l)
		}
	}
	return n.apply()
}

// spoil applies a rule to all of a node's packets. An empty one ends that.
func (n *network) spoil(node local.Node, rule string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.spoilt[node] = rule; rule == "" {
		delete(n.spoilt, node)
	}
	return n.apply()
}

// slowDown queues what a node sends, and what it receives, each for a link of some rate, meanwhile.
func (n *network) slowDown(node local.Node, rate string, meanwhile func()) error {
	queues := fmt.Sprintf(`qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate %s quantum 65536
class add dev lo parent 1: classid 1:2 htb rate %[1]s quantum 65536
`, rate)
	choose := func(nodes ...local.Node) error {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.slow = nodes
		return n.apply()
	}
	if err := errors.Join(tool(queues, "tc", "-batch", "-"), choose(node)); err != nil {
		return err
	}
	meanwhile()
	return errors.Join(choose(), tool("", "tc", "qdisc", "del", "dev", "lo", "root"))
}

func (n *network) apply() error {
	var marks, drops strings.Builder
	for _, node := range n.cluster.Nodes() {
		fmt.Fprintf(&marks, "ct state new meta skgid %d ct mark set %[1]d\n", groupOf(node))
	}
	treat := func(chain *strings.Builder, l link, rule string) {
		if _, port, err := net.SplitHostPort(n.cluster.Address(l.to)); err == nil {
			fmt.Fprintf(chain, "tcp dport %s ct mark %d %s\n", port, groupOf(l.from), rule)
		}
		if _, port, err := net.SplitHostPort(n.cluster.Address(l.from)); err == nil {
			fmt.Fprintf(chain, "tcp sport %s ct mark %d %s\n", port, groupOf(l.to), rule)
		}
	}
	for l := range n.cuts {
		treat(&drops, l, "drop")
	}
	for node, rule := range n.spoilt {
		for _, l := range bothWays([]local.Node{node}, n.cluster.Nodes()) {
			treat(&drops, l, rule)
		}
	}
	for _, l := range links(n.slow, n.cluster.Nodes()) {
		treat(&marks, l, "meta priority set 1:1")
		treat(&marks, link{l.to, l.from}, "meta priority set 1:2")
	}
	// The table is flushed and not replaced, so that connections stay tracked.
	return tool(fmt.Sprintf(`table ip faults
flush table ip faults
table ip faults {
	chain sent { type filter hook output priority 0;
%s	}
	chain received { type filter hook input priority 0;
%s	}
}`, &marks, &drops), "nft", "-f", "-")
}
