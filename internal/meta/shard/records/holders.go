package records

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/process/machine"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxLinks bounds the cache of the tree to about a thousandth of the memory, since a node may host dozens of shards.
func maxLinks() int { return int(max(machine.Memory()>>18, 1<<17)) }

// fewLinks is how many links of a file are worth a search of the tree each.
const fewLinks = 16

// link is a directory's present place in the tree. TreeLink is nil if it has none.
type link struct {
	*pb.TreeLink
	born realm.Position
}

func (r Reader) link(dir realm.Ino) link {
	r.linksMu.Lock()
	l, cached := r.links[dir]
	r.linksMu.Unlock()
	if cached {
		return l
	}
	if v := r.live(linkKind, idOf(dir)); v != nil {
		l = link{decode[pb.TreeLink](v), v.born()}
	}
	r.rememberLink(dir, l, maxLinks())
	return l
}

// rememberLink makes room by forgetting one directory at random, which needs no bookkeeping on a hit.
func (r *Records) rememberLink(dir realm.Ino, l link, limit int) {
	r.linksMu.Lock()
	defer r.linksMu.Unlock()
	if len(r.links) >= limit {
		for other := range r.links {
			delete(r.links, other)
			break
		}
	}
	r.links[dir] = l
}

// Parents implements realm.Tree.
func (r Reader) Parents(dir realm.Ino, span realm.Span) iter.Seq2[realm.Ino, realm.Span] {
	return func(yield func(realm.Ino, realm.Span) bool) {
		if dir == realm.Root {
			return
		}
		r.count(wire.AncestorWeight)
		if l := r.link(dir); l.TreeLink != nil {
			part := span.Within(realm.Span{Born: l.born, Died: realm.Forever})
			if !part.Empty() && !yield(realm.Ino(l.Parent), part) || !l.Moved || l.born <= span.Born {
				return
			}
		}
		for v, part := range r.older(linkKind, idOf(dir), span) {
			if !yield(realm.Ino(decode[pb.TreeLink](v).Parent), part) {
				return
			}
		}
	}
}

// CountingClimbs returns a reader that adds one to a counter for each call of Parent.
func (r Reader) CountingClimbs(counter *int) Reader {
	r.climbs = counter
	return r
}

// Parent returns a directory's parent, now or in a snapshot, or 0.
func (r Reader) Parent(dir realm.Ino, at realm.Position) realm.Ino {
	if r.climbs != nil {
		*r.climbs++
	}
	if l := r.link(dir); at == realm.Live || l.TreeLink != nil && l.born < at {
		return realm.Ino(l.GetParent())
	}
	return realm.Ino(decode[pb.TreeLink](r.at(linkKind, idOf(dir), at)).GetParent())
}

// NameOf returns a directory's present name, which the caller must not change.
func (r Reader) NameOf(dir realm.Ino) []byte { return r.link(dir).GetName() }

// Under reports whether a directory is now at or below another.
func (r Reader) Under(dir, ancestor realm.Ino) bool {
	for dir != ancestor && dir != 0 {
		dir = realm.Ino(r.link(dir).GetParent())
	}
	return dir != 0
}

// Above yields some directories and all that are above them, now or in a snapshot.
// It yields none twice.
func (r Reader) Above(at realm.Position, dirs ...uint64) iter.Seq[realm.Ino] {
	return func(yield func(realm.Ino) bool) {
		var seen map[realm.Ino]bool
		if len(dirs) > 1 {
			seen = map[realm.Ino]bool{}
		}
		for _, start := range dirs {
			for dir := realm.Ino(start); dir != 0 && !seen[dir]; dir = r.Parent(dir, at) {
				if !yield(dir) {
					return
				}
				if seen != nil {
					seen[dir] = true
				}
			}
		}
	}
}

// AnyUnder reports whether one of some directories is now at or below one of some others.
func (r Reader) AnyUnder(dirs []uint64, ancestors ...realm.Ino) bool {
	for dir := range r.Above(realm.Live, dirs...) {
		if slices.Contains(ancestors, dir) {
			return true
		}
	}
	return false
}

