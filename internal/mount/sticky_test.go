package mount

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

func TestOnlyWhatAThreadWasToldItselfCountsAsJudgedByTheKernel(t *testing.T) {
	f := &fileSystem{table: newTable()}
	at := place{Dir: f.table.Node(fuse.FUSE_ROOT_ID), Name: "job.sh"}
	thread := func(pid uint32) *request {
		return &request{fileSystem: f, caller: requester{Caller: fuse.Caller{Owner: fuse.Owner{Uid: 1001}, Pid: pid}}}
	}
	lookUp := func(pid uint32, ino uint64) {
		attr := client.Attr{Node: client.Node{Ino: ino}, Mode: syscall.S_IFREG, Links: 1}
		(&request{fileSystem: f}).enter(at, attr, &fuse.EntryOut{})
		thread(pid).noteTold(at, attr)
	}
	want := func(pid uint32, judged string) {
		t.Helper()
		if got := fmt.Sprint(thread(pid).judged(f.table.Dentry(at))); got != judged {
			t.Errorf("for thread %d, %s counts as judged, not %s", pid, got, judged)
		}
	}
	lookUp(7, 100)
	want(7, "[100]")
	lookUp(8, 200)
	want(7, "[]")
	f.table.Missing(at)
	want(8, "[]")
	lookUp(0, 200)
	want(0, "[]")
}
