package records

import (
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Tasks share a hidden snapshot for as long as its tree has not changed. So its directory is marked when it
// is taken, and the first change below takes the mark away. Every change edits an inode: a file's, or that of the
// directory whose names change. The first edit after a snapshot has to keep the old inode for it, and
// only edits that keep one look for marks. A save in a tree that no new snapshot holds never comes here.

// Unchanged returns the hidden snapshot of a directory since which this shard has changed nothing at or below it, or 0.
func (r *Records) Unchanged(dir realm.Ino) realm.Position { return r.unchanged[dir] }

func (r *Records) unchangedKey(dir realm.Ino) kv.Key {
	return r.prefix.Byte(unchangedKeys).Uint(uint64(dir))
}

func (w *Writer) markUnchanged(snapshot *pb.Snapshot) {
	dir := realm.Ino(snapshot.Dir)
	w.unchanged[dir], w.unmarked = realm.Position(snapshot.Sequence), nil
	kv.PutUint(w.batch, w.unchangedKey(dir), snapshot.Sequence)
}

func (w *Writer) unmark(dir realm.Ino) {
	if w.unchanged[dir] != 0 {
		delete(w.unchanged, dir)
		kv.Delete(w.batch, w.unchangedKey(dir))
	}
}

// noteChange goes by the present tree. A directory cannot have left or entered a marked tree without a change to a parent in it.
func (w *Writer) noteChange(inode *pb.Inode) {
	if len(w.unchanged) == 0 {
		return
	}
	switch ino := realm.Ino(inode.Ino); {
	case ino.IsDir():
		w.unmarkAbove(ino)
	case len(inode.Parents) > fewLinks:
		w.unmarkAllAbove(inode.Parents)
	default:
		for _, parent := range inode.Parents {
			w.unmarkAbove(realm.Ino(parent))
		}
	}
}

// unmarkAbove spares the marks of snapshots that disregard a directory on its way.
func (w *Writer) unmarkAbove(dir realm.Ino) {
	way := make([]uint64, 0, 16)
	isOnTheWay := func(except uint64) bool { return slices.Contains(way, except) }
	for ; dir != 0; dir = w.Parent(dir, realm.Live) {
		if sequence := w.unchanged[dir]; sequence != 0 && !slices.ContainsFunc(w.snapshots[sequence].GetHidden().GetExcept(), isOnTheWay) {
			w.unmark(dir)
		}
		way = append(way, uint64(dir))
	}
}

// unmarkAllAbove is for a file with many links. It spares no mark, so that a command need climb from each directory only once.
func (w *Writer) unmarkAllAbove(dirs []uint64) {
	if w.unmarked == nil {
		w.unmarked = map[realm.Ino]bool{}
	}
	for _, start := range dirs {
		for dir := realm.Ino(start); dir != 0 && !w.unmarked[dir]; dir = w.Parent(dir, realm.Live) {
			w.unmark(dir)
			w.unmarked[dir] = true
		}
	}
}
