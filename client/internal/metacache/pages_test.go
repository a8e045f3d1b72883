package metacache

import (
	"fmt"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestADirectoryThatOutgrowsTheCacheIsNotFetchedWithoutEnd(t *testing.T) {
	c, dir, pages := New(1<<20, 0), ID{Snapshot: 1, Ino: uint64(realm.Root)}, 0
	for miss := range 1000 {
		if after, worthIt := c.NextPage(dir, ""); worthIt {
			page := &pb.ListReply{Dir: &pb.Inode{Ino: dir.Ino, Links: 1}, More: true}
			for i := range 512 {
				page.Entries = append(page.Entries, &pb.Entry{Name: fmt.Appendf(nil, "%04d%04d", pages, i)})
			}
			c.InSnapshot(dir.Snapshot).Page(after, page)
			pages++
		}
		c.InSnapshot(dir.Snapshot).Name(dir.Ino, fmt.Sprint("z", miss), nil)
	}
	if pages == 0 || pages > 15 {
		t.Errorf("1,000 names near the directory's end cost %d pages", pages)
	}
}
