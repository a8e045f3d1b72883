package records

import (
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
	dirs := inode.Parents
	if realm.Ino(inode.Ino).IsDir() {
		dirs = []uint64{inode.Ino}
	} else if len(dirs) > 1 && w.unmarked == nil {
		w.unmarked = map[realm.Ino]bool{}
	}
	for _, start := range dirs {
		for dir := realm.Ino(start); dir != 0 && !w.unmarked[dir]; dir = w.Parent(dir, realm.Live) {
			if w.unmark(dir); w.unmarked != nil {
				w.unmarked[dir] = true
			}
		}
	}
}
