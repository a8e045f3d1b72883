package inodes

import (
	"slices"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

type (
	node  struct{ Inode[*node] }
	place = Place[*node]
)

var frame = client.Attr{Node: client.Node{Ino: 2049}, Mode: syscall.S_IFREG, Links: 2}

func newTable() *Table[*node] { return NewTable(func(client.Attr) *node { return &node{} }) }

func atTop(table *Table[*node], name string) place {
	return place{Dir: table.Node(fuse.FUSE_ROOT_ID), Name: name}
}

func TestANodeLastsUntilTheKernelsLastReference(t *testing.T) {
	table := newTable()
	n := table.Enter(atTop(table, "a"), frame, LinkState{})
	if table.Enter(atTop(table, "b"), frame, LinkState{}) != n {
		t.Fatal("two links to one file have different nodes")
	}
	table.Forget(n.Number, 1)
	if table.Usual(frame.Node) != n {
		t.Fatal("the node went while the kernel had a reference")
	}
	table.Forget(n.Number, 1)
	if table.Refer(n) || table.Dentry(atTop(table, "a")) != nil {
		t.Error("the node or its name outlasts the last reference")
	}
	if table.Enter(atTop(table, "a"), frame, LinkState{}).Number == n.Number {
		t.Error("a number is used twice")
	}
}

func TestAllMappableHandlesBelongToTheUsualNode(t *testing.T) {
	table := newTable()
	first, second := table.Enter(atTop(table, "a"), frame, LinkState{}), table.EnterOnce(atTop(table, "b"), frame)
	if !table.Open(first, true) || table.Open(second, true) || !table.Open(second, false) {
		t.Fatal("only the mappable handle of the second node should be refused")
	}
	if table.RetireUnlessOpen(first) || !slices.Equal(table.OpenNodes(frame.Node), []*node{first, second}) {
		t.Fatal("an open node is not counted as such")
	}
	table.Release(first, true)
	if !table.Open(second, true) || table.Usual(frame.Node) != second {
		t.Error("the second node has not taken over")
	}
}

func TestOtherNamesAreCheckedAgainOnlyAfterAChange(t *testing.T) {
	table := newTable()
	a, b := atTop(table, "a"), atTop(table, "b")
	table.Enter(a, frame, LinkState{})
	table.Enter(b, frame, LinkState{})
	_, others, state := table.UncheckedNames(a, frame, 16)
	if !slices.Equal(others, []client.Place{b.ByID()}) {
		t.Fatalf("the other names are %v", others)
	}
	table.Enter(a, frame, state)
	if _, others, _ = table.UncheckedNames(a, frame, 16); others != nil {
		t.Errorf("with no change, %v must be checked again", others)
	}
	changed := frame
	changed.Ctime++
	if _, others, _ = table.UncheckedNames(a, changed, 16); len(others) != 1 {
		t.Errorf("after a change, %v must be checked", others)
	}
}

func TestADirectoryIsNowhereWhileItMoves(t *testing.T) {
	table := newTable()
	shot := client.Attr{Node: client.Node{Ino: client.Root.Ino + 2048}, Mode: syscall.S_IFDIR}
	from, to := atTop(table, "from"), atTop(table, "to")
	dir := table.Enter(from, shot, LinkState{})
	if begun, _ := table.BeginMove(dir, to); !begun || table.IsIn(dir, client.Root.Ino) || table.Known(from, shot.Node) != nil {
		t.Fatal("the directory still counts as being at its old place")
	}
	table.EndMove(dir, to, true)
	if !table.IsIn(dir, client.Root.Ino) || table.Known(to, shot.Node) != dir {
		t.Fatal("the directory has not arrived")
	}
	table.Enter(from, shot, LinkState{})
	if begun, taken := table.BeginMove(dir, from); begun || !taken {
		t.Error("it may take the name of another of its nodes")
	}
}

func TestOnlyANameThatWasSeenBesideTheOthersOutlivesThem(t *testing.T) {
	for _, simultaneous := range []bool{false, true} {
		table := newTable()
		a, b := atTop(table, "a"), atTop(table, "b")
		n := table.Enter(a, frame, LinkState{})
		_, _, state := table.UncheckedNames(b, frame, 16)
		state.Simultaneous = simultaneous
		table.Enter(b, frame, state)
		if got := table.OutlivesLinks(a, n, []client.Place{b.ByID()}); got != simultaneous {
			t.Errorf("the names were seen together: %v; the first keeps its node: %v", simultaneous, got)
		}
		// The file may now move from a to b, between the two lookups of a rename.
		table.Enter(b, frame, state) // A slow lookup from before changes nothing.
		if table.OutlivesLinks(b, n, []client.Place{a.ByID()}) {
			t.Error("a name that has been lost keeps its node")
		}
	}
}
