package shard

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Most directories on the way to an asset are small, and many hold only the next one. So a
// client's first read in a directory also brings whole listings, and saves it a call for each name.

// listings gathers the listings that go with one reply. All are read in the View of that reply,
// so together they have no more entries than one View may read inodes.
type listings struct {
	machine *Machine
	scope   scope
	grants  grants
	at      realm.Position

	pages   []*pb.ListReply
	entries int
}

// listingsFrom returns the listings for a read in a directory, which may have found a child there.
func (l *leader) listingsFrom(s scope, g grants, at realm.Position, dir, child realm.Ino) []*pb.ListReply {
	ls := listings{machine: l.machine, scope: s, grants: g, at: at}
	// A directory with one entry has been followed to its child already.
	if !ls.follow(dir) || len(ls.pages[0].Entries) > 1 {
		ls.follow(child)
	}
	// The inodes come last, because adding a directory's inode refuses the lease on its contents.
	size := 0
	for _, page := range ls.pages {
		for _, entry := range page.Entries {
			if size < maxListBytes {
				size += l.addInode(s, g, realm.Ino(entry.Ino), at, page)
			}
		}
	}
	return ls.pages
}

// follow adds a directory's listing, and goes on down for as long as there is only one way.
// It goes no further, because each listing needs a lease, which a writer would have to recall.
// It reports whether it has added anything.
func (ls *listings) follow(dir realm.Ino) bool {
	page := ls.add(dir)
	if page != nil && len(page.Entries) == 1 {
		ls.follow(realm.Ino(page.Entries[0].Ino))
	}
	return page != nil
}

// add returns nil unless the caller may keep the directory's listing, and all of it fits.
func (ls *listings) add(dir realm.Ino) *pb.ListReply {
	m, s := ls.machine, ls.scope
	if !dir.IsDir() || dir.Shard() != m.id || !s.hasDir(dir, ls.at) || m.checkSettled(s.Reader, uint64(dir), ls.at) != nil {
		return nil
	}
	inode, err := s.stat(0, dir, ls.at)
	if err != nil || ls.at == realm.Live && !ls.grants.dir(s, inode) {
		return nil
	}
	page := &pb.ListReply{Dir: inode}
	for entry := range s.Entries(dir, nil, ls.at) {
		if ls.entries+len(page.Entries) == inodesAtATime {
			return nil
		}
		page.Entries = append(page.Entries, entry)
	}
	ls.pages, ls.entries = append(ls.pages, page), ls.entries+len(page.Entries)
	return page
}
