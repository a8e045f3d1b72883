package records

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// What one page of changes may cost.
const (
	pageInodes  = 4096
	pageBytes   = 2 << 20
	pageEntries = 256
)

// addedKey is in the index of entries by age, for as long as that version exists.
func (r *Records) addedKey(id kv.Key, born realm.Position) kv.Key {
	return r.prefix.Byte(addedKeys).Bytes(id[:8]).Uint(uint64(born)).Bytes(id[8:])
}

// splitAdded undoes addedKey.
func (r *Records) splitAdded(key kv.Key) (id kv.Key, born realm.Position) {
	key = key[len(r.prefix)+1:]
	return key[:8].Bytes(key[16:]), realm.Position(key.UintAt(8))
}

func (r *Records) linkedKey(holder realm.Position) kv.Key {
	return r.prefix.Byte(linkedKeys).Uint(uint64(holder))
}

// noteLinks marks a snapshot whose files may belong to quite another tree as well.
func (w *Writer) noteLinks(inode *pb.Inode, holder realm.Position) {
	if len(inode.Parents) > 1 {
		kv.Set(w.batch, w.linkedKey(holder), nil)
	}
}

func (r *Records) reachKey(holder realm.Position) kv.Key {
	return r.prefix.Byte(reachKeys).Uint(uint64(holder))
}

// noteReach marks a snapshot under which the inodes of newer ones are filed.
func (w *Writer) noteReach(holder, newest realm.Position) {
	if newest > holder && newest > w.reach(holder) {
		kv.PutUint(w.batch, w.reachKey(holder), uint64(newest))
	}
}

func (r Reader) reach(holder realm.Position) realm.Position {
	return realm.Position(kv.GetUint(r.state, r.reachKey(holder)))
}

func (r Reader) hasLinked(holder realm.Position) bool {
	return kv.Read(r.state, r.linkedKey(holder), func([]byte) {})
}

// checkAdded looks for leaks. A key that is missing shows only in a diff.
func (a audit) checkAdded() {
	for key := range kv.Under(a.state, a.prefix.Byte(addedKeys)) {
		if id, born := a.splitAdded(key); a.at(entryKind, id, born+1) == nil {
			a.problem("entry %x is in the index by age, but has no such version", key)
		}
	}
}

// subtree is a directory and all that was below it in a snapshot.
type subtree struct {
	Reader
	at    realm.Position
	known map[realm.Ino]bool
}

func (t subtree) has(dir realm.Ino) bool {
	var climbed []realm.Ino
	within := false
	for ; dir != 0; dir = realm.Ino(decode[pb.TreeLink](t.Reader.at(linkKind, idOf(dir), t.at)).GetParent()) {
		var known bool
		within, known = t.known[dir]
		if known {
			break
		}
		t.known[dir], climbed = false, append(climbed, dir) // A damaged tree may have a loop.
	}
	for _, dir := range climbed {
		t.known[dir] = within
	}
	return within
}

func (t subtree) holds(inode *pb.Inode) bool {
	if ino := realm.Ino(inode.GetIno()); ino.IsDir() {
		return t.has(ino)
	}
	return slices.ContainsFunc(inode.GetParents(), func(dir uint64) bool { return t.has(realm.Ino(dir)) })
}

// heirs returns the snapshots, from the subtree's own until before another, under
// which its old records can be filed. Those of other realms are left out, unless
// a directory has moved there or a hard link leads there.
func (t subtree) heirs(top realm.Ino, until realm.Position) (heirs []realm.Position) {
	roots := []realm.Ino{top}
	for sequence := range t.filling(t.at, until) {
		holds := func(root realm.Ino) bool {
			return t.DirHolder(root, realm.Span{Born: sequence - 1, Died: sequence}) != 0
		}
		if s := t.snapshots[sequence]; s != nil && !t.has(realm.Ino(s.Dir)) &&
			!slices.ContainsFunc(roots, holds) && !t.hasLinked(sequence) {
			continue
		}
		heirs = append(heirs, sequence)
		moved := t.filedKeys(sequence).Byte(byte(linkKind) - oldShift)
		for key := range kv.Under(t.state, moved) {
			if dir := realm.Ino(key.UintAt(len(moved))); t.has(dir) {
				roots = append(roots, dir)
			}
		}
	}
	return heirs
}

// elders returns the older snapshots under which the subtree's old inodes can be
// filed. Trimming picks only one whose directory has been above the inode ever since.
func (t subtree) elders(top realm.Ino) (elders []realm.Position) {
	var above []realm.Ino
	for dir := t.Parent(top, t.at); dir != 0; dir = t.Parent(dir, t.at) {
		above = append(above, dir)
	}
	for key, reach := range kv.Range(t.state, t.reachKey(0), t.reachKey(t.at)) {
		sequence := realm.Position(key.LastUint())
		if s := t.snapshots[sequence]; realm.Position(kv.Key(reach).UintAt(0)) >= t.at &&
			(s == nil || slices.Contains(above, realm.Ino(s.Dir)) || t.has(realm.Ino(s.Dir)) || t.hasLinked(sequence)) {
			elders = append(elders, sequence)
		}
	}
	return elders
}

