package records

import (
	"bytes"
	"cmp"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// locateBytes is about how large a reply to Locate gets before it is cut short.
	locateBytes = 1 << 20
	// useBytes is about what a use takes besides its names, so no page has more than pageUses.
	useBytes = 64
	pageUses = locateBytes / useBytes
)

// VersionState reports what Names does, and whether an operator has given those copies up for lost.
func (r Reader) VersionState(version *pb.Version) (named, lost bool) {
	count := kv.GetUint(r.state, r.versionKey(version))
	return needsCopies(count), count&givenUp != 0
}

// IsGivenUp reports whether an operator has given up what readers of a version need: its copies, or its piece.
func (r Reader) IsGivenUp(version *pb.Version) bool {
	return kv.GetUint(r.state, r.versionKey(r.Stored(version)))&givenUp != 0
}

// SetGivenUp marks a version or unmarks it, and reports whether that changed anything.
func (w *Writer) SetGivenUp(version *pb.Version, lost bool) bool {
	key := w.versionKey(version)
	count := kv.GetUint(w.state, key)
	if !needsCopies(count) || (count&givenUp != 0) == lost {
		return false
	}
	kv.PutUint(w.batch, key, count^givenUp)
	w.countGivenUp(lost)
	return true
}

// HasLosses reports whether any version that a record names has been given up.
func (r Reader) HasLosses() bool { return r.Losses() > 0 }

// Losses returns how many versions have been given up.
func (r Reader) Losses() uint64 { return kv.GetUint(r.state, r.prefix.Byte(givenUpKey)) }

// countGivenUp follows each mark that is made or goes.
func (w *Writer) countGivenUp(marked bool) {
	key := w.prefix.Byte(givenUpKey)
	switch count := kv.GetUint(w.state, key); {
	case w.Level < level.One:
	case marked:
		kv.PutUint(w.batch, key, count+1)
	case count > 1:
		kv.PutUint(w.batch, key, count-1)
	default:
		kv.Delete(w.batch, key)
	}
}

// Locate answers a pb.LocateRequest from the keys alone, so the state may be a frozen one.
func Locate(state pebble.Reader, prefix kv.Key, shard realm.Shard, request *pb.LocateRequest) *pb.LocateReply {
	r := Load(state, prefix, shard).Read(state)
	sought := map[string]bool{} // The value says whether it has been given up.
	seek := func(stored *pb.Version, lost bool) {
		version := stored
		if placement.IsColumn(stored.GetGroup()) {
			version = r.VersionOf(stored)
		}
		// No file is read from parity, from a dead piece, or from copies that only a backup needs.
		if version != nil && bytes.Equal(r.versionKey(r.Stored(version)), r.versionKey(stored)) {
			sought[string(r.versionKey(version))] = lost
		}
	}
	for _, version := range request.Versions {
		seek(version, false)
	}
	for key, count := range kv.Under(state, prefix.Byte(versionKeys)) {
		if kv.Key(count).UintAt(0)&givenUp != 0 {
			seek(r.versionAt(key), true)
		}
	}
	reply, size := &pb.LocateReply{}, 0
	// Live records come first: one that becomes old between two pages may be named twice, but is never missed.
	parts := []kv.Key{r.liveKey(objectKind, nil), r.oldKeys(objectKind, nil)}
	if bytes.HasPrefix(request.After, parts[1]) {
		parts = parts[1:]
	}
	for _, keys := range parts {
		resumed := bytes.HasPrefix(request.After, keys)
		for key, v := range kv.Under(state, keys) {
			if resumed && bytes.Compare(key, request.After[:min(len(key), len(request.After))]) < 0 {
				continue
			}
			object := decode[pb.Object](v)
			lost, found := sought[string(r.versionKey(object.Version))]
			if !found {
				continue
			}
			life := realm.Span{Born: value(v).born(), Died: realm.Forever}
			if kind(key[len(prefix)]) != objectKind {
				_, _, life.Died = r.splitOld(key)
			}
			// A page may end within an object, whose snapshots and links have no limit.
			after := &pb.LocateReply_Use{}
			if rest, within := bytes.CutPrefix(request.After, key); within && len(rest) == 16 {
				after.Snapshot, after.Dir = kv.Key(rest).UintAt(0), kv.Key(rest).UintAt(8)
			}
			for _, use := range r.usesOf(realm.Ino(key.UintAt(len(keys))), object, life, after) {
				use.DirPath = r.pathOfUse(use)
				use.Offset, use.Length, use.GivenUp = object.Index*realm.ObjectSize, object.Length, lost
				reply.Uses, size = append(reply.Uses, use), size+len(use.DirPath)+len(use.SnapshotName)+useBytes
				if size >= locateBytes {
					reply.Resume = key.Uint(use.Snapshot).Uint(use.Dir)
					return reply
				}
			}
		}
	}
	return reply
}

