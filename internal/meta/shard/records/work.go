package records

import (
	"slices"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// What a change costs depends on the search for the snapshot that holds the old version, and
// so on the tree's history. Nobody can tell that without searching. So a Writer counts its
// work as it goes, in the units of wire.MaxStepWeight, and commands end when they have done enough.
//
// All replicas must end a command at the same point. So the count follows the records alone:
// a record counts the same whether or not it is in a cache that outlasts the command.

const (
	// seekWeight is for looking for a record's old versions on the disk.
	seekWeight = 512
	// maxObjectSearches is how much one command spends on finding the holders of objects that it replaces.
	maxObjectSearches = 8 << 20
)

// Work returns the weight of the inodes that the command has edited so far, and of its searches.
// The levels before level.One had no budgets.
func (w *Writer) Work() int {
	if w.Level < level.One {
		return 0
	}
	return *w.work
}

func (r Reader) count(weight int) {
	if r.work != nil {
		*r.work += weight
	}
}

// moment is a file at a position.
type moment struct {
	ino realm.Ino
	at  realm.Position
}

// searches is what one command has found out. It lasts until a snapshot is deleted.
type searches struct {
	inodes  map[moment]realm.Position // Holders of live inodes, from Foresee.
	objects map[moment]realm.Position // The newest snapshot that had held the file by then.
	chains  map[moment]chain          // Of directories. A move clears it.
}

// chain is what lies on the way from a directory up to the root.
type chain struct {
	placed realm.Position // Since when all of it has been where it is.
	newest realm.Position // The newest snapshot of any of it, or 0.
}

// Foresee does the search that editing a live inode will need, and changes nothing.
func (w *Writer) Foresee(ino realm.Ino) {
	v := w.live(inodeKind, idOf(ino))
	if v == nil || !w.table.Any(w.until(v)) {
		return
	}
	if w.found.inodes == nil {
		w.found.inodes = map[moment]realm.Position{}
	}
	w.found.inodes[moment{ino, w.Now}] = w.liveHolder(decode[pb.Inode](v), v)
}

// liveHolder returns the newest snapshot that holds the present state of an inode, or 0.
func (w *Writer) liveHolder(inode *pb.Inode, v value) realm.Position {
	holder, known := w.found.inodes[moment{realm.Ino(inode.Ino), w.Now}]
	if known && v.born() < w.Now { // Or it has been stored since.
		return holder
	}
	life := w.until(v)
	if len(inode.Parents) <= 1 || !w.table.Any(life) {
		return w.inodeHolder(inode, life)
	}
	// The files of a step can have links below any number of directories, and must not each visit them all.
	var all chain
	for _, parent := range inode.Parents {
		all = all.join(w.chainOf(realm.Ino(parent)))
	}
	switch {
	case all.placed > life.Born:
		return w.inodeHolder(inode, life)
	case all.newest <= life.Born:
		return 0
	}
	return all.newest
}

func (c chain) join(other chain) chain {
	return chain{max(c.placed, other.placed), max(c.newest, other.newest)}
}

// chainOf climbs from each directory only once.
func (w *Writer) chainOf(dir realm.Ino) chain {
	if w.found.chains == nil {
		w.found.chains = map[moment]chain{}
	}
	var climbed []realm.Ino
	above, known := w.found.chains[moment{dir, w.Now}]
	for ; !known && dir != 0; above, known = w.found.chains[moment{dir, w.Now}] {
		climbed, dir = append(climbed, dir), w.Parent(dir, realm.Live)
	}
	for _, dir := range slices.Backward(climbed) {
		w.count(wire.AncestorWeight)
		own := chain{newest: w.table.Own(dir, realm.Span{Died: w.Now})}
		if l := w.link(dir); l.TreeLink != nil {
			own.placed = l.born
		} else if dir != realm.Root {
			own.placed = realm.Forever
		}
		above = above.join(own)
		w.found.chains[moment{dir, w.Now}] = above
	}
	return above
}

// sharedObjectHolder is objectHolder, with one search for all of a file's objects that died together.
func (w *Writer) sharedObjectHolder(ino realm.Ino, life realm.Span) realm.Position {
	if !w.table.Any(life) {
		return 0
	}
	end := moment{ino, life.Died}
	holder, known := w.found.objects[end]
	if !known {
		if w.found.objects == nil {
			w.found.objects = map[moment]realm.Position{}
		}
		before := w.Work()
		holder = w.objectHolder(ino, realm.Span{Died: life.Died})
		w.found.objects[end] = holder
		w.objectSearches += w.Work() - before
	}
	if holder <= life.Born {
		return 0
	}
	return holder
}

// replacedHolder returns where to file an object that is being replaced, or 0, and when it died.
func (w *Writer) replacedHolder(file *pb.Inode, replaced *pb.Object, v value) (holder, died realm.Position) {
	life := w.until(v)
	if cut := cutHiding(file, replaced); cut != nil {
		life.Died = realm.Position(cut.Position)
	}
	// Edit has just found the newest snapshot that has held the file. Only if that
	// one has been deleted, or came after the cut, is there any searching to do.
	newest := realm.Position(file.Context.GetSequence())
	deleted := w.snapshots[newest] == nil
	_, searched := w.found.objects[moment{realm.Ino(file.Ino), life.Died}]
	switch {
	case newest <= life.Born:
		return 0, life.Died
	case !deleted && newest <= life.Died:
		return newest, life.Died
	case searched || w.objectSearches < maxObjectSearches:
		return w.sharedObjectHolder(realm.Ino(file.Ino), life), life.Died
	case deleted:
		// A save cannot be split, so trimming gets the search, as if the deletion had come a moment later.
		w.awaitTrim(newest)
		return newest, life.Died
	default:
		// The cut hides it from that snapshot, which only keeps its space for longer than it need.
		return newest, w.Now
	}
}