// ChangedInodes returns a page of the inodes that one snapshot saw at or below a
// directory, and that were rewritten before a later one, or before now. They come
// in order, after the given one, and the next page starts after `last` unless
// that is 0. Each page looks under all elders and heirs, so trimming in between hides nothing.
func (r Reader) ChangedInodes(top realm.Ino, from, to realm.Position, after realm.Ino) (pairs []*pb.ChangedInodes_Pair, last realm.Ino) {
	tree, until := subtree{r, from, map[realm.Ino]bool{top: true}}, cmp.Or(to, realm.Forever)
	var found []realm.Ino
	end := realm.Ino(math.MaxInt64)
	for _, heir := range append(tree.elders(top), tree.heirs(top, until)...) {
		inodes := r.filedKeys(heir).Byte(byte(inodeKind) - oldShift)
		for key := range kv.Range(r.state, inodes.Uint(uint64(after)+1), inodes.Uint(uint64(end)+1)) {
			if died := realm.Position(key.LastUint()); died < from || died >= until {
				continue
			}
			if found = append(found, realm.Ino(key.UintAt(len(inodes)))); len(found) == 2*pageInodes {
				slices.Sort(found)
				found = slices.Compact(found)
				if len(found) > pageInodes {
					found, end = found[:pageInodes], found[pageInodes-1]
					last = end
				}
			}
			if realm.Ino(key.UintAt(len(inodes))) >= end {
				break
			}
		}
	}
	slices.Sort(found)
	size := 0
	for _, ino := range slices.Compact(found) {
		if ino > end {
			break
		}
		if was := r.Inode(ino, from); tree.holds(was) {
			pair := &pb.ChangedInodes_Pair{Was: was, Now: r.Inode(ino, to)}
			if pairs, size = append(pairs, pair), size+proto.Size(pair); size > pageBytes {
				return pairs, ino
			}
		}
	}
	return pairs, last
}

// ChangedEntries returns a page of the names in a directory that lead elsewhere in
// a later snapshot, or now, and where to resume, or nil. First come those that the
// earlier snapshot had, which are among the old versions, and then the new ones.
func (r Reader) ChangedEntries(dir realm.Ino, from, to realm.Position, resume kv.Key) (pairs []*pb.ChangedEntries_Pair, _ kv.Key) {
	seen := 0
	if len(resume) == 0 || resume[0] != addedKeys {
		start := idOf(dir).Bytes(resume[min(1, len(resume)):])
		past := r.openPast(entryKind, r.oldKeys(entryKind, start), r.oldKeys(entryKind, idOf(dir)).End(), from)
		defer past.cursor.Close()
		for ; past.id != nil; past.next() {
			if seen++; seen > pageEntries {
				return pairs, kv.Key{byte(entryKind)}.Bytes(past.id[8:])
			}
			was := decode[pb.Entry](past.value)
			if was == nil {
				continue
			}
			was.Name = past.id[8:]
			if now := r.Entry(dir, was.Name, to); now.GetIno() != was.Ino {
				pairs = append(pairs, r.entryPair(was, now, to))
			}
		}
		resume = kv.Key{addedKeys}.Uint(uint64(from))
	}
	added := r.prefix.Byte(addedKeys).Uint(uint64(dir))
	for key := range kv.Range(r.state, added.Bytes(resume[1:]), added.Uint(uint64(cmp.Or(to, realm.Forever)))) {
		if seen++; seen > pageEntries {
			return pairs, kv.Key{addedKeys}.Bytes(key[len(added):])
		}
		id, born := r.splitAdded(key)
		if v := r.at(entryKind, id, to); v != nil && v.born() == born && r.at(entryKind, id, from) == nil {
			now := decode[pb.Entry](v)
			now.Name = bytes.Clone(id[8:])
			pairs = append(pairs, r.entryPair(nil, now, to))
		}
	}
	return pairs, nil
}

func (r Reader) entryPair(was, now *pb.Entry, to realm.Position) *pb.ChangedEntries_Pair {
	alone := now != nil && len(r.Inode(realm.Ino(now.Ino), to).GetParents()) == 1
	return &pb.ChangedEntries_Pair{Was: was, Now: now, Alone: alone}
}

// Freeze returns the state as it is now.
func (r Reader) Freeze() *kv.State { return r.state.(*kv.State).Freeze() }
