package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/inodes"
)

func newTable() *table { return inodes.NewTable(new(fileSystem).newNode) }

func TestAttributesInDoubtAreNotCached(t *testing.T) {
	f := &fileSystem{table: newTable()}
	var out fuse.EntryOut
	(&request{fileSystem: f}).enter(place{Dir: f.table.Node(fuse.FUSE_ROOT_ID), Name: "f"}, client.Attr{Node: client.Node{Ino: 2049}, Mode: syscall.S_IFREG}, &out)
	if out.EntryTimeout() != 0 || out.AttrTimeout() != 0 {
		t.Errorf("the kernel may keep the name for %v, and the attributes for %v", out.EntryTimeout(), out.AttrTimeout())
	}
}

// The kernel counts a timeout from when it gets the answer, however long the mount was paused before.
func TestALiveFilesAttributesAreNeverCached(t *testing.T) {
	f := &fileSystem{table: newTable()}
	var out fuse.EntryOut
	attr := client.Attr{Node: client.Node{Ino: 2049}, Mode: syscall.S_IFREG, Expires: time.Now().Add(time.Hour)}
	(&request{fileSystem: f}).enter(place{Dir: f.table.Node(fuse.FUSE_ROOT_ID), Name: "f"}, attr, &out)
	if out.AttrTimeout() != 0 {
		t.Errorf("the kernel may keep them for %v", out.AttrTimeout())
	}
}
