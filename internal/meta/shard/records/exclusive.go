package records

import (
	"bytes"
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A tally adds up the data that deleting one of some snapshots, or all of them, would release. It
// asks of each record what Trim would, and looks ahead of the work that is under
// way: at records under deleted snapshots, and at the objects of removed files.
type tally struct {
	Reader
	*pb.ExclusiveReply
	wanted   []uint64
	together bool
	below    realm.Ino
	figures  []uint64
	budget   int
}

// inOrphans starts the places to resume that come after all filed records:
//
//	| snapshot | the rest of a filed key |
//	| inOrphans | the rest of an orphan's key | object index |
const inOrphans = 0xff

// Exclusive answers a request, from so many records at most. The keys under orphans
// end in the numbers of files that have no name.
func (r Reader) Exclusive(request *pb.ExclusiveRequest, orphans kv.Key, budget int) *pb.ExclusiveReply {
	t := &tally{r, &pb.ExclusiveReply{}, request.Snapshots, request.Together, realm.Ino(request.Below), wire.FiguresOf(request), budget}
	t.Bytes = make([]uint64, len(t.figures))
	if t.below != 0 {
		t.wanted = t.filedAround(t.below)
	}
	resume := kv.Key(request.Resume)
	if len(resume) > 8 && resume[0] == inOrphans {
		t.Resume = t.addOrphans(orphans, resume[1:len(resume)-8], resume.LastUint())
	} else if t.Resume = t.addFiled(resume); t.Resume == nil {
		t.Resume = t.addOrphans(orphans, nil, 0)
	}
	return t.ExclusiveReply
}

// filedAround returns the snapshots under which old versions of a directory's tree may be filed.
func (t *tally) filedAround(dir realm.Ino) (sequences []uint64) {
	below := t.Below(dir)
	for sequence := range t.filed {
		if s := t.snapshots[sequence]; s != nil && below([]uint64{s.Dir}) {
			sequences = append(sequences, s.Sequence)
		}
	}
	for s := range t.Holders(dir, 0, false) {
		sequences = append(sequences, s.Sequence)
	}
	return sequences
}

func (t *tally) addFiled(resume kv.Key) kv.Key {
	files := slices.Clone(t.deleted)
	for _, sequence := range t.wanted {
		files = append(files, realm.Position(sequence))
	}
	slices.Sort(files)
	start := t.prefix.Byte(filedKeys).Bytes(resume)
	for _, file := range slices.Compact(files) {
		objects := t.filedKeys(file).Byte(byte(objectKind) - oldShift)
		if t.filed[file] == 0 || bytes.Compare(start, objects.End()) >= 0 {
			continue
		}
		if bytes.Compare(start, objects) < 0 {
			start = objects
		}
		for key := range kv.Range(t.state, start, objects.End()) {
			if t.budget--; t.budget < 0 {
				return bytes.Clone(key[len(t.prefix)+1:])
			}
			ino, died := realm.Ino(key.UintAt(len(objects))), realm.Position(key.LastUint())
			kv.Read(t.state, t.prefix.Bytes(key[len(objects)-1:]), func(v []byte) { t.add(ino, v, died, file) })
		}
	}
	return nil
}

func (t *tally) addOrphans(orphans, from kv.Key, first uint64) kv.Key {
	for key := range kv.Range(t.state, orphans.Bytes(from), orphans.End()) {
		ino, rest := realm.Ino(key.LastUint()), key[len(orphans):]
		if !bytes.Equal(rest, from) {
			first = 0
		}
		for id, v := range t.scan(objectKind, idOf(ino).Uint(first), idOf(ino+1), realm.Live) {
			if t.budget--; t.budget < 0 {
				return kv.Key{inOrphans}.Bytes(rest).Uint(id.LastUint())
			}
			t.add(ino, v, realm.Forever, 0)
		}
	}
	return nil
}

// add weighs an object record that was current until a position, and is filed under a snapshot or under 0.
func (t *tally) add(ino realm.Ino, v value, died, filed realm.Position) {
	var figure uint64 // It stays 0 for a record that only waits to be dropped.
	if newest := t.objectHolder(ino, realm.Span{Born: v.born(), Died: died}); newest != 0 {
		if t.snapshots[filed] == nil {
			filed = newest
		}
		if figure = t.figureFor(ino, v.born(), newest, filed); figure == 0 {
			return
		}
	}
	object := decode[pb.Object](v)
	if records := kv.GetUint(t.state, t.versionKey(object.Version)) & recordNames; records > 1 {
		t.Shares = append(t.Shares, &pb.ExclusiveReply_Share{Snapshot: figure, Version: object.Version, Length: object.Length, Records: records})
	} else if figure != 0 {
		t.Bytes[slices.Index(t.figures, figure)] += uint64(object.Length)
	}
}

// figureFor returns the figure that a record counts for, or 0. It takes two of the record's holders.
func (t *tally) figureFor(ino realm.Ino, born, newest, filed realm.Position) uint64 {
	if t.below != 0 {
		if t.wasBelow(ino, filed) {
			return wire.AllTogether
		}
		return 0
	}
	for holder := newest; slices.Contains(t.wanted, uint64(holder)); t.budget-- {
		holder = t.objectHolder(ino, realm.Span{Born: born, Died: holder - 1})
		switch {
		case holder == 0 && t.together:
			return wire.AllTogether
		case holder == 0:
			return uint64(newest)
		case !t.together:
			return 0
		}
	}
	return 0
}

// wasBelow reports whether a snapshot that holds a file has it below the tally's directory.
func (t *tally) wasBelow(ino realm.Ino, at realm.Position) bool {
	if t.Under(realm.Ino(t.snapshots[at].Dir), t.below) {
		return true
	}
	if t.Holder(t.below, at) == nil {
		return false
	}
	for dir := range t.Above(at, t.Inode(ino, at).GetParents()...) {
		if dir == t.below {
			return true
		}
	}
	return false
}
