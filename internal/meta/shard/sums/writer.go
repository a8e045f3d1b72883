package sums

import (
	"bytes"
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// fewDirs is how many directories an ordinary command changes at most.
const fewDirs = 64

// Writer changes the sums for one command. Finish must follow.
type Writer struct {
	climber
	table *Table
	state *kv.State
}

// Write returns a writer to a state that agrees with the table.
func (t *Table) Write(state *kv.State, records Records) *Writer {
	add := func(dir realm.Ino, change Sum) { t.unsaved[dir] = t.unsaved[dir].Plus(change) }
	return &Writer{climber{records: records, add: add}, t, state}
}

// Finish stores the sums that have changed, and passes each to `stored`, in no particular order.
func (w *Writer) Finish(stored func(dir realm.Ino, sum Sum)) {
	t := w.table
	for dir, change := range t.unsaved {
		if change != (Sum{}) {
			sum := t.Below(w.state, dir).Plus(change)
			t.put(w.state, dir, sum)
			stored(dir, sum)
		}
	}
	if len(t.unsaved) > fewDirs {
		t.unsaved = map[realm.Ino]Sum{} // A map that has grown stays slow to go through.
	}
	clear(t.unsaved)
}

// Changed takes two states of an inode. The first is nil if it is new.
func (w *Writer) Changed(was, now *pb.Inode) {
	switch {
	case realm.Ino(now.Ino) >= w.table.progress.uncounted:
	case slices.Equal(was.GetParents(), now.Parents):
		w.post(now, Of(now).Minus(Of(was)))
	default:
		w.post(now, Of(now))
		w.post(was, Sum{}.Minus(Of(was)))
	}
}

// post changes each directory above an inode once.
func (w *Writer) post(inode *pb.Inode, change Sum) {
	switch parents := inode.GetParents(); {
	case change == (Sum{}) || len(parents) == 0:
	case slices.Min(parents) == slices.Max(parents):
		w.addUpwards(realm.Ino(parents[0]), 0, change)
	default:
		w.postToGroup(dirsOf(inode), change)
	}
}

func (w *Writer) postToGroup(dirs []realm.Ino, change Sum) {
	var g *group
	key, links := w.table.groupKey(dirs), int64(0)
	if kv.Read(w.state, key, func(value []byte) { g = decodeGroup(value) }) {
		w.rejoin(g)
	} else {
		g, links = w.newGroup(dirs), 1
	}
	if g.sum = g.sum.Plus(change); g.sum == (Sum{}) {
		kv.Delete(w.state, key)
		links = -1
	} else {
		kv.Set(w.state, key, g.encode())
	}
	w.addAbove(g, change, links)
}

// Moving is told before a directory gets another parent, which is 0 if it leaves the tree.
// It reports whether inodes of this shard may get other ancestors by that.
func (w *Writer) Moving(dir, to realm.Ino) (laden bool) {
	t := w.table
	from, sum := w.records.Parent(dir, realm.Live), t.Below(w.state, dir).Plus(t.unsaved[dir])
	if from == to || sum == (Sum{}) {
		return from != to && t.progress.uncounted != allCounted
	}
	w.addUpwards(from, 0, Sum{}.Minus(sum))
	w.addUpwards(to, 0, sum)
	if sum.links != 0 {
		// A pass that is under way goes on, or frequent moves could keep it from ever reaching the last groups.
		if t.progress.passes = 1; len(t.progress.nextGroup) > 0 {
			t.progress.passes = 2
		}
		t.saveProgress(w.state)
	}
	return true
}

// Count does some of the work that keeps the table from being exact. Each record that it reads,
// each link and each step up the tree take one from the budget.
func (w *Writer) Count(budget int) {
	if w.table.Exact() {
		return
	}
	if p := &w.table.progress; p.uncounted != allCounted {
		p.uncounted = w.countInodes(p.uncounted, w.climbs+budget)
	} else if p.nextGroup = w.checkGroups(p.nextGroup, w.climbs+budget); p.nextGroup == nil {
		p.passes--
	}
	w.table.saveProgress(w.state)
}

func (w *Writer) countInodes(first realm.Ino, limit int) (next realm.Ino) {
	batch := siblings{post: w.post}
	defer batch.flush()
	for inode := range w.records.InodesFrom(first, allCounted) {
		if w.climbs >= limit {
			return realm.Ino(inode.Ino)
		}
		limit -= 1 + len(inode.Parents)
		batch.add(inode)
	}
	return allCounted
}

func (w *Writer) checkGroups(first []byte, limit int) (next []byte) {
	keys := w.table.groupKeys
	for key, value := range kv.Range(w.state, keys.Bytes(first), keys.End()) {
		if w.climbs >= limit {
			return bytes.Clone(key[len(keys):])
		}
		limit--
		if g := decodeGroup(value); w.rejoin(g) {
			kv.Set(w.state, key, g.encode())
		}
	}
	return nil
}

// siblings posts consecutive inodes with the same parents as one. Files that were made together mostly are together.
type siblings struct {
	post func(*pb.Inode, Sum)
	last *pb.Inode
	sum  Sum
}

func (s *siblings) add(inode *pb.Inode) {
	if !slices.Equal(inode.Parents, s.last.GetParents()) {
		s.flush()
	}
	s.last, s.sum = inode, s.sum.Plus(Of(inode))
}

func (s *siblings) flush() {
	if s.last != nil {
		s.post(s.last, s.sum)
	}
	s.last, s.sum = nil, Sum{}
}
