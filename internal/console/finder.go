package console

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
	"github.com/realmfs/realmfs/internal/take"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// maxFound and maxLevels bound the search: how many directories it lists, and how far below its starts.
	maxFound  = 5000
	maxLevels = 5
	// maxListed is how many of a directory's names are searched for subdirectories.
	maxListed = 4000
	// manyPictures make a directory a shot. A few may be the posters of a show.
	manyPictures = 5
	// findRest is how many times as long the finder rests as it has worked.
	findRest = 9
)

// finder looks, in the background and only while a page asks, for the shots that have no snapshots of their
// own. It lists the directories below those that have, down to the shots, and then those below their ancestors.
type finder struct {
	wake   chan search
	found  atomic.Pointer[findings]
	failed atomic.Bool // The latest search has, so the findings are those of an earlier one.
}

// search is a request to look around some directories.
type search struct {
	*link
	owners map[uint64]string // Their paths.
}

// findings are what a search has seen. They may be a minute old.
type findings struct {
	owners map[uint64]string
	rows   []*shot
	// subdirs has the numbers by name in each directory that the search has descended from, by its path.
	subdirs map[string]map[string]uint64
	visited map[uint64]bool
	more    bool
}

// list adds what the last search has found to the owners of snapshots, and asks for another search.
// It lists the rows' parents anew, so that no row stands for a directory that has left its path.
func (f *finder) list(ctx context.Context, l *link, owners []*shot, above ancestry) (shotList, error) {
	s := search{l, map[uint64]string{}}
	for _, owner := range owners {
		s.owners[owner.Dir] = owner.Path
	}
	select {
	case f.wake <- s:
	default:
	}
	found := f.found.Load()
	if found == nil {
		return shotList{Shots: owners, Searching: true}, nil
	}
	list := shotList{Shots: owners, Searching: f.failed.Load() || !maps.Equal(found.owners, s.owners), More: found.more}
	live := map[string]map[string]uint64{}
	for _, row := range slices.Concat(owners, found.rows) {
		parent := path.Dir(row.Path)
		if seen := found.subdirs[parent]; seen != nil && live[parent] == nil {
			subdirs, err := l.subdirsAt(ctx, above.of(ctx, l, parent))
			if err != nil {
				return list, err
			}
			live[parent], list.Searching = subdirs, list.Searching || !maps.Equal(subdirs, seen)
		}
		if s.owners[row.Dir] == "" && live[parent][path.Base(row.Path)] == row.Dir {
			list.Shots = append(list.Shots, new(*row)) // Each answer gives it a verdict of its own.
		}
	}
	return list, nil
}

// subdirsAt returns an empty map for a directory that has gone.
func (l *link) subdirsAt(ctx context.Context, dir ancestor) (map[string]uint64, error) {
	if dir.err != nil {
		return map[string]uint64{}, unlessRemoved(dir.err)
	}
	listed, err := l.listDirs(ctx, dir.node)
	return listed.numbers(), unlessRemoved(err)
}

func (f *finder) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-f.wake:
			began := time.Now()
			found, err := s.run(ctx)
			if f.failed.Store(err != nil); err == nil {
				f.found.Store(found)
			}
			_ = wire.Sleep(ctx, min(findRest*time.Since(began), time.Minute)) // The select sees the end of the context.
		}
	}
}

func (s search) run(ctx context.Context) (*findings, error) {
	found := &findings{owners: s.owners, subdirs: map[string]map[string]uint64{}, visited: map[uint64]bool{}}
	var owners, ancestors []shot
	paths := map[string]bool{"/": true}
	for dir, p := range s.owners {
		owners = append(owners, shot{Dir: dir, Path: p})
		for _, ancestor := range upwards(path.Dir(p)) {
			paths[ancestor] = true
		}
	}
	for p := range paths {
		dir, err := s.FS().Resolve(ctx, p)
		if unlessRemoved(err) != nil {
			return nil, err
		} else if err == nil {
			ancestors = append(ancestors, shot{Dir: dir.Ino, Path: p})
		}
	}
	if err := s.descend(ctx, found, owners, true); err != nil {
		return nil, err
	}
	if err := s.descend(ctx, found, ancestors, false); err != nil {
		return nil, err
	}
	return found, nil
}