// Below returns AnyUnder for one ancestor and many questions, for as long as the tree does
// not change. It climbs from each directory only once.
func (r Reader) Below(ancestor realm.Ino) func(dirs []uint64) bool {
	known := map[realm.Ino]bool{ancestor: true}
	known[0] = false
	return func(dirs []uint64) bool {
		return slices.ContainsFunc(dirs, func(start uint64) bool {
			var climbed []realm.Ino
			dir := realm.Ino(start)
			below, seen := known[dir]
			for ; !seen; below, seen = known[dir] {
				climbed, dir = append(climbed, dir), r.Parent(dir, realm.Live)
			}
			for _, dir := range climbed {
				known[dir] = below
			}
			return below
		})
	}
}

// Path returns where a directory is now.
func (r Reader) Path(dir realm.Ino) []byte {
	var names [][]byte
	for l := r.link(dir); l.TreeLink != nil; l = r.link(realm.Ino(l.Parent)) {
		names = append(names, l.Name)
	}
	slices.Reverse(names)
	return append([]byte("/"), bytes.Join(names, []byte("/"))...)
}

// holdersStride is how many snapshots Holders takes from the table at a time.
const holdersStride = 256

// Holders yields the live snapshots after a position that hold a directory, oldest first.
// With own set it leaves out those of ancestors.
func (r Reader) Holders(dir realm.Ino, after realm.Position, own bool) iter.Seq[*pb.Snapshot] {
	return func(yield func(*pb.Snapshot) bool) {
		for span := (realm.Span{Born: after, Died: realm.Forever}); ; {
			sequences := r.table.Earliest(r, dir, span, own, holdersStride)
			for _, span.Born = range sequences {
				if !yield(r.snapshots[span.Born]) {
					return
				}
			}
			if len(sequences) < holdersStride {
				return
			}
		}
	}
}

