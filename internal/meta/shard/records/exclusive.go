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
	subtrees []realm.Ino // The caller's, if it is limited.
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
func (r Reader) Exclusive(request *pb.ExclusiveRequest, orphans kv.Key, budget int, subtrees ...realm.Ino) *pb.ExclusiveReply {
	t := &tally{r, &pb.ExclusiveReply{}, request.Snapshots, request.Together, realm.Ino(request.Below), subtrees, wire.FiguresOf(request), budget}
	t.Bytes = make([]uint64, len(t.figures))
	if t.below != 0 { // After a move, a record of its tree may be filed under any snapshot.
		for sequence := range t.filling(0, realm.Forever) {
			t.wanted = append(t.wanted, uint64(sequence))
		}
	}
	resume := kv.Key(request.Resume)
	if len(resume) > 8 && resume[0] == inOrphans {
		t.Resume = t.addOrphans(orphans, resume[1:len(resume)-8], resume.LastUint())
	} else if t.Resume = t.addFiled(resume); t.Resume == nil {
		t.Resume = t.addOrphans(orphans, nil, 0)
	}
	return t.ExclusiveReply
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
		if bytes.Compare(start, objects.End()) >= 0 || kv.GetUint(t.state, t.prefix.Byte(countKeys).Uint(uint64(file))) == 0 {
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
			kv.Read(t.state, t.prefix.Bytes(key[len(objects)-1:]), func(v []byte) { t.add(ino, v, died) })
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
			t.add(ino, v, realm.Forever)
		}
	}
	return nil
}

// add weighs an object record that was current until a position.
func (t *tally) add(ino realm.Ino, v value, died realm.Position) {
	var figure uint64 // It stays 0 for a record that only waits to be dropped.
	if newest := t.objectHolder(ino, realm.Span{Born: v.born(), Died: died}); newest != 0 {
		if figure = t.figureFor(ino, v.born(), newest); figure == 0 {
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

// figureFor returns the figure that a record counts for, or 0. It takes the record's newest holder.
func (t *tally) figureFor(ino realm.Ino, born, newest realm.Position) uint64 {
	if t.below != 0 {
		if t.wasBelow(ino, realm.Span{Born: born, Died: newest}) {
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

// wasBelow reports whether any snapshot in a span has a file below the tally's directory: one that
// holds that directory, or one of a directory that is below it now.
func (t *tally) wasBelow(ino realm.Ino, span realm.Span) (was bool) {
	for v, part := range t.older(inodeKind, idOf(ino), span) {
		for _, parent := range decode[pb.Inode](v).Parents {
			t.budget--
			var below []realm.Span
			t.table.Ancestors(t.Reader, realm.Ino(parent), part, func(dir realm.Ino, while realm.Span) {
				if was = was || t.table.Own(dir, while) != 0 && t.isBelow(dir); dir == t.below {
					below = append(below, while)
				}
			})
			if was || slices.ContainsFunc(below, t.isShown) {
				return true
			}
		}
	}
	return false
}

// isBelow takes a directory that has a snapshot or a pin. A pin can outlast it, and nothing then records where it was. It still counts for the root.
func (t *tally) isBelow(dir realm.Ino) bool {
	return t.below == realm.Root && len(t.subtrees) == 0 || t.Under(dir, t.below)
}

// isShown reports whether a snapshot in a span shows the tally's directory to the caller. One from outside its subtrees does only if it was inside then.
func (t *tally) isShown(span realm.Span) (shown bool) {
	if len(t.subtrees) == 0 {
		return t.DirHolder(t.below, span) != 0
	}
	t.table.Ancestors(t.Reader, t.below, span, func(dir realm.Ino, while realm.Span) {
		shown = shown || slices.Contains(t.subtrees, dir) && t.DirHolder(t.below, while) != 0 ||
			t.table.Own(dir, while) != 0 && t.AnyUnder([]uint64{uint64(dir)}, t.subtrees...)
	})
	return shown
}
