package compare

import (
	"cmp"
	"context"
	"path"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Kind says what happened to a path.
type Kind string

// The kinds of change. A file that was renamed and changed is listed as both.
const (
	Added   Kind = "added"
	Changed Kind = "changed"
	Removed Kind = "removed"
	Renamed Kind = "renamed"
)

// Change is one line of a diff.
type Change struct {
	Kind Kind
	Path string // In the old tree if it was removed, and otherwise in the new. The top is ".".
	From string // The old path of what was renamed.
	Dir  bool
	// Detail is set only in an exact diff.
	Detail *Detail `json:",omitzero"`
}

// Options say what a diff may show.
type Options struct {
	// Exact asks for a diff for programs (see exact.go), of a directory and forwards in time.
	Exact bool
	// Backwards makes the changes lead from the new tree to the old, which then takes the new one's place in a Change.
	Backwards bool
	// MayList, if set, hides all that is below the directories that it refuses. An exact
	// diff fails with EACCES instead.
	MayList func(dir *pb.Inode) bool
	// Mention, if set, picks those of them that are listed as changed if they hide a change, and are not hidden themselves.
	Mention func(dir *pb.Inode) bool
	// Progress, if set, is told how many names have been looked at. Hidden ones do not count.
	Progress func(names uint64)
}

// differ turns edges into changes.
type differ struct {
	*Comparison
	Options
	changes   []Change
	names     uint64
	mentioned map[string]bool // By path.
	// successors has, for each directory that was replaced, the one that took its place.
	successors map[uint64]uint64
}

// place is a name in a directory of the new tree. Equal paths need not be one place,
// since a rename may have brought another directory there.
type place struct {
	dir  uint64
	name string
}

// placeOf returns where an edge of the old tree would be in the new, had nothing moved it.
func (d *differ) placeOf(was Edge) place {
	return place{cmp.Or(d.successors[was.Dir], was.Dir), was.Name}
}

func (d *differ) stayedPut(was, now Edge) bool { return d.placeOf(was) == place{now.Dir, now.Name} }

// Changes describes the comparison for people, in the order of paths. A file that
// another has replaced counts as changed, unless they are alike in all but number.
func (c *Comparison) Changes(ctx context.Context, options Options) ([]Change, error) {
	d := &differ{Comparison: c, Options: options, mentioned: map[string]bool{}}
	c.countRecords = options.Exact
	var gone, came, stayed []Edge
	if err := c.Gone(ctx, d.collect(ctx, c.Old, &gone)); err != nil {
		return nil, err
	}
	if err := c.Came(ctx, d.collect(ctx, c.New, &came)); err != nil {
		return nil, err
	}
	if err := c.Stayed(ctx, d.collect(ctx, c.New, &stayed)); err != nil {
		return nil, err
	}
	if options.Exact {
		return d.exactChanges(ctx, gone, came, stayed)
	}
	for _, e := range stayed {
		if err := d.addKept(ctx, e); err != nil {
			return nil, err
		}
	}
	if err := d.findSuccessors(ctx, gone, came); err != nil {
		return nil, err
	}
	gone, came, err := d.pairByInode(ctx, gone, came)
	if err != nil {
		return nil, err
	}
	if err := d.pairByPlace(ctx, gone, came); err != nil {
		return nil, err
	}
	if err := d.compareDirs(ctx); err != nil {
		return nil, err
	}
	if d.Backwards {
		reverse(d.changes)
	}
	for dir := range d.mentioned {
		d.changes = append(d.changes, Change{Kind: Changed, Path: dir, Dir: true})
	}
	slices.SortFunc(d.changes, byPath)
	return slices.Compact(d.changes), nil
}

func byPath(a, b Change) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(b.Kind, a.Kind)) }

// reverse leaves alone what was changed, which has its path from addChanged.
func reverse(changes []Change) {
	for i := range changes {
		switch change := &changes[i]; change.Kind {
		case Added:
			change.Kind = Removed
		case Removed:
			change.Kind = Added
		case Renamed:
			change.Path, change.From = change.From, change.Path
		case Changed:
		}
	}
}

