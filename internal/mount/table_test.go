package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

func TestAttributesInDoubtAreNotCached(t *testing.T) {
	table := newTable(true, true)
	var out fuse.EntryOut
	table.enter(1, table.node(fuse.FUSE_ROOT_ID), "f", client.Attr{Node: client.Node{Ino: 2049}, Mode: syscall.S_IFREG}, &out)
	if out.EntryTimeout() != 0 || out.AttrTimeout() != 0 {
		t.Errorf("the kernel may keep the name for %v, and the attributes for %v", out.EntryTimeout(), out.AttrTimeout())
	}
}

func TestANameThatIsBeingChangedTurnsAnOpenBackOnce(t *testing.T) {
	table := newTable(true, true)
	root := table.node(fuse.FUSE_ROOT_ID)
	attr := client.Attr{Node: client.Node{Ino: 2049}, Mode: syscall.S_IFREG, Expires: time.Now().Add(time.Minute)}
	file := table.enter(1, root, "f", attr, &fuse.EntryOut{})
	table.change(place{root, "f"})
	changing := table.changing(2, file)
	if len(changing) != 1 {
		t.Fatalf("%d names are in doubt", len(changing))
	}
	if table.turnBack(2, changing); len(table.changing(2, file)) != 0 {
		t.Error("the retry would be turned back too")
	}
}
