package take

import (
	"cmp"
	"io"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// tree is all that one verdict can see, with the takes of those shots that it has had to look at. It is for one goroutine.
// A directory is given by its prefix: its path from the top and a slash, or "" for the top.
type tree struct {
	Reader
	// held is the outermost directory that is in the state to be judged. Of those above it, only the live declarations are known.
	held string
	// moment is when that state was, or zero for now. A live declaration counts only if it is older.
	moment time.Time
	shots  map[string]Takes
	closed map[string]error    // Has those of the shots whose takes cannot be read.
	shapes map[outputOf]uint32 // The usual one of each output that has been judged.
}

type outputOf struct {
	take *Take
	Output
}

// tree returns that of the shot alone.
func (s Reader) tree() *tree {
	return &tree{Reader: s, shots: map[string]Takes{}, closed: map[string]error{}, shapes: map[outputOf]uint32{}}
}

func prefixOf(dir string) string { return strings.TrimPrefix(path.Clean(dir)+"/", "./") }

func (t *tree) holds(at string) bool {
	return filepath.IsLocal(at) && strings.HasPrefix(prefixOf(at), t.held)
}

// load returns a directory's takes.
func (t *tree) load(prefix string) (Takes, error) {
	if all, known := t.shots[prefix]; known {
		return all, t.closed[prefix]
	}
	all, err := t.takesIn(prefix)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(prefix, t.held) && !t.moment.IsZero() {
		all = slices.DeleteFunc(all, func(each *Take) bool { return each.Begun.After(t.moment) })
	}
	t.shots[prefix] = all
	return all, nil
}

// loadAbove loads each directory on a path, but for those whose takes cannot be read.
func (t *tree) loadAbove(at string) error {
	for end := range len(at) + 1 {
		if end > 0 && at[end-1] != '/' {
			continue
		}
		if _, err := t.load(at[:end]); isUnreadable(err) && !isAbsent(err) {
			t.shots[at[:end]], t.closed[at[:end]] = nil, err
		} else if err != nil && !isAbsent(err) {
			return err
		}
	}
	return nil
}

// checkOpen fails if the takes of a directory above a file could not be loaded.
func (t *tree) checkOpen(file string) error {
	for prefix, err := range t.closed {
		if strings.HasPrefix(file, prefix) {
			return err
		}
	}
	return nil
}

// takes returns those that have been loaded, oldest first. Clocks decide only between shots.
func (t *tree) takes() (all Takes) {
	begun := map[*Take]time.Time{}
	for _, prefix := range slices.Sorted(maps.Keys(t.shots)) {
		var latest time.Time
		for _, each := range t.shots[prefix] {
			if each.Begun.After(latest) {
				latest = each.Begun
			}
			all, begun[each] = append(all, each), latest
		}
	}
	slices.SortStableFunc(all, func(a, b *Take) int { return begun[a].Compare(begun[b]) })
	return all
}

// declarersOf returns the takes that declare a file. It loads more shots only if none that it knows does.
func (t *tree) declarersOf(file string) (Takes, error) {
	if known := t.knownDeclarersOf(file); len(known) > 0 {
		return known, nil
	}
	err := t.loadAbove(file)
	return t.knownDeclarersOf(file), err
}

func (t *tree) knownDeclarersOf(file string) (declarers Takes) {
	for end := range len(file) {
		if end > 0 && file[end-1] != '/' {
			continue
		}
		for _, each := range t.shots[file[:end]] {
			if each.declares(file) {
				declarers = append(declarers, each)
			}
		}
	}
	return declarers
}

// grafted is the Source of a directory and of its ancestors, each of which has its own. The embedded one is the directory's.
type grafted struct {
	Source
	grafts []graft // The innermost comes first. The last has the empty prefix.
}

type graft struct {
	prefix string
	Source
}

// at returns the innermost Source that has a path, and the path from there.
func (g grafted) at(p string) (Source, string) {
	p = prefixOf(p)
	found := g.grafts[slices.IndexFunc(g.grafts, func(each graft) bool { return strings.HasPrefix(p, each.prefix) })]
	return found.Source, cmp.Or(strings.TrimSuffix(p[len(found.prefix):], "/"), ".")
}

func (g grafted) Names(dir string) ([]string, error) {
	source, dir := g.at(dir)
	return source.Names(dir)
}

func (g grafted) ReadFile(name string, use func(io.Reader) error) error {
	source, name := g.at(name)
	return source.ReadFile(name, use)
}

func (g grafted) Files(dir string, names []string) ([]control.File, error) {
	source, dir := g.at(dir)
	return source.Files(dir, names)
}

func (g grafted) Tree() frames.Tree { return graftedTree{g.Source.Tree(), g} }

// graftedTree has only the methods that a Source needs.
type graftedTree struct {
	frames.Tree
	sources grafted
}

func (t graftedTree) Read(name string, use func(frames.File) error) error {
	source, name := t.sources.at(name)
	return source.Tree().Read(name, use)
}

func (t graftedTree) Probe(name string, offset uint64) error {
	source, name := t.sources.at(name)
	return source.Tree().Probe(name, offset)
}
