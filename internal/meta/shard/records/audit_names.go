package records

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A name is recorded three times: as an entry, among its inode's parents, and for a
// directory also in the tree. Each shard has the whole tree and all snapshots as of its
// own position, so it can compare its share of the names with them exactly.

// Restoring reports whether a rollback or a clone may be halfway through changing an
// inode's names, or the names in it. Those are left out of an audit.
type Restoring func(r Reader, ino realm.Ino) bool

// Sighting is an entry as the live tree or one snapshot has it.
type Sighting = pb.CrossingsReply_Crossing

// sightings yields where one stored version of an entry can be seen: in the live tree,
// if it is current, and in the newest snapshot that holds it, if there is one.
func (r Reader) sightings(key kv.Key, v value) iter.Seq[*Sighting] {
	return func(yield func(*Sighting) bool) {
		id, died := key[len(r.prefix)+1:], realm.Forever
		if kind(key[len(r.prefix)]) != entryKind {
			_, id, died = r.splitOld(key)
		}
		dir, entry := id.UintAt(0), decode[pb.Entry](v)
		entry.Name = bytes.Clone(id[8:])
		if died == realm.Forever && !yield(&Sighting{Dir: dir, Entry: entry}) {
			return
		}
		if holder := r.DirHolder(realm.Ino(dir), realm.Span{Born: v.born(), Died: died}); holder != 0 && !r.isRemains(holder) {
			yield(&Sighting{Dir: dir, Entry: entry, Snapshot: uint64(holder)})
		}
	}
}

// isRemains reports whether a recovery has found a part of a snapshot lost, so that its names need not agree.
func (r Reader) isRemains(at realm.Position) bool { return r.snapshots[at].GetRemainsSince() != 0 }

// storedEntries yields the keys and values of old entries and then of live ones, from
// the given key on. That key lacks the prefix.
func (r Reader) storedEntries(from kv.Key) iter.Seq2[kv.Key, value] {
	return func(yield func(kv.Key, value) bool) {
		for _, keys := range []kv.Key{r.oldKeys(entryKind, nil), r.liveKey(entryKind, nil)} {
			start := r.prefix.Bytes(from)
			if bytes.Compare(start, keys.End()) >= 0 {
				continue
			} else if bytes.Compare(start, keys) < 0 {
				start = keys
			}
			for key, v := range kv.Range(r.state, start, keys.End()) {
				if !yield(key, v) {
					return
				}
			}
		}
	}
}

// Crossings returns a page of the sightings of entries whose inodes live on other
// shards, and where to resume, or nil.
func (r Reader) Crossings(resume kv.Key, restoring Restoring) (crossings []*Sighting, _ kv.Key) {
	seen := 0
	for key, v := range r.storedEntries(resume) {
		if seen++; seen > pageEntries {
			return crossings, bytes.Clone(key[len(r.prefix):])
		}
		if ino := realm.Ino(decode[pb.Entry](v).Ino); ino.Shard() == r.shard || ino == 0 {
			continue
		}
		for sighting := range r.sightings(key, v) {
			if sighting.Snapshot != 0 || !restoring(r, realm.Ino(sighting.Dir)) {
				crossings = append(crossings, sighting)
			}
		}
	}
	return crossings, nil
}

func (a audit) settled(inos ...realm.Ino) bool {
	return !slices.ContainsFunc(inos, func(ino realm.Ino) bool { return a.restoring(a.Reader, ino) })
}

func (a audit) checkEntries() {
	for key, v := range a.storedEntries(nil) {
		if kind(key[len(a.prefix)]) == entryKind {
			a.AuditReply.Records++
		}
		for sighting := range a.sightings(key, v) {
			dir, at := realm.Ino(sighting.Dir), realm.Position(sighting.Snapshot)
			fault := a.entryFault(dir, sighting.Entry, at)
			switch {
			case fault == "":
			case at != realm.Live:
				a.problem("in snapshot %d, entry %q of directory %d %s", at, sighting.Entry.Name, dir, fault)
			case a.settled(dir):
				a.problem("entry %q of directory %d %s", sighting.Entry.Name, dir, fault)
			}
		}
	}
}

// entryFault says what is wrong with an entry, or nothing.
func (a audit) entryFault(dir realm.Ino, entry *pb.Entry, at realm.Position) string {
	ino := realm.Ino(entry.Ino)
	switch {
	case ino.Shard() == 0 || ino.IsDir() != (entry.Type == syscall.S_IFDIR):
		return "names no inode of its type"
	case dir != realm.Root && a.Parent(dir, realm.Live) == 0 && at == realm.Live:
		return "is in a directory that the tree lacks"
	case ino.Shard() == a.shard && !slices.Contains(a.Inode(ino, at).GetParents(), uint64(dir)):
		return "names an inode that is gone or does not know of it"
	case ino.IsDir() && (a.Parent(ino, at) != dir || at == realm.Live && !bytes.Equal(a.NameOf(ino), entry.Name)):
		return "names a directory that the tree has elsewhere, or not at all"
	}
	return ""
}

// checkTree looks for the entry and the inode of each directory in the tree.
func (a audit) checkTree() {
	rooted := subtree{a.Reader, realm.Live, map[realm.Ino]bool{realm.Root: true}}
	for key, v := range kv.Under(a.state, a.liveKey(linkKind, nil)) {
		dir, link := realm.Ino(key.LastUint()), decode[pb.TreeLink](v)
		var fault string
		switch parent := realm.Ino(link.Parent); {
		case parent.Shard() == a.shard && a.Entry(parent, link.Name, realm.Live).GetIno() != uint64(dir):
			fault = "has no such entry"
		case dir.Shard() != a.shard:
		case !slices.Equal(a.Inode(dir, realm.Live).GetParents(), []uint64{link.Parent}):
			fault = "has no inode that knows of it"
		case !rooted.has(dir):
			fault = "is not below the root"
		}
		if fault != "" && a.settled(dir, realm.Ino(link.Parent)) {
			a.problem("directory %d, which the tree has as %q in directory %d, %s", dir, link.Name, link.Parent, fault)
		}
	}
}

// checkInodes looks for the way to each inode that has a link.
func (a audit) checkInodes() {
	for inode := range a.Inodes() {
		if len(inode.Parents) == 0 {
			continue
		}
		ino, parent := realm.Ino(inode.Ino), realm.Ino(inode.Parents[len(inode.Parents)-1])
		lost := len(inode.Name) > 0 && parent.Shard() == a.shard && a.Entry(parent, inode.Name, realm.Live).GetIno() != inode.Ino
		if (lost || ino.IsDir() && a.Parent(ino, realm.Live) != parent) && a.settled(ino, parent) {
			a.problem("inode %d should be %q in directory %d, but is not there", ino, inode.Name, parent)
		}
	}
}

// checkSnapshots makes sure that each snapshot can be reached through its directory. A pin may outlive that.
func (a audit) checkSnapshots() {
	for _, sequence := range slices.Sorted(maps.Keys(a.snapshots)) {
		snapshot := a.snapshots[sequence]
		dir := realm.Ino(snapshot.Dir)
		if dir.Shard() == a.shard && (a.Inode(dir, realm.Live).GetLinks() == 0 && snapshot.Hidden == nil || a.Inode(dir, sequence) == nil && !a.isRemains(sequence)) {
			a.problem("snapshot %d, called %q, is of directory %d, which is gone", sequence, snapshot.Name, dir)
		}
	}
}