// descend goes level by level, so that its limits cut off the deepest directories. It makes a row
// of each shot, and of every other directory on the way if they all lie below an owner of snapshots.
func (s search) descend(ctx context.Context, found *findings, level []shot, belowOwner bool) error {
	level = slices.DeleteFunc(level, func(start shot) bool { return found.visited[start.Dir] })
	slices.SortFunc(level, func(a, b shot) int { return strings.Compare(a.Path, b.Path) })
	for _, start := range level {
		found.visited[start.Dir] = true
	}
	for depth := 0; len(level) > 0; depth++ {
		var next []shot
		for _, dir := range level {
			listed, err := s.listDirs(ctx, client.Node{Ino: dir.Dir})
			if unlessRemoved(err) != nil {
				return err
			}
			if depth > 0 && (belowOwner || listed.isShot()) {
				if err := s.addRow(ctx, found, dir); err != nil {
					return err
				}
			}
			if !listed.isShot() {
				next = append(next, s.children(found, dir, listed, depth)...)
			} else if err := s.addShotsInRenders(ctx, found, dir, listed); err != nil {
				return err
			}
		}
		level = next
	}
	return nil
}

// addShotsInRenders is for a directory that only its render directory has made a shot. It is a show if that has shots with takes.
func (s search) addShotsInRenders(ctx context.Context, found *findings, dir shot, listed listing) error {
	for _, renders := range listed.subdirs {
		if listed.hasTakes || !isRenders(renders) {
			continue
		}
		inner, err := s.listDirs(ctx, renders.Node)
		if unlessRemoved(err) != nil {
			return err
		}
		for _, sub := range inner.subdirs {
			if found.visited[sub.Node.Ino] || len(found.visited) >= maxFound+len(s.owners) {
				continue
			}
			_, err := s.Lookup(ctx, client.Place{Dir: sub.Node, Name: take.Declarations})
			if err == nil {
				found.visited[sub.Node.Ino], found.subdirs[path.Join(dir.Path, renders.Name)] = true, inner.numbers()
				err = s.addRow(ctx, found, shot{Dir: sub.Node.Ino, Path: path.Join(dir.Path, renders.Name, sub.Name), Snapshots: []snapshot{}})
			}
			if unlessRemoved(err) != nil {
				return err
			}
		}
	}
	return nil
}

// children returns the subdirectories that are yet to be listed, as far as the limits allow.
func (s search) children(found *findings, dir shot, listed listing, depth int) (children []shot) {
	found.subdirs[dir.Path], found.more = listed.numbers(), found.more || listed.partial
	for _, sub := range listed.subdirs {
		switch {
		case found.visited[sub.Node.Ino]:
		case depth == maxLevels || len(found.visited) >= maxFound+len(s.owners):
			found.more = true
		default:
			found.visited[sub.Node.Ino] = true
			children = append(children, shot{Dir: sub.Node.Ino, Path: path.Join(dir.Path, sub.Name), Snapshots: []snapshot{}})
		}
	}
	return children
}

func (s search) addRow(ctx context.Context, found *findings, row shot) error {
	oldest, _, err := s.SnapshotsAfter(ctx, client.Node{Ino: row.Dir}, 0, 1)
	if err != nil {
		return unlessRemoved(err)
	} else if len(oldest) > 0 {
		row.FirstHeld = oldest[0].Sequence
	}
	found.rows = append(found.rows, &row)
	return nil
}

func unlessRemoved(err error) error {
	if errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

// listing sums up a live directory, without its hidden names.
type listing struct {
	subdirs  []client.Entry
	pictures int
	hasTakes bool
	partial  bool // It has more than maxListed names.
}

// numbers returns those of the subdirectories, by name.
func (l listing) numbers() map[string]uint64 {
	numbers := map[string]uint64{}
	for _, sub := range l.subdirs {
		numbers[sub.Name] = sub.Node.Ino
	}
	return numbers
}

func (l *link) listDirs(ctx context.Context, dir client.Node) (listed listing, _ error) {
	for after, seen, more := "", 0, true; more && seen < maxListed; {
		page, err := l.ListNames(ctx, dir, after, 0, false)
		if err != nil {
			return listed, err
		}
		for _, e := range page.Entries {
			switch after = e.Name; {
			case e.Name == take.Declarations:
				listed.hasTakes = true
			case e.Name[0] == '.':
			case e.Node.IsDir():
				listed.subdirs = append(listed.subdirs, e)
			case images.CanCheck(strings.ToLower(strings.TrimPrefix(path.Ext(e.Name), "."))):
				listed.pictures++
			}
		}
		seen, more = seen+len(page.Entries), page.More
		listed.partial = more
	}
	return listed, nil
}

// isShot only decides which rows the list has. The page can open any directory.
func (l listing) isShot() bool {
	return l.hasTakes || l.pictures >= manyPictures || slices.ContainsFunc(l.subdirs, isRenders)
}

func isRenders(e client.Entry) bool {
	return strings.EqualFold(e.Name, "render") || strings.EqualFold(e.Name, "renders")
}