func (d *differ) add(kind Kind, e Edge) {
	d.changes = append(d.changes, Change{Kind: kind, Path: cmp.Or(e.Path, "."), Dir: e.IsDir()})
}

// addChanged lists something by its path in the tree that the diff leads to.
func (d *differ) addChanged(was, now Edge) {
	if d.Backwards {
		now = was
	}
	d.add(Changed, now)
}

// addKept is addChanged for a directory, or a file that has kept its place, where only the new edge is at hand.
func (d *differ) addKept(ctx context.Context, now Edge) error {
	if !d.Backwards || d.Old.top == 0 {
		d.add(Changed, now)
		return nil
	}
	was, dir := now, now.Dir
	if now.IsDir() {
		dir, was.Name, was.Dir = now.Ino, "", cmp.Or(d.Rewritten[now.Ino].Was.Parents...)
	}
	at, _, err := d.Old.Locate(ctx, dir)
	if was.Path = path.Join(at, was.Name); err != nil {
		return err
	}
	if err := reserveEdge(ctx, was); err != nil {
		return err
	}
	shown, err := d.mayShow(ctx, d.Old, was)
	if shown {
		d.add(Changed, was)
	}
	return err
}

func (d *differ) collect(ctx context.Context, tree *Tree, edges *[]Edge) func(Edge) error {
	return func(e Edge) error {
		if err := reserveEdge(ctx, e); err != nil {
			return err
		}
		if shown, err := d.mayShow(ctx, tree, e); !shown {
			return err
		}
		*edges = append(*edges, e)
		if d.names++; d.Progress != nil {
			d.Progress(d.names)
		}
		return nil
	}
}

// mayShow asks about each directory on the way to an edge.
func (d *differ) mayShow(ctx context.Context, tree *Tree, e Edge) (bool, error) {
	var closed *pb.Inode // The topmost.
	var closedPath string
	for dir, rest := e.Dir, e.Path; d.MayList != nil && rest != "." && rest != ""; rest = path.Dir(rest) {
		inode, err := tree.Inode(ctx, dir)
		refused := inode == nil || !d.MayList(inode)
		switch {
		case refused && err == nil && d.Exact:
			return false, syscall.EACCES
		case inode == nil:
			return false, err
		case refused:
			closed, closedPath = inode, path.Dir(rest)
		}
		if len(inode.Parents) > 0 {
			dir = inode.Parents[0]
		}
	}
	if closed != nil && d.Mention != nil && d.Mention(closed) {
		d.mentioned[closedPath] = true
	}
	return closed == nil, nil
}

// findSuccessors pairs the directories that only one tree has.
func (d *differ) findSuccessors(ctx context.Context, gone, came []Edge) error {
	removed, err := dirsOnlyIn(ctx, gone, came, d.New)
	if err != nil {
		return err
	}
	added, err := dirsOnlyIn(ctx, came, gone, d.Old)
	if err != nil {
		return err
	}
	arrivals := map[place]uint64{}
	for _, e := range added {
		arrivals[place{e.Dir, e.Name}] = e.Ino
	}
	d.successors = map[uint64]uint64{}
	for _, was := range removed { // A directory comes before what it had.
		if now, replaced := arrivals[d.placeOf(was)]; replaced {
			d.successors[was.Ino] = now
		}
	}
	return nil
}

// dirsOnlyIn returns the edges to directories that the other side lacks. Its edges do
// not show those that it has in a hidden place, and its tree not those below one name.
func dirsOnlyIn(ctx context.Context, edges, others []Edge, other *Tree) (dirs []Edge, _ error) {
	renamed := map[uint64]bool{}
	for _, e := range others {
		if e.IsDir() {
			renamed[e.Ino] = true
		}
	}
	for _, e := range edges {
		if !e.IsDir() || renamed[e.Ino] {
			continue
		}
		if _, shared, err := other.Locate(ctx, e.Ino); err != nil {
			return nil, err
		} else if !shared {
			dirs = append(dirs, e)
		}
	}
	return dirs, nil
}

