package inodes

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// State is what the next program needs of a Table.
type State struct {
	First, Made uint64
	Inodes      []InodeState
}

// InodeState is that of an Inode.
type InodeState struct {
	ID                         client.Node
	Number, Lookups            uint64
	Opens, Mappable            int
	Names                      []NameState
	Spared                     string
	Attr                       fuse.Attr
	Owners                     []uint32
	Moving, WasOpened, IsUsual bool
	MayBeDead                  bool
}

// NameState is that of a Dentry.
type NameState struct {
	Dir              uint64
	Name             string
	IsLatest, Linked bool
}

// Save returns the state, and the node of each of its inodes. The table must not change while the state is in use.
func (t *Table[N]) Save() (State, []N) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state, nodes := State{t.first, t.made, make([]InodeState, 0, len(t.byNumber))}, make([]N, 0, len(t.byNumber))
	for _, n := range t.byNumber {
		i := n.inode()
		saved := InodeState{
			ID: i.ID, Number: i.Number, Lookups: i.lookups, Opens: i.opens, Mappable: i.mappable, Spared: i.spared,
			Attr: i.attr, Owners: i.owners, Moving: i.moving, WasOpened: i.wasOpened, IsUsual: t.usual[i.ID] == n, MayBeDead: i.mayBeDead,
		}
		for _, d := range i.names {
			if d.dir.lookups > 0 || d.dir.Number == fuse.FUSE_ROOT_ID { // The kernel has no name in a directory that it has forgotten.
				saved.Names = append(saved.Names, NameState{d.dir.Number, d.name, d.isLatest(), d.linked})
			}
		}
		state.Inodes, nodes = append(state.Inodes, saved), append(nodes, n)
	}
	return state, nodes
}

// Restore undoes Save. See NewTable.
func Restore[N Node[N]](state State, newNode func(client.Attr) N) (*Table[N], []N) {
	t, nodes, now := NewTable(newNode), make([]N, len(state.Inodes)), time.Now()
	t.first, t.made = state.First, state.Made
	t.byNumber, t.usual = make(map[uint64]N, len(nodes)), make(map[client.Node]N, len(nodes))
	for index, s := range state.Inodes {
		n := newNode(client.Attr{Node: s.ID})
		*n.inode() = Inode[N]{
			ID: s.ID, Number: s.Number, self: n, lookups: s.Lookups, opens: s.Opens, mappable: s.Mappable, spared: s.Spared,
			attr: s.Attr, owners: s.Owners, moving: s.Moving, wasOpened: s.WasOpened, mayBeDead: s.MayBeDead, used: now,
			nameChanges: 1, // No name counts as checked.
		}
		if t.byNumber[s.Number], nodes[index] = n, n; s.IsUsual {
			t.usual[s.ID] = n
		}
		if s.Opens > 0 {
			t.open[s.ID] = append(t.open[s.ID], n)
		}
	}
	for index, s := range state.Inodes {
		for _, name := range s.Names {
			nodes[index].inode().restoreName(t.byNumber[name.Dir].inode(), name)
		}
	}
	return t, nodes
}

func (i *Inode[N]) restoreName(dir *Inode[N], s NameState) {
	d := &Dentry[N]{dir: dir, child: i, name: s.Name, linked: s.Linked}
	if i.names = append(i.names, d); !s.IsLatest {
		return
	}
	if dir.children == nil {
		dir.children = map[string]*Dentry[N]{}
	}
	dir.children[s.Name] = d
}

// Find is Node, but returns nil for a node that the kernel has forgotten.
func (t *Table[N]) Find(number uint64) N {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byNumber[number]
}

// Unopened returns the numbers of the nodes that have no handles.
func (t *Table[N]) Unopened() (numbers []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for number, n := range t.byNumber {
		if n.inode().opens == 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