// HoldersNamed is Holders for one name, at a cost that the other snapshots do not add to.
func (r Reader) HoldersNamed(dir realm.Ino, after realm.Position, name []byte) (holders []*pb.Snapshot) {
	r.table.Ancestors(r, dir, realm.Span{Born: after, Died: realm.Forever}, func(ancestor realm.Ino, part realm.Span) {
		if sequence := r.named[snapshotName{ancestor, string(name)}]; part.Born < sequence && sequence <= part.Died {
			holders = append(holders, r.snapshots[sequence])
		}
	})
	slices.SortFunc(holders, func(a, b *pb.Snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return holders
}

// Holder returns a snapshot if it is live and holds a directory, and otherwise nil.
func (r Reader) Holder(dir realm.Ino, sequence realm.Position) *pb.Snapshot {
	return r.snapshots[r.DirHolder(dir, realm.Span{Born: sequence - 1, Died: sequence})]
}

// DirHolder returns the newest live snapshot in a span that holds a directory, or 0.
func (r Reader) DirHolder(dir realm.Ino, span realm.Span) realm.Position {
	return r.table.Newest(r, dir, span)
}

// HoldersSince returns DirHolder for all that has followed a position and for many questions,
// for as long as the records do not change. It climbs only once from each directory that has
// stayed in its place since then.
func (r Reader) HoldersSince(position realm.Position) func(dir realm.Ino) realm.Position {
	known, span := map[realm.Ino]realm.Position{}, realm.Span{Born: position, Died: realm.Forever}
	return func(dir realm.Ino) realm.Position {
		var climbed []realm.Ino
		holder, seen := known[dir]
		for ; !seen; holder, seen = known[dir] {
			if l := r.link(dir); l.TreeLink != nil && l.born <= position {
				climbed, dir = append(climbed, dir), realm.Ino(l.Parent)
			} else {
				known[dir] = r.DirHolder(dir, span)
			}
		}
		for _, dir := range slices.Backward(climbed) {
			holder = max(holder, r.table.Own(dir, span))
			known[dir] = holder
		}
		return holder
	}
}

// Context returns the context that names a live snapshot.
func (r *Records) Context(sequence realm.Position) *pb.Context {
	return &pb.Context{Realm: r.snapshots[sequence].Dir, Sequence: uint64(sequence)}
}

// inodeHolder is for one state of an inode. Any of its links will do.
func (r Reader) inodeHolder(inode *pb.Inode, span realm.Span) realm.Position {
	if ino := realm.Ino(inode.Ino); ino.IsDir() {
		return r.DirHolder(ino, span)
	}
	return r.table.NewestOfAny(r, inode.Parents, span)
}

// objectHolder follows the file through the span, during which it may have been
// renamed: a snapshot holds the object if it holds the inode. Only old states of
// the inode matter, since it is rewritten before any of its objects.
func (r Reader) objectHolder(ino realm.Ino, span realm.Span) realm.Position {
	if !r.table.Any(span) {
		return 0
	}
	for v, part := range r.older(inodeKind, idOf(ino), span) {
		if !r.table.Any(part) {
			continue
		}
		r.count(len(v))
		if holder := r.inodeHolder(decode[pb.Inode](v), part); holder != 0 {
			return holder
		}
	}
	return 0
}

// holder returns the newest live snapshot in a span that holds an old version.
func (r Reader) holder(k kind, id kv.Key, v value, span realm.Span) realm.Position {
	ino := realm.Ino(id.UintAt(0))
	switch k {
	case inodeKind:
		return r.inodeHolder(decode[pb.Inode](v), span)
	case objectKind:
		return r.objectHolder(ino, span)
	case linkKind:
		// The link that is being judged may be the only way to its parent.
		return r.DirHolder(realm.Ino(decode[pb.TreeLink](v).Parent), span)
	default:
		return r.DirHolder(ino, span)
	}
}

// eldest returns a snapshot that holds an old version which some snapshot holds: the
// oldest, but for those from which a directory has since been moved away.
func (r Reader) eldest(k kind, id kv.Key, v value, span realm.Span) realm.Position {
	ino := realm.Ino(id.UintAt(0))
	switch k {
	case inodeKind:
		return r.inodeEldest(decode[pb.Inode](v), span)
	case objectKind:
		for key, state := range kv.Range(r.state, r.oldKey(inodeKind, idOf(ino), span.Born+1), r.oldKey(inodeKind, idOf(ino), realm.Forever)) {
			r.count(seekWeight + len(state))
			part := span.Within(realm.Span{Born: value(state).born(), Died: realm.Position(key.LastUint())})
			if eldest := r.inodeEldest(decode[pb.Inode](state), part); eldest != 0 {
				return eldest
			}
		}
		panic("no snapshot holds the file of an object that one holds")
	default:
		return r.dirEldest(ino, span)
	}
}

func (r Reader) inodeEldest(inode *pb.Inode, span realm.Span) (eldest realm.Position) {
	if ino := realm.Ino(inode.Ino); ino.IsDir() {
		return r.dirEldest(ino, span)
	}
	if len(inode.Parents) > fewLinks && r.Level > level.Disk5 {
		return r.inodeHolder(inode, span) // Any holder is correct, and this one takes one search.
	}
	for _, parent := range inode.Parents {
		eldest = realm.Older(eldest, r.dirEldest(realm.Ino(parent), span))
	}
	return eldest
}

func (r Reader) dirEldest(dir realm.Ino, span realm.Span) realm.Position {
	if span.Died = r.DirHolder(dir, span); span.Died == 0 {
		return 0
	}
	return r.table.Eldest(r, dir, span)
}

// ContextOf returns the context for writes to a live file (R5).
func (r Reader) ContextOf(file *pb.Inode) *pb.Context {
	span := realm.Span{Born: r.live(inodeKind, idOf(realm.Ino(file.Ino))).born(), Died: realm.Forever}
	if holder := r.inodeHolder(file, span); holder != 0 {
		return r.Context(holder)
	}
	return file.Context
}
