// Package metacache is a client's cache of names, absent names, listings, inodes and object maps.
// It does no I/O and takes no locks.
//
// What lies in a snapshot never changes, and stays until it is evicted. Everything else is
// held under a read lease (R17), and these invariants keep it current:
//
//  1. A record is kept only if the answer that brought it also granted its lease.
//  2. A recall drops all that its lease covers. An answer from before a recall that has been
//     heard adds nothing.
//  3. What this client's own change may alter is out of use before the change is sent, and no read
//     that overlaps the change brings it back. The rest of the lease may stay (see Kept).
//  4. A caller may use a record only if the term with its shard was running at some moment since
//     its call began (RanSince). The record was true at that moment, or was read later.
//     Without terms, the shard must have answered a read that was sent since then (AnsweredSince).
package metacache

import (
	"bytes"
	"container/list"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// What a heap profile shows for each thing, without its names.
const (
	holdingBytes = 400
	entryBytes   = 150
	inodeBytes   = 400
	objectBytes  = 250
)

// ID names an inode in a snapshot, or with snapshot 0 in the live tree.
type ID struct{ Snapshot, Ino uint64 }

// IsDir reports whether the inode is a directory.
func (id ID) IsDir() bool { return realm.Ino(id.Ino).IsDir() }

// Shard returns the shard that keeps the inode.
func (id ID) Shard() realm.Shard { return realm.Ino(id.Ino).Shard() }

// Beside returns another inode of the same snapshot, or of the live tree.
func (id ID) Beside(ino uint64) ID { return ID{id.Snapshot, ino} }

// Source is the shard whose term a record needs, or Forever.
type Source = realm.Shard

// Forever is the source of what lies in a snapshot.
const Forever Source = 0

// Origin says where a record comes from.
type Origin struct {
	Source    Source
	TrueSince uint64 // A tick by which the record had become true.
}

func (c *Cache) originOf(h *holding) Origin {
	if h.key.tree.shard == Forever {
		return Origin{}
	}
	return Origin{h.key.tree.shard, max(h.trueSince, c.term(h.key.tree.shard).edited)}
}

// OriginOf returns the origin of a result of Cache.File, which may be nil. A directory's listing has the same.
func (c *Cache) OriginOf(file *File) Origin {
	if file == nil {
		return Origin{}
	}
	return c.originOf(file.holding)
}

// File is an inode of any type. It never changes in place.
type File struct {
	Inode   *pb.Inode
	Objects []*pb.Object // The first page of its object map,
	Mapped  bool         // if that is known.
	Own     bool         // It came with the answer to this client's own change, which brings no map.

	holding *holding
	bytes   int // What it is charged.
}

// holding is all that one lease covers. In a snapshot it only groups what is evicted together.
type holding struct {
	key   holdingKey
	bytes int64
	use   *list.Element

	trueSince uint64 // A tick by which all of it had become true.
	tag       uint64 // Of the live directory, or 0 (tags.go).

	// names were learnt one by one, or changed by this client. They overrule listed. Nil stands for an absent name.
	names map[string]*pb.Entry
	// listed has the directory's first entries in order, or those of the window. If complete, it reaches the last.
	listed   []*pb.Entry
	complete bool
	isLarge  bool                // Of a directory in a snapshot: a subtree would leave its listing out.
	misses   int                 // Names learnt since the last page was added.
	files    map[uint64]struct{} // Their keys in Cache.files.

	window window
	edits  edits

	placed *pb.Inode // Of a place lease: the directory, whose times may be old.
}

type holdingKey struct {
	tree  tree
	lease wire.ReadLease
}

// tree is one shard's part of the live tree, or all of one snapshot.
type tree struct {
	snapshot uint64
	shard    realm.Shard
}

func treeOf(id ID) tree {
	if id.Snapshot != 0 {
		return tree{snapshot: id.Snapshot}
	}
	return tree{shard: id.Shard()}
}

type place struct {
	dir  uint64
	name string
}

// Cache belongs to one session.
type Cache struct {
	limit, bytes int64
	holdings     map[tree]map[wire.ReadLease]*holding
	recent       list.List // Of holdings, the most recently used first.
	files        map[ID]*File
	places       map[place]*holding

	snapshotNames map[place]*SnapshotName

	termLength time.Duration
	terms      map[realm.Shard]*term
	own        ownChanges
}

// New returns a cache that takes about so many bytes at most, and whose terms have the given length.
func New(limit int64, termLength time.Duration) *Cache {
	return &Cache{
		limit: limit, termLength: termLength,
		holdings: map[tree]map[wire.ReadLease]*holding{}, files: map[ID]*File{}, places: map[place]*holding{},
		snapshotNames: map[place]*SnapshotName{}, terms: map[realm.Shard]*term{}, own: ownChanges{leases: map[wire.ReadLease]*ownChange{}},
	}
}

// Bytes returns how much is cached.
func (c *Cache) Bytes() int64 { return c.bytes }

// SetLimit changes how much may be, and drops what no longer fits.
func (c *Cache) SetLimit(limit int64) {
	c.limit = limit
	c.evict()
}

func (c *Cache) find(in tree, lease wire.ReadLease) *holding {
	h := c.holdings[in][lease]
	if h != nil {
		c.recent.MoveToFront(h.use)
	}
	return h
}

func (c *Cache) contents(dir ID) *holding { return c.find(treeOf(dir), wire.ContentsLease(dir.Ino)) }

// Name returns the inode that a name leads to, or 0 if the name is absent. Its tag may be unknown.
func (c *Cache) Name(dir ID, name string) (ino, tag uint64, from Origin, known bool) {
	if h := c.contents(dir); h != nil {
		entry, known := h.entry(name)
		if known && !h.edits.hidden[name] {
			return entry.GetIno(), entry.GetTag(), c.originOf(h), true
		}
	}
	h := c.places[place{dir.Ino, name}]
	if h == nil || dir.Snapshot != 0 {
		return 0, 0, Origin{}, false
	}
	c.recent.MoveToFront(h.use)
	return h.placed.Ino, h.placed.Tag, c.originOf(h), true
}

func (h *holding) entry(name string) (entry *pb.Entry, known bool) {
	if entry, known = h.names[name]; known {
		return entry, true
	}
	return h.listedEntry(name)
}

func (h *holding) listedEntry(name string) (entry *pb.Entry, known bool) {
	i, found := h.search(name)
	if found {
		return h.listed[i], true
	}
	return nil, name > h.window.after && (h.complete || i < len(h.listed))
}

func (h *holding) search(name string) (int, bool) {
	return slices.BinarySearchFunc(h.listed, []byte(name), func(e *pb.Entry, name []byte) int { return bytes.Compare(e.Name, name) })
}

// File returns an inode that is covered whole, or nil.
func (c *Cache) File(id ID) *File {
	file := c.files[id]
	if file != nil {
		c.recent.MoveToFront(file.holding.use)
	}
	return file
}

// Placed returns a live directory under a place lease, or nil. Its times and link count may be old.
func (c *Cache) Placed(dir ID) (*pb.Inode, Origin) {
	h := c.find(treeOf(dir), wire.PlaceLease(dir.Ino))
	if h == nil {
		return nil, Origin{}
	}
	return h.placed, c.originOf(h)
}

// Listing returns up to limit entries that follow a name. The caller must not change them.
func (c *Cache) Listing(dir ID, after string, limit int) (entries []*pb.Entry, more, known bool) {
	h := c.contents(dir)
	if h == nil || len(h.edits.hidden) > 0 {
		return nil, false, false
	}
	if after < h.window.after {
		return nil, false, false
	}
	c.mergeEdits(h)
	first, found := h.search(after)
	if found {
		first++
	}
	end := min(first+limit, len(h.listed))
	return h.listed[first:end:end], end < len(h.listed) || !h.complete, first < end || h.complete
}

// missesPerPage is how many names are asked for one by one before a page is worth its cost. A
// save looks up two names, and must not pay for a listing. Nor must the next few in that directory.
const (
	missesPerPage       = 2
	missesWhileChanging = 16
)

// NextPage reports whether a directory's next page, which follows the given name, is likely to
// be worth more than asking for one more missed name.
func (c *Cache) NextPage(dir ID, missed string) (after string, worthIt bool) {
	h := c.contents(dir)
	if h != nil && h.window.after != "" {
		return h.window.nextPage(missed)
	}
	if h == nil || h.complete || h.misses < missesPerPage {
		return "", false
	}
	if dir.Snapshot == 0 && c.own.isRecent(h.key.lease) {
		if h.misses < missesWhileChanging {
			return "", false
		}
		h.misses = missesPerPage // Another thread's change may overlap the page, and then it is wasted.
	}
	return h.lastListed(), h.bytes < c.limit/2 // A directory that outgrows the cache is dropped whole, and would be fetched without end.
}

// IsLarge reports whether a directory of a snapshot is known to be listed in a subtree only if that is asked for.
func (c *Cache) IsLarge(dir ID) bool {
	h := c.contents(dir)
	return h != nil && h.isLarge
}

// Misses returns how many of a directory's names have been learnt one by one since its last page.
func (c *Cache) Misses(dir ID) int {
	if h := c.contents(dir); h != nil {
		return h.misses
	}
	return 0
}

// WantsListing reports whether a read in a directory should ask for its listing too. It should
// if it is the first, unless this client is changing the directory.
func (c *Cache) WantsListing(dir ID) bool {
	h := c.contents(dir)
	untouched := h == nil || !h.complete && len(h.listed)+h.misses == 0
	return untouched && (dir.Snapshot != 0 || !c.own.isRecent(wire.ContentsLease(dir.Ino)))
}

func (h *holding) lastListed() string {
	if len(h.listed) == 0 {
		return h.window.after
	}
	return string(h.listed[len(h.listed)-1].Name)
}

// DropSnapshot is for a snapshot that has been deleted.
func (c *Cache) DropSnapshot(sequence uint64) {
	if sequence != 0 {
		c.dropTree(tree{snapshot: sequence})
	}
}

func (c *Cache) dropTree(in tree) {
	for _, h := range c.holdings[in] {
		c.drop(h)
	}
}

// drop accepts nil.
func (c *Cache) drop(h *holding) {
	if h == nil {
		return
	}
	for ino := range h.files {
		id := ID{h.key.tree.snapshot, ino}
		if file := c.files[id]; file != nil && file.holding == h {
			delete(c.files, id)
		}
	}
	c.forgetPlace(h)
	delete(c.holdings[h.key.tree], h.key.lease)
	if len(c.holdings[h.key.tree]) == 0 {
		delete(c.holdings, h.key.tree)
	}
	c.recent.Remove(h.use)
	c.bytes -= h.bytes
}

func (c *Cache) forgetFile(id ID) {
	if file := c.files[id]; file != nil {
		delete(c.files, id)
		delete(file.holding.files, id.Ino)
		c.charge(file.holding, -file.bytes)
	}
}

func (c *Cache) forgetPlace(h *holding) {
	if h.placed == nil {
		return
	}
	if at, ok := placeOf(h.placed); ok && c.places[at] == h {
		delete(c.places, at)
	}
	c.charge(h, -sizeOf(h.placed))
	h.placed = nil
}

// placeOf accepts nil. The root has no place.
func placeOf(dir *pb.Inode) (place, bool) {
	if len(dir.GetParents()) != 1 || len(dir.Name) == 0 {
		return place{}, false
	}
	return place{dir.Parents[0], string(dir.Name)}, true
}

// Request says when a read was sent. Ticks rise, and order reads against the client's own changes.
type Request struct {
	Tick uint64
	At   time.Time
}
