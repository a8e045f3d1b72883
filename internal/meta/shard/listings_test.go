package shard

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The frames came after the snapshot, and its one name comes after the frames.
func TestNoViewStepsOverAllThatASnapshotLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const at, frames = 2, 5000
		l, _ := loneLeader(t)
		file := func(name string) *pb.Entry {
			return &pb.Entry{Name: []byte(name), Ino: uint64(realm.FileIno(2, 1)), Type: syscall.S_IFREG}
		}
		synctest.Wait()
		l.group.View(func(state pebble.Reader) {
			w := l.machine.records.Write(state.(*kv.State), at-1)
			w.Put(&pb.Inode{Ino: uint64(realm.Root), Mode: syscall.S_IFDIR, Links: 2})
			w.SetEntry(realm.Root, file("notes"))
			w.CreateSnapshot(&pb.Snapshot{Dir: uint64(realm.Root), Sequence: at, Name: []byte("before")})
			w.Now = at
			for i := range frames {
				w.SetEntry(realm.Root, file(fmt.Sprint("frame.", i)))
			}
			w.Finish()
		})
		l.position.Store(at)

		_, err := l.view(at, func(r records.Reader) error {
			if pages := l.listingsFrom(scope{Reader: r}, grants{}, at, realm.Root, 0); len(pages) > 0 {
				t.Error("a lookup steps over all of them, for a listing that nobody needs")
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}

		leave, _ := l.listers.enter(t.Context(), uint64(realm.Root)) // It keeps the list waiting after its first View.
		pages := make(chan *pb.ListReply, 1)
		go func() {
			page, err := l.list(t.Context(), &pb.ListRequest{Header: &pb.Header{}, Dir: uint64(realm.Root), Snapshot: at})
			if err != nil {
				t.Error(err)
			}
			pages <- page
		}()
		if synctest.Wait(); len(pages) > 0 {
			t.Error("a list steps over all of them while commits wait")
		}
		leave()
		if page := <-pages; len(page.GetEntries()) != 1 || page.More {
			t.Errorf("the snapshot has %v", page)
		}
	})
}
