package compare

import (
	"context"
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// An exact diff is for a program that turns a copy of the old tree into the new. The diff
// for people leaves out what looks the same, and an exact one does not:
//
//   - What has moved is Renamed even if its path is the same, because its directory is another.
//   - A directory or a linked file that another has replaced is Removed and Added.
//   - Every directory whose inode was rewritten is Changed, and so is a file that was begun or finished, or has another history.

// Detail comes with each change of an exact diff, except a removal.
type Detail struct {
	// Stale has the indexes of a Changed file's objects that differ, in order.
	Stale []uint64
	// Alike means that what is Changed has the same contents, attributes and records as before.
	Alike bool
	// OtherName is where the new tree has an Added file under a name that the old tree had too.
	OtherName string
	// Restored means that a rollback or a clone has made this regular file since, so an earlier snapshot may have its data.
	Restored bool
}

// exactChange is a change with the edges that it is about. One of them may be unset.
type exactChange struct {
	Change
	was, now Edge
}

func (d *differ) exactChanges(ctx context.Context, gone, came, stayed []Edge) ([]Change, error) {
	// An edge that came may give two changes: a rename, and new contents.
	if err := reserve(ctx, (len(gone)+2*len(came)+len(stayed)+len(d.Dirs))*recordMemory); err != nil {
		return nil, err
	}
	var all []*exactChange
	add := func(kind Kind, was, now Edge) {
		change := &exactChange{Change{Kind: kind, Path: now.Path, Dir: now.IsDir(), Detail: &Detail{}}, was, now}
		if kind == Renamed {
			change.From = was.Path
		}
		all = append(all, change)
	}
	for _, e := range stayed {
		add(Changed, e, e)
	}
	gone, came = pair(gone, came, func(e Edge) uint64 { return e.Ino }, func(was, now Edge) bool {
		add(Renamed, was, now)
		if !now.IsDir() && d.Altered(now.Ino) {
			add(Changed, was, now)
		}
		return true
	})
	gone, came = pair(gone, came, func(e Edge) Edge { return Edge{Dir: e.Dir, Name: e.Name, Type: e.Type} }, func(was, now Edge) bool {
		replaced := now.Type == syscall.S_IFREG && now.Alone && d.Rewritten[was.Ino].GetWas().GetLinks() == 1
		if replaced {
			add(Changed, was, now)
		}
		return replaced
	})
	for _, e := range came {
		add(Added, Edge{}, e)
	}
	for _, dir := range d.Dirs {
		e, _, err := d.edgeOfDir(ctx, dir)
		if err != nil {
			return nil, err
		}
		add(Changed, e, e)
	}
	if err := each(ctx, all, d.describe); err != nil {
		return nil, err
	}
	if err := d.findOtherNames(ctx, all); err != nil {
		return nil, err
	}
	for _, e := range gone {
		d.add(Removed, e)
	}
	for _, change := range all {
		d.changes = append(d.changes, change.Change)
	}
	slices.SortFunc(d.changes, byPath)
	return d.changes, nil
}

// pair offers edges with equal keys to match, and returns those that are left.
func pair[K comparable](gone, came []Edge, key func(Edge) K, match func(was, now Edge) bool) (_, _ []Edge) {
	candidates := map[K][]*Edge{}
	for i, e := range gone {
		candidates[key(e)] = append(candidates[key(e)], &gone[i])
	}
	came = slices.DeleteFunc(came, func(now Edge) bool {
		waiting := candidates[key(now)]
		if len(waiting) == 0 || !match(*waiting[0], now) {
			return false
		}
		waiting[0].Ino, candidates[key(now)] = 0, waiting[1:]
		return true
	})
	return slices.DeleteFunc(gone, func(e Edge) bool { return e.Ino == 0 }), came
}

// describe fills in the details that need the two inodes.
func (d *differ) describe(ctx context.Context, change *exactChange) (err error) {
	if change.now.inode = d.Rewritten[change.now.Ino].GetNow(); change.now.inode == nil {
		if change.now.inode, err = d.New.Inode(ctx, change.now.Ino); err != nil {
			return err
		}
	}
	was, now := d.Rewritten[change.was.Ino].GetWas(), change.now.inode
	change.Detail.Restored = change.now.Type == syscall.S_IFREG && change.was.Ino != change.now.Ino && realm.Ino(change.now.Ino).IsCopy()
	if change.Kind != Changed || now == nil { // The live tree may have lost it meanwhile.
		return nil
	}
	if was.GetIno() == now.Ino && was.Generation == now.Generation && was.Size == now.Size {
		change.Detail.Alike = sameAttributes(was, now) && SameRecords(was, now)
		return nil
	}
	change.Detail.Stale, err = d.staleObjects(ctx, was, now)
	return err
}

// staleObjects goes by the names of versions, since equal names mean equal bytes. The
// object of a file that has only one always counts, which spares a small file the calls.
func (d *differ) staleObjects(ctx context.Context, was, now *pb.Inode) ([]uint64, error) {
	if now.Size <= realm.ObjectSize {
		return []uint64{0}, nil
	}
	var stale []uint64
	for first := uint64(0); first*realm.ObjectSize < now.Size; {
		old, next, err := d.Old.objects(ctx, was.Ino, first)
		if err != nil {
			return nil, err
		}
		present, otherNext, err := d.New.objects(ctx, now.Ino, first)
		if err != nil {
			return nil, err
		}
		page := differingIndexes(old, present)
		if err := reserve(ctx, len(page)*indexMemory); err != nil {
			return nil, err
		}
		stale, first = append(stale, page...), min(next, otherNext)
	}
	return stale, nil
}

func differingIndexes(old, present []*pb.Object) []uint64 {
	differing := map[uint64]*pb.Object{}
	for _, object := range old {
		differing[object.Index] = object
	}
	for _, object := range present {
		if earlier := differing[object.Index]; earlier.GetLength() == object.Length && equal(earlier.GetVersion(), object.Version) {
			delete(differing, object.Index)
		} else {
			differing[object.Index] = object
		}
	}
	return slices.Sorted(maps.Keys(differing))
}

// findOtherNames lists, once each, the directories that have further links to an added file.
func (d *differ) findOtherNames(ctx context.Context, all []*exactChange) error {
	names, dirs, added := map[uint64]string{}, map[uint64]bool{}, map[string]bool{}
	for _, change := range all {
		if change.Kind != Added || change.Dir || change.now.inode.GetLinks() < 2 {
			continue
		}
		names[change.now.Ino], added[change.Path] = "", true
		for _, dir := range change.now.inode.Parents {
			dirs[dir] = true
		}
	}
	note := func(e Edge) error {
		if name, wanted := names[e.Ino]; wanted && name == "" && !added[e.Path] {
			names[e.Ino] = e.Path
			return reserveEdge(ctx, e)
		}
		return nil
	}
	for _, dir := range slices.Sorted(maps.Keys(dirs)) {
		at, inside, err := d.New.Locate(ctx, dir)
		if inside {
			inside, err = d.mayShow(ctx, d.New, Edge{Dir: dir, Path: path.Join(at, "name")})
		}
		if inside {
			err = d.New.visitAll(ctx, dir, at, note)
		}
		if err != nil {
			return err
		}
	}
	for _, change := range all {
		if change.Kind == Added {
			change.Detail.OtherName = names[change.now.Ino]
		}
		// Each link has the name again in the encoded result.
		if err := reserve(ctx, copies*len(change.Detail.OtherName)); err != nil {
			return err
		}
	}
	return nil
}
