package compare

import (
	"cmp"
	"context"
	"path"
	"slices"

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
}

// Options say what a diff may show.
type Options struct {
	// MayList, if set, hides all that is below the directories that it refuses.
	MayList func(dir *pb.Inode) bool
	// Progress, if set, is told how many names have been looked at.
	Progress func(names uint64)
}

// differ turns edges into changes.
type differ struct {
	*Comparison
	Options
	changes []Change
	names   uint64
}

// Changes describes the comparison for people, in the order of paths. A file that
// another has replaced counts as changed, unless they are alike in all but number.
func (c *Comparison) Changes(ctx context.Context, options Options) ([]Change, error) {
	d := &differ{Comparison: c, Options: options}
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
	for _, e := range stayed {
		d.add(Changed, e)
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
	slices.SortFunc(d.changes, byPath)
	return d.changes, nil
}

func byPath(a, b Change) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(b.Kind, a.Kind)) }

// Reverse makes the changes lead from the new tree to the old. What was changed
// keeps its path in the new.
func Reverse(changes []Change) {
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
	slices.SortFunc(changes, byPath)
}

func (d *differ) add(kind Kind, e Edge) {
	d.changes = append(d.changes, Change{Kind: kind, Path: cmp.Or(e.Path, "."), Dir: e.IsDir()})
}

func (d *differ) collect(ctx context.Context, tree *Tree, edges *[]Edge) func(Edge) error {
	return func(e Edge) error {
		if d.names++; d.Progress != nil {
			d.Progress(d.names)
		}
		shown, err := d.mayShow(ctx, tree, e)
		if shown {
			*edges = append(*edges, e)
		}
		return err
	}
}

// mayShow asks about each directory on the way to an edge.
func (d *differ) mayShow(ctx context.Context, tree *Tree, e Edge) (bool, error) {
	for dir, rest := e.Dir, e.Path; d.MayList != nil && rest != "." && rest != ""; rest = path.Dir(rest) {
		inode, err := tree.Inode(ctx, dir)
		if inode == nil || !d.MayList(inode) {
			return false, err
		}
		if len(inode.Parents) > 0 {
			dir = inode.Parents[0]
		}
	}
	return true, nil
}

// pairByInode finds the renames, and returns the other edges.
func (d *differ) pairByInode(ctx context.Context, gone, came []Edge) (_, unpaired []Edge, _ error) {
	sources := map[uint64][]int{}
	for i, e := range gone {
		sources[e.Ino] = append(sources[e.Ino], i)
	}
	// Of a file's several links, those that have kept their paths are paired first.
	kept := func(e Edge) int {
		return slices.IndexFunc(sources[e.Ino], func(i int) bool { return gone[i].Path == e.Path })
	}
	moved := slices.DeleteFunc(slices.Clone(came), func(e Edge) bool { return kept(e) >= 0 })
	for _, e := range append(slices.DeleteFunc(came, func(e Edge) bool { return kept(e) < 0 }), moved...) {
		if len(sources[e.Ino]) == 0 {
			unpaired = append(unpaired, e)
			continue
		}
		choice := max(kept(e), 0)
		from := &gone[sources[e.Ino][choice]]
		if from.Path != e.Path { // Or only the directories on its path were replaced.
			d.changes = append(d.changes, Change{Kind: Renamed, Path: e.Path, From: from.Path, Dir: e.IsDir()})
		}
		changed := !e.IsDir() && d.Altered(e.Ino)
		if d.Old.top == 0 { // Nobody has asked the shards what was rewritten below one name.
			alike, err := d.alike(ctx, *from, e)
			if changed = !alike; err != nil {
				return nil, nil, err
			}
		}
		if changed {
			d.add(Changed, e)
		}
		sources[e.Ino], from.Ino = slices.Delete(sources[e.Ino], choice, choice+1), 0
	}
	return slices.DeleteFunc(gone, func(e Edge) bool { return e.Ino == 0 }), unpaired, nil
}

// pairByPlace finds what was replaced: under its name, in its directory or in the one that
// replaced that. An equal path would not do, since a rename may have brought another
// directory there. The rest was added or removed.
func (d *differ) pairByPlace(ctx context.Context, gone, came []Edge) error {
	type place struct {
		dir  uint64
		name string
	}
	arrivals, successors := map[place]Edge{}, map[uint64]uint64{}
	for _, e := range came {
		arrivals[place{e.Dir, e.Name}] = e
	}
	for _, was := range gone { // A directory comes before what it had.
		at := place{cmp.Or(successors[was.Dir], was.Dir), was.Name}
		now, replaced := arrivals[at]
		if !replaced || now.Type != was.Type {
			d.add(Removed, was)
			continue
		}
		if delete(arrivals, at); was.IsDir() {
			successors[was.Ino] = now.Ino
		}
		if alike, err := d.alike(ctx, was, now); err != nil {
			return err
		} else if !alike {
			d.add(Changed, now)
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
		return was.IsDir() && sameAccess(a, b), err
	}
	return d.Old.sameObjects(ctx, a, d.New, b)
}

// compareDirs leaves out times, which change with every entry.
func (d *differ) compareDirs(ctx context.Context) error {
	for _, dir := range d.Dirs {
		pair := d.Rewritten[dir]
		if pair.Now == nil || sameAccess(pair.Was, pair.Now) {
			continue
		}
		e := Edge{Ino: dir}
		var err error
		if e.Path, _, err = d.New.Locate(ctx, dir); err != nil {
			return err
		}
		if len(pair.Now.Parents) > 0 {
			e.Dir = pair.Now.Parents[0]
		}
		if shown, err := d.mayShow(ctx, d.New, e); err != nil {
			return err
		} else if shown {
			d.add(Changed, e)
		}
	}
	return nil
}
