package metacache

import (
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Answer takes the records of one reply into the cache, as far as its leases allow. It is good
// only until the cache is next used in any other way. The zero Answer takes nothing.
type Answer struct {
	cache   *Cache
	tree    tree
	granted []uint64
	changer uint64 // This client's session, in the answer to its own change.
}

// InSnapshot returns the Answer for a read in a snapshot.
func (c *Cache) InSnapshot(sequence uint64) Answer {
	c.evict()
	return Answer{cache: c, tree: tree{snapshot: sequence}}
}

func (c *Cache) evict() {
	for c.bytes > c.limit {
		c.drop(c.recent.Back().Value.(*holding))
	}
}

// holding returns nil unless the reply's records may be kept under a lease.
func (a Answer) holding(lease wire.ReadLease) *holding {
	c := a.cache
	if c == nil || a.tree.snapshot == 0 && !slices.Contains(a.granted, uint64(lease)) {
		return nil
	}
	h := c.find(a.tree, lease)
	if h == nil {
		h = &holding{key: holdingKey{a.tree, lease}}
		h.trueSince = c.filledAt(a.tree.shard)
		h.use = c.recent.PushFront(h)
		if c.holdings[a.tree] == nil {
			c.holdings[a.tree] = map[wire.ReadLease]*holding{}
		}
		c.holdings[a.tree][lease] = h
		c.charge(h, holdingBytes)
	}
	return h
}

func (c *Cache) charge(h *holding, bytes int) {
	h.bytes += int64(bytes)
	c.bytes += int64(bytes)
}

// Name keeps what a name leads to. A nil entry says that it is absent.
func (a Answer) Name(dir uint64, name string, entry *pb.Entry) {
	h := a.holding(wire.ContentsLease(dir))
	if h == nil {
		return
	}
	if _, known := h.entry(name); known {
		return
	}
	a.cache.addName(h, name, entry)
	h.misses++
}

func (c *Cache) addName(h *holding, name string, entry *pb.Entry) {
	if h.names == nil {
		h.names = map[string]*pb.Entry{}
	}
	h.names[name] = entry
	c.charge(h, entryBytes+2*len(name))
}

func (c *Cache) forgetName(h *holding, name string) {
	if _, known := h.names[name]; known {
		delete(h.names, name)
		c.charge(h, -entryBytes-2*len(name))
	}
}

// Page keeps a page of a listing that follows a name, with its directory and its inodes.
func (a Answer) Page(after string, page *pb.ListReply) {
	a.cache.moveWindow(a.holding(wire.ContentsLease(page.Dir.GetIno())), after)
	a.File(File{Inode: page.Dir})
	if !page.Partial {
		a.entries(page.Dir.GetIno(), after, a.taggedEntries(page), page.More)
	}
	a.Inodes(page)
}

// Inodes keeps the inodes of a page, with their maps.
func (a Answer) Inodes(page *pb.ListReply) {
	maps := make(map[uint64]*pb.ListReply_Map, len(page.GetMaps()))
	for _, m := range page.GetMaps() {
		maps[m.Ino] = m
	}
	for _, inode := range page.GetInodes() {
		m := maps[inode.Ino]
		a.File(File{Inode: inode, Objects: m.GetObjects(), Mapped: m != nil})
	}
}

// Listings keeps the whole listings that came with another read.
func (a Answer) Listings(pages []*pb.ListReply) {
	for _, page := range pages {
		a.Page("", page)
	}
}

// Large notes the directories that a subtree has left out for their size.
func (a Answer) Large(dirs []uint64) {
	for _, dir := range dirs {
		if h := a.holding(wire.ContentsLease(dir)); h != nil {
			h.isLarge = true
		}
	}
}

// entries keeps them if they continue what is known.
func (a Answer) entries(dir uint64, after string, entries []*pb.Entry, more bool) {
	h := a.holding(wire.ContentsLease(dir))
	if h == nil || h.complete || after != h.lastListed() {
		return
	}
	h.listed, h.complete, h.misses = append(h.listed, entries...), !more, 0
	a.cache.charge(h, sizeOfListing(entries))
}

func sizeOfListing(entries []*pb.Entry) (size int) {
	for _, entry := range entries {
		size += entryBytes + len(entry.Name)
	}
	return size
}

// File keeps an inode, which may be nil.
func (a Answer) File(file File) {
	inode := file.Inode
	cover, linked := wire.CoverOf(inode)
	live := a.tree.snapshot == 0
	if !linked || live && !wire.Coverable(inode) && !a.isOnlyWriter(inode) {
		return
	}
	if live && realm.Ino(inode.Ino).IsDir() {
		a.noteTag(inode)
		a.place(inode)
	}
	h := a.holding(cover)
	if h == nil {
		return
	}
	id := ID{a.tree.snapshot, inode.Ino}
	known := a.cache.files[id]
	if known != nil && known.holding == h && (known.Mapped || !file.Mapped) {
		if file.Mapped && inode.Generation == known.Inode.Generation && len(file.Objects) == len(known.Objects) {
			known.Objects = file.Objects // They are the same, but may have newer labels.
		}
		return
	}
	if !id.IsDir() { // It may have been written until just now.
		h.trueSince = a.cache.filledAt(a.tree.shard)
	}
	a.cache.forgetFile(id)
	if h.files == nil {
		h.files = map[uint64]struct{}{}
	}
	file.holding, file.bytes = h, sizeOf(inode)+objectBytes*len(file.Objects)
	a.cache.files[id], h.files[inode.Ino] = &file, struct{}{}
	a.cache.charge(h, file.bytes)
}

func (a Answer) place(dir *pb.Inode) {
	h := a.holding(wire.PlaceLease(dir.Ino))
	if h == nil || h.placed != nil {
		return
	}
	h.placed = dir
	a.cache.charge(h, sizeOf(dir))
	if at, ok := placeOf(dir); ok {
		a.cache.places[at] = h
	}
}

func sizeOf(inode *pb.Inode) int {
	size := inodeBytes + len(inode.Name) + len(inode.Target) + 8*len(inode.Parents) + len(inode.AccessAcl) + len(inode.DefaultAcl)
	for _, xattr := range inode.Xattrs {
		size += entryBytes + len(xattr.Name) + len(xattr.Value)
	}
	return size
}
