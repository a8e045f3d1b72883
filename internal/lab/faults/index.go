package faults

import (
	"slices"

	"github.com/realmfs/realmfs/internal/local"
)

// indexOf names the second disk of a store, which has its index under Config.IndexDisks.
// The faults that empty a store's disk or put back an old one leave this disk as it is.
func indexOf(store local.Node) local.Node { return local.Node{Kind: "index", Index: store.Index} }

// of returns a server's disks.
func (d *disks) of(node local.Node) []local.Node {
	if d.indexes && node.Kind == local.Store {
		return []local.Node{node, indexOf(node)}
	}
	return []local.Node{node}
}

// lossesOf adds to the losses those of a store's index alone.
func (r *rig) lossesOf(kind local.Kind) []fault {
	if r.config.IndexDisks && kind == local.Store {
		return slices.Concat(losses(), []fault{emptyIndex, oldIndex})
	}
	return losses()
}

func emptyIndex(b blow) {
	defer b.begin("empty index disk of %s")()
	b.offline(func(store local.Node) error { return b.disks.wipe(indexOf(store)) })
}

// oldIndex goes back a few seconds.
func oldIndex(b blow) {
	defer b.begin("old index disk of %s")()
	b.must(b.Pause(b.node))
	b.must(b.disks.save(indexOf(b.node)))
	b.must(b.Resume(b.node))
	b.wait()
	b.length /= 4
	b.offline(func(store local.Node) error { return b.disks.restore(indexOf(store)) })
}