func byPlace(a, b *pb.LocateReply_Use) int {
	return cmp.Or(cmp.Compare(a.Snapshot, b.Snapshot), cmp.Compare(a.Dir, b.Dir))
}

// usesOf returns the next places at which a file shows during the life of one of its objects: all of
// them, or enough to fill a page. They come in the order of snapshot and directory, and have no paths yet.
func (r Reader) usesOf(ino realm.Ino, object *pb.Object, life realm.Span, after *pb.LocateReply_Use) (uses []*pb.LocateReply_Use) {
	wanted := life.Within(realm.Span{Born: realm.Position(max(after.Snapshot, 1) - 1), Died: realm.Forever})
	add := func(snapshot *pb.Snapshot, dir realm.Ino) {
		use := &pb.LocateReply_Use{Snapshot: snapshot.GetSequence(), SnapshotName: snapshot.GetName(), Dir: uint64(dir), Ino: uint64(ino)}
		if byPlace(use, after) <= 0 {
			return
		}
		if uses = append(uses, use); len(uses) == 2*pageUses {
			slices.SortFunc(uses, byPlace)
			uses = uses[:pageUses]
			wanted.Died = min(wanted.Died, realm.Position(uses[pageUses-1].Snapshot))
		}
	}
	inSnapshots := func(state value, span realm.Span) {
		for _, dir := range dirsShowing(state, object) {
			for _, sequence := range r.table.Holders(r, dir, span.Within(wanted)) {
				add(r.snapshots[sequence], dir)
			}
		}
	}
	for state, span := range r.older(inodeKind, idOf(ino), life) {
		inSnapshots(state, span)
	}
	if state := r.live(inodeKind, idOf(ino)); state != nil {
		inSnapshots(state, realm.Span{Born: state.born(), Died: realm.Forever})
		for _, dir := range dirsShowing(state, object) {
			if life.Died == realm.Forever {
				add(nil, dir)
			}
		}
	}
	slices.SortFunc(uses, byPlace)
	return uses
}

func (r Reader) pathOfUse(use *pb.LocateReply_Use) []byte {
	if use.Snapshot == 0 {
		return r.Path(realm.Ino(use.Dir))
	}
	return r.pathIn(r.Snapshot(realm.Position(use.Snapshot)), realm.Ino(use.Dir))
}

// dirsShowing returns each directory that links to a state of a file, once, unless that state hides the object.
func dirsShowing(state value, object *pb.Object) (dirs []realm.Ino) {
	file := decode[pb.Inode](state)
	if Hidden(file, object) {
		return nil
	}
	for _, dir := range slices.Compact(slices.Sorted(slices.Values(file.Parents))) {
		dirs = append(dirs, realm.Ino(dir))
	}
	return dirs
}

// pathIn returns the path to a directory as a snapshot that holds it has it.
func (r Reader) pathIn(snapshot *pb.Snapshot, dir realm.Ino) []byte {
	var below string
	for dir != realm.Ino(snapshot.Dir) && dir != 0 {
		link := decode[pb.TreeLink](r.at(linkKind, idOf(dir), realm.Position(snapshot.Sequence)))
		below, dir = path.Join(string(link.GetName()), below), realm.Ino(link.GetParent())
	}
	return []byte(path.Join(string(r.Path(realm.Ino(snapshot.Dir))), realm.SnapDir, string(snapshot.Name), below))
}