// pairByInode finds the renames, and returns the other edges.
func (d *differ) pairByInode(ctx context.Context, gone, came []Edge) (_, unpaired []Edge, _ error) {
	sources := map[uint64][]*Edge{}
	for i, e := range gone {
		sources[e.Ino] = append(sources[e.Ino], &gone[i])
	}
	// Of a file's several links, those that have kept their places are paired first, then their paths.
	samePath := func(was, now Edge) bool { return was.Path == now.Path }
	for _, fits := range []func(was, now Edge) bool{d.stayedPut, samePath, func(_, _ Edge) bool { return true }} {
		unpaired = nil
		for _, e := range came {
			choice := slices.IndexFunc(sources[e.Ino], func(was *Edge) bool { return fits(*was, e) })
			if choice < 0 {
				unpaired = append(unpaired, e)
				continue
			}
			from := sources[e.Ino][choice]
			if err := d.addLink(ctx, *from, e); err != nil {
				return nil, nil, err
			}
			sources[e.Ino], from.Ino = slices.Delete(sources[e.Ino], choice, choice+1), 0
		}
		came = unpaired
	}
	return slices.DeleteFunc(gone, func(e Edge) bool { return e.Ino == 0 }), unpaired, nil
}

// addLink describes two edges that lead to one inode. It may have been renamed to its own
// path, out of a directory that was renamed too.
func (d *differ) addLink(ctx context.Context, was, now Edge) error {
	if !d.stayedPut(was, now) {
		d.changes = append(d.changes, Change{Kind: Renamed, Path: now.Path, From: was.Path, Dir: now.IsDir()})
	}
	changed := !now.IsDir() && d.Altered(now.Ino)
	if d.Old.top == 0 { // Nobody has asked the shards what was rewritten below one name.
		alike, err := d.alike(ctx, was, now)
		if changed = !alike; err != nil {
			return err
		}
	}
	if changed {
		d.addChanged(was, now)
	}
	return nil
}

// pairByPlace finds what was replaced. The rest was added or removed.
func (d *differ) pairByPlace(ctx context.Context, gone, came []Edge) error {
	arrivals := map[place]Edge{}
	for _, e := range came {
		arrivals[place{e.Dir, e.Name}] = e
	}
	for _, was := range gone {
		at := d.placeOf(was)
		now, replaced := arrivals[at]
		if !replaced || now.Type != was.Type || was.IsDir() && d.successors[was.Ino] != now.Ino {
			d.add(Removed, was)
			continue
		}
		delete(arrivals, at)
		if alike, err := d.alike(ctx, was, now); err != nil {
			return err
		} else if !alike {
			d.addChanged(was, now)
		}
	}
	for _, e := range arrivals {
		d.add(Added, e)
	}
	return nil
}

func (d *differ) alike(ctx context.Context, was, now Edge) (bool, error) {
	a, err := d.Old.Target(ctx, was)
	if err != nil {
		return false, err
	}
	b, err := d.New.Target(ctx, now)
	if err != nil || was.IsDir() || !sameAttributes(a, b) {
		return was.IsDir() && SameAccess(a, b), err
	}
	return d.Old.sameObjects(ctx, a, d.New, b)
}

// compareDirs leaves out times, which change with every entry.
func (d *differ) compareDirs(ctx context.Context) error {
	for _, dir := range d.Dirs {
		pair := d.Rewritten[dir]
		if pair.Now == nil || SameAccess(pair.Was, pair.Now) {
			continue
		}
		e, shown, err := d.edgeOfDir(ctx, dir)
		if shown {
			err = d.addKept(ctx, e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// edgeOfDir is for a directory that both trees have and that was rewritten.
func (d *differ) edgeOfDir(ctx context.Context, dir uint64) (e Edge, shown bool, err error) {
	at, _, err := d.New.Locate(ctx, dir)
	if err != nil {
		return e, false, err
	}
	e = Edge{Ino: dir, Path: path.Clean(at)}
	if err := reserveEdge(ctx, e); err != nil {
		return e, false, err
	}
	if parents := d.Rewritten[dir].GetNow().GetParents(); len(parents) > 0 {
		e.Dir = parents[0]
	}
	shown, err = d.mayShow(ctx, d.New, e)
	return e, shown, err
}
