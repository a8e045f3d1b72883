package frames

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

// A directory has two pasts: that of its path, which a check from further up sees, and that of its
// inode, which a check that starts at it sees. A survey heeds both. The second takes in its forerunners:
// the directories that had its path, and were removed from there.

// errWithheld says why a snapshot that is client.Snapshot.Withheld leaves a directory unchecked.
var errWithheld = errors.New("an earlier snapshot may have it outside this credential's subtrees or in a closed directory, so a frame that was written again or a lost pass may not show")

// holder is an earlier snapshot that has a directory, though not in its present parent.
type holder struct {
	Snapshot
	unreadable error // Why it cannot be compared, or nil.
}

func (s *survey) findHolders(d *directory) error {
	var parent uint64
	if d.path != "." {
		parent = s.dirs[path.Dir(d.path)].now.self.Ino
	}
	snapshots, err := s.tree.Earlier(d.path, d.ino, parent)
	if err != nil && !errors.Is(err, ErrMoved) {
		return fmt.Errorf("%q: %w", d.path, err)
	}
	for _, snapshot := range snapshots {
		switch {
		case snapshot.Withheld && s.isWithheldAbove(d.path, snapshot.Sequence): // That directory answers for it.
		case snapshot.Withheld:
			d.holders = append(d.holders, holder{snapshot, errWithheld})
		case err == nil && (d.path == "." && s.snapshots[snapshot.Sequence].Tree == nil || snapshot.Dir == d.ino): // No other path of the survey leads to it there.
			s.graft(d, snapshot)
		default:
			d.holders = append(d.holders, holder{snapshot, err})
		}
	}
	return nil
}

func (s *survey) isWithheldAbove(dir string, sequence uint64) bool {
	for dir != "." {
		if dir = path.Dir(dir); slices.ContainsFunc(s.dirs[dir].holders, func(h holder) bool { return h.Withheld && h.Sequence == sequence }) {
			return true
		}
	}
	return false
}

// tracePast gives every directory its history, and finds those that have gone. It takes the present ones, by depth.
func (s *survey) tracePast(dirs []*directory) error {
	for _, d := range dirs {
		if err := s.findHolders(d); err != nil {
			return err
		}
	}
	for {
		for _, d := range dirs {
			if err := s.trace(d); err != nil {
				return err
			}
		}
		arrivals := s.highestArrivals(dirs)
		if len(arrivals) == 0 {
			return nil
		}
		if slices.ContainsFunc(arrivals, (*directory).displacesAnother) { // Its past is about to hide that one's.
			if err := s.compareStates(); err != nil {
				return err
			}
		}
		for _, d := range arrivals {
			s.graftHolders(d)
		}
		s.forgetTraces(dirs)
	}
}

// trace does nothing for a directory that has its history.
func (s *survey) trace(d *directory) (err error) {
	if d.past != nil {
		return nil
	}
	if d.earlier = slices.Clone(d.grafts); d.path != "." {
		d.earlier = append(d.earlier, s.dirs[path.Dir(d.path)].past.having(path.Base(d.path))...)
	}
	slices.SortFunc(d.earlier, func(a, b Snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
	d.earlier = slices.CompactFunc(d.earlier, func(a, b Snapshot) bool { return a.Sequence == b.Sequence })
	if d.past, err = s.historyOf(d.path, d.rules, d.earlier); err != nil {
		return err
	}
	return s.noteLost(d)
}

// highestArrivals returns, of the directories that some snapshot has outside the tree, those nearest to the top. They
// keep only such holders. What has moved within the tree is followed by findSources.
func (s *survey) highestArrivals(dirs []*directory) (arrivals []*directory) {
	type sighting struct{ sequence, ino uint64 }
	unseen := map[sighting]bool{}
	for _, d := range dirs {
		for _, h := range d.holders {
			unseen[sighting{h.Sequence, cmp.Or(h.Forerunner, d.ino)}] = true
		}
	}
	if len(unseen) == 0 {
		return nil
	}
	for _, d := range s.dirs {
		for _, m := range d.past {
			if m.self.isDir() {
				delete(unseen, sighting{m.snapshot.Sequence, m.self.Ino})
			}
		}
	}
	for _, d := range dirs {
		d.holders = slices.DeleteFunc(d.holders, func(h holder) bool { return !unseen[sighting{h.Sequence, cmp.Or(h.Forerunner, d.ino)}] })
		if len(d.holders) > 0 && (arrivals == nil || strings.Count(d.path, "/") == strings.Count(arrivals[0].path, "/")) {
			arrivals = append(arrivals, d)
		}
	}
	return arrivals
}

// displacesAnother reports whether one of a directory's holders has another at its path.
func (d *directory) displacesAnother() bool {
	return slices.ContainsFunc(d.holders, func(h holder) bool { return d.past.at(h.Sequence) != nil })
}

// graftHolders grafts one of each snapshot, and leaves the others for the next round.
func (s *survey) graftHolders(d *directory) {
	var unreadable error
	var rest []holder
	for i, h := range d.holders {
		if i > 0 && h.Sequence == d.holders[i-1].Sequence && h.unreadable == nil {
			rest = append(rest, h)
		} else if unreadable = cmp.Or(unreadable, h.unreadable); h.unreadable == nil {
			s.graft(d, h.Snapshot)
		}
	}
	if d.holders = rest; unreadable != nil {
		s.noteUnvouched(d.path, s.Trust.match(d.path), unreadable.Error(), errors.Is(unreadable, errWithheld))
	}
}

// graft makes a snapshot show, at a directory's present path, a tree that starts there.
func (s *survey) graft(d *directory, snapshot Snapshot) {
	trees, known := s.snapshots[snapshot.Sequence].Tree.(grafted)
	if !known {
		trees = grafted{snapshot.Tree, map[string]Tree{}}
	}
	trees.at[d.path], snapshot.Tree = snapshot.Tree, trees
	s.snapshots[snapshot.Sequence], d.grafts, d.past = snapshot, append(d.grafts, snapshot), nil
}

// forgetTraces drops what was found below the directories that have got a graft.
func (s *survey) forgetTraces(dirs []*directory) {
	for _, d := range dirs {
		if s.dirs[path.Dir(d.path)].past == nil {
			d.past = nil
		}
	}
	for _, p := range slices.Sorted(maps.Keys(s.dirs)) {
		if parent := s.dirs[path.Dir(p)]; s.dirs[p].now == nil && (parent == nil || parent.past == nil) {
			delete(s.dirs, p)
		}
	}
}

// grafted is an earlier snapshot by the survey's paths. A survey only lists it, and asks for its rules.
type grafted struct {
	Tree
	at map[string]Tree // By the directory at which each starts.
}

// find returns the tree that has a path, and the path within that.
func (g grafted) find(p string) (Tree, string) {
	top := p
	for g.at[top] == nil && top != "." {
		top = path.Dir(top)
	}
	if p == top {
		return g.at[top], "."
	}
	return g.at[top], strings.TrimPrefix(p, top+"/")
}

func (g grafted) List(dir, after string) (Page, error) {
	tree, dir := g.find(dir)
	return tree.List(dir, after)
}

func (g grafted) Attribute(dir, name string) (string, error) {
	tree, dir := g.find(dir)
	return tree.Attribute(dir, name)
}
