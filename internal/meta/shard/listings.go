package shard

import (
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// maxListers is how many may add inodes to one directory's pages at once. That takes only CPU,
	// so any more would wait in the scheduler, ahead of the saves.
	maxListers = 2
	// briefMapBytes holds the maps of about 5,000 small files, at objectBytes of memory for each object.
	briefMapBytes = 4 << 20
	objectBytes   = 250
)

// mapKey names one state of an object map. Every command that changes a map raises the inode's revision,
// unless it only changes labels.
type mapKey struct {
	ino, revision, labels uint64
	at                    realm.Position
}

// briefMap returns a file's whole map, which the caller may change. Reading maps is most of the
// cost of a listing, and in a launch all clients list the same files, so the maps are kept.
func (l *leader) briefMap(r records.Reader, file *pb.Inode, at realm.Position) *pb.ListReply_Map {
	piece, isNew := l.briefMaps.Claim(mapKey{file.Ino, file.Revision, r.Relabelled(file.Ino), at})
	if isNew {
		found := &pb.ListReply_Map{Ino: file.Ino, Objects: objects(r, file, 0, wire.MaxBriefMap, at)}
		l.briefMaps.Fill(piece, found, objectBytes*len(found.Objects), nil)
	}
	<-piece.Done
	return proto.CloneOf(piece.Data)
}

// Most directories on the way to an asset are small, and many hold only the next one. So a
// client's first read in a directory also brings whole listings, and saves it a call for each name.

// listings gathers the listings that go with one reply. All are read in the View of that reply,
// so together they have no more entries than one View may read inodes.
type listings struct {
	machine *Machine
	scope   scope
	grants  grants

	pages   []*pb.ListReply
	entries int
}

// listingsFrom returns the listings for a read in a directory, which may have found a child there.
// A read in a snapshot gets none, since its client asks for whole subtrees.
func (l *leader) listingsFrom(s scope, g grants, at realm.Position, dir, child realm.Ino) []*pb.ListReply {
	if at != realm.Live {
		return nil
	}
	ls := listings{machine: l.machine, scope: s, grants: g}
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
	if !dir.IsDir() || dir.Shard() != m.id || !s.hasDir(dir, realm.Live) || m.checkSettled(s.Reader, uint64(dir), realm.Live) != nil {
		return nil
	}
	inode, err := s.stat(0, dir, realm.Live)
	if err != nil || !ls.grants.dir(s, inode) {
		return nil
	}
	page := &pb.ListReply{Dir: inode}
	if s.List(dir, nil, realm.Live, inodesAtATime-ls.entries, page) != nil || page.More {
		return nil
	}
	ls.pages, ls.entries = append(ls.pages, page), ls.entries+len(page.Entries)
	return page
}
