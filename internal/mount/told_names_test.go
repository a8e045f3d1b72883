package mount

import (
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

func TestAChangeGoesByWhatItsOwnThreadWasTold(t *testing.T) {
	f := &fileSystem{table: newTable()}
	lookUp := func(thread uint32, name string, ino uint64) {
		at, out := place{Dir: f.table.Node(fuse.FUSE_ROOT_ID), Name: name}, &fuse.EntryOut{}
		if ino == 0 {
			f.table.Missing(at)
			f.noteTold(thread, at, fuse.ENOENT, out)
			return
		}
		(&request{fileSystem: f}).enter(at, client.Attr{Node: client.Node{Ino: ino}, Mode: syscall.S_IFREG, Links: 1}, out)
		f.noteTold(thread, at, fuse.OK, out)
	}
	want := func(thread uint32, name string, ino uint64, known bool) {
		t.Helper()
		o := f.operand(thread, fuse.FUSE_ROOT_ID, name)
		if got := o.exactly().Node.Ino; got != ino || o.isGuess == known {
			t.Errorf("for thread %d, %s is inode %d, known: %v", thread, name, got, !o.isGuess)
		}
	}
	lookUp(7, "source", 100)
	lookUp(7, "target", 200)
	lookUp(7, "target", 0) // The kernel asks again after an answer that differs from its dentry.
	lookUp(8, "source", 300)
	want(7, "source", 100, true)
	want(7, "target", 0, true)
	want(8, "source", 300, true)
	want(8, "target", 0, false)

	for thread := range uint32(2 * maxToldThreads) {
		if lookUp(100+thread, "other", 0); thread == maxToldThreads-1 {
			want(7, "source", 100, true)
		}
	}
	want(7, "source", 300, false) // The latest answer to anybody, as a guess.
}
