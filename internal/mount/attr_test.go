package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/inodes"
	"github.com/realmfs/realmfs/internal/mount/pagecache"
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

// The kernel may ignore an answer, or take it only after a file has been opened and an append has begun.
func TestAnAppendMayBeginAtEitherSizeAfterAnAnswerWithAGreaterOne(t *testing.T) {
	for offset, want := range map[uint64]bool{2: false, 3: true, 9: true} {
		r := &request{fileSystem: &fileSystem{table: newTable()}}
		at, attr := place{Dir: r.table.Node(fuse.FUSE_ROOT_ID), Name: "log"}, client.Attr{Node: client.Node{Ino: 2049}, Mode: syscall.S_IFREG, Size: 3}
		n := r.enter(at, attr, &fuse.EntryOut{})
		attr.Size = 9
		r.enter(at, attr, &fuse.EntryOut{})
		n.pages.Open(1, pagecache.Access{Writes: true})
		if got := n.runs.endBefore(offset, offset+1).includes(offset); got != want {
			t.Errorf("that a write at %d may be an append is %v", offset, got)
		}
	}
}

// A cached append is refused, and repeated before the size has risen. Another mount's bytes end within the refused piece.
func TestARefusedAppendMayBeginAgainAtItsSizeWhateverWasAnsweredMeanwhile(t *testing.T) {
	for offset, want := range map[uint64]bool{2: false, 3: true, 9: true} {
		r := &request{fileSystem: &fileSystem{table: newTable()}}
		at, attr := place{Dir: r.table.Node(fuse.FUSE_ROOT_ID), Name: "log"}, client.Attr{Node: client.Node{Ino: 2049}, Mode: syscall.S_IFREG, Size: 3}
		n := r.enter(at, attr, &fuse.EntryOut{})
		n.pages.Open(1, pagecache.Access{Writes: true})
		before := n.runs.endBefore(3, 4096)
		attr.Size = 9
		r.enter(at, attr, &fuse.EntryOut{})
		n.runs.noteShortOf(4096, before.latest)
		if got := n.runs.endBefore(offset, offset+1).includes(offset); got != want {
			t.Errorf("that a write at %d may be an append is %v", offset, got)
		}
	}
}
