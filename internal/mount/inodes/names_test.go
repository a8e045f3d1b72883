package inodes

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
)

func directory(serial uint64) client.Attr {
	return client.Attr{Node: client.Node{Ino: client.Root.Ino + serial<<12}, Mode: syscall.S_IFDIR}
}

// forget has the kernel drop all its references to a node.
func forget(table *Table[*node], n *node) {
	if n.lookups > 0 {
		table.Forget(n.Number, n.lookups)
	}
}

func TestALookupGivesNoForgottenNode(t *testing.T) {
	dir := directory(1)
	for name, race := range map[string]func(*Table[*node], *node, place){
		"a name goes and returns during its removal": func(table *Table[*node], _ *node, at place) {
			victim := table.Dentry(at)
			table.Missing(at)
			table.FollowReturn(at, dir.Node)
			table.Move(victim, place{})
		},
		"a rename ends during a move": func(table *Table[*node], n *node, at place) {
			source, elsewhere := table.Dentry(at), atTop(table, "elsewhere")
			table.BeginMove(n, elsewhere)
			table.Move(source, at)
			table.EndMove(n, elsewhere, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			table := newTable()
			at := atTop(table, "shot")
			n := table.Enter(at, dir, LinkState{})
			race(table, n, at)
			forget(table, n)
			if table.Enter(at, dir, LinkState{}) == n {
				t.Error("the next lookup gives the node that the kernel has forgotten")
			}
		})
	}
}

// Requests keep nodes and names while they wait for a server, so the table's calls come in any order.
func TestNoOrderOfCallsLeavesANameOfAForgottenNode(t *testing.T) {
	for seed := range uint64(2000) {
		random, table := rand.New(rand.NewPCG(seed, 0)), newTable()
		places := []place{atTop(table, "a"), atTop(table, "b")}
		attrs := []client.Attr{directory(1), directory(2), frame}
		nodes := []*node{table.Enter(places[0], attrs[0], LinkState{})}
		names := []*Dentry[*node]{table.Dentry(places[0])}
		for step := range 40 {
			at, attr, n, name := pick(random, places), pick(random, attrs), pick(random, nodes), pick(random, names)
			pick(random, []func(){
				func() { nodes = append(nodes, table.Enter(at, attr, LinkState{})) },
				func() { names = append(names, table.Dentry(at)) },
				func() { names = append(names, table.DentryOf(n, at)) },
				func() { table.Missing(at) },
				func() { table.FollowReturn(at, attr.Node) },
				func() { table.Move(name, at) },
				func() { table.Move(name, place{}) },
				func() { table.Spare(name) },
				func() { table.Remove(name) },
				func() { table.BeginMove(n, at) },
				func() { table.EndMove(n, at, n.lookups > 0 && step%2 == 0) },
				func() { table.ForgetNames(n, []client.Place{at.ByID()}) },
				func() { forget(table, n) },
			})()
			for _, at := range places {
				if d := table.Dentry(at); d != nil && d.child.lookups == 0 {
					t.Fatalf("seed %d, step %d: %s leads to a forgotten node", seed, step, at.Name)
				}
			}
		}
	}
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
