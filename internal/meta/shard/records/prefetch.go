package records

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Prefetcher reads live records only to bring their blocks into the cache. It uses nothing
// that a shard keeps in memory, so it needs no lock, and its state may be out of date.
type Prefetcher struct{ r Reader }

// NewPrefetcher returns a prefetcher for a shard's records.
func NewPrefetcher(state pebble.Reader, prefix kv.Key, shard realm.Shard) Prefetcher {
	return Prefetcher{Reader{Records: &Records{prefix: prefix, shard: shard}, state: state}}
}

func (p Prefetcher) touch(key kv.Key) { kv.Read(p.r.state, key, func([]byte) {}) }

// Inode reads an inode, with a directory's place in the tree or the start of a file's object map.
func (p Prefetcher) Inode(ino realm.Ino) {
	switch {
	case ino.Shard() != p.r.shard:
	case ino.IsDir():
		p.touch(p.r.liveKey(inodeKind, idOf(ino)))
		p.touch(p.r.liveKey(linkKind, idOf(ino)))
	case p.r.Inode(ino, realm.Live).GetAllocated() > 0:
		kv.Any(p.r.state, p.r.liveKey(objectKind, idOf(ino)))
	}
}

// Name reads an entry, its directory, and the inode that it leads to.
func (p Prefetcher) Name(place *pb.Place) {
	dir := realm.Ino(place.GetDir())
	if dir.Shard() == p.r.shard && len(place.Name) <= realm.MaxName {
		p.Inode(dir)
		p.Inode(realm.Ino(p.r.Entry(dir, place.Name, realm.Live).GetIno()))
	}
}

// Listing reads so many of a directory's entries, and their inodes.
func (p Prefetcher) Listing(dir realm.Ino, after []byte, entries int) {
	if !p.canList(dir) || len(after) > realm.MaxName {
		return
	}
	// Inodes whose numbers are this close mostly share a block.
	near, last := realm.FileIno(0, 16), realm.Ino(0)
	for entry := range p.r.Entries(dir, after, realm.Live) {
		if entries--; entries < 0 {
			return
		}
		if ino := realm.Ino(entry.Ino); last == 0 || max(ino, last)-min(ino, last) >= near {
			p.Inode(ino)
			last = ino
		}
	}
}

// SmallListing is Listing for a request that gets all of a directory or none of it.
func (p Prefetcher) SmallListing(dir realm.Ino, most int) {
	if !p.canList(dir) {
		return
	}
	entries := 0
	for range kv.Under(p.r.state, p.r.liveKey(entryKind, idOf(dir))) {
		if entries++; entries > most {
			return
		}
	}
	p.Listing(dir, nil, most)
}

func (p Prefetcher) canList(dir realm.Ino) bool {
	return dir.IsDir() && dir.Shard() == p.r.shard && dir+1 != 0
}

// Version reads how many records name a data version.
func (p Prefetcher) Version(version *pb.Version) { p.touch(p.r.versionKey(version)) }
