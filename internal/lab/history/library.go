package history

import (
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
)

// A library is an area that all mounts read by path, again and again, and that changes
// seldom. One publisher changes it, in steps that are each atomic and confirmed, and stops
// at the first that fails. As steps, Open makes an empty file, and Write opens Path, fills it
// from its start with Length cells and closes it. Each Write is longer than the one before,
// so a file's size tells its version.
//
// The readings are Stat, Peek and Readdir. Those that the file system refuses with
// NoSuchName, NotAllowed or NoLongerThere have that in Data, since it is an answer and no failure.

// Stat asks for Path's Mode and, if it is a file, for its Length in bytes.
const Stat Kind = "stat"

// The answers to a reading that finds nothing.
const (
	NoSuchName = "ENOENT"
	NotAllowed = "EACCES"
	// NoLongerThere is only for the listing of a directory that had been opened.
	NoLongerThere = "ESTALE"
)

// Item is one file or directory of a library, in one state.
type Item struct {
	// made is the step that made it. That identifies it, whatever its name becomes.
	made     int
	Mode     uint32
	contents runs
}

// IsDir reports whether the item is a directory.
func (i Item) IsDir() bool { return i.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// Library is the states that a library has been in.
type Library struct {
	states    []map[string]Item // After each step, by path. None is ever changed.
	snapshots map[string]int    // The state that each holds.
}

// NewLibrary returns a library before its first step, which makes the directory ".".
func NewLibrary() *Library {
	return &Library{states: []map[string]Item{{}}, snapshots: map[string]int{}}
}

// Latest returns the items after the last step, by path. The caller must not change them.
func (l *Library) Latest() map[string]Item { return l.states[len(l.states)-1] }

// Apply carries out the next step as if it had succeeded.
func (l *Library) Apply(e *Event) {
	old := l.Latest()
	next, item := maps.Clone(old), old[e.Path]
	switch e.Kind {
	case Mkdir:
		next[e.Path] = Item{made: len(l.states), Mode: syscall.S_IFDIR | DirMode}
	case Open:
		next[e.Path] = Item{made: len(l.states), Mode: syscall.S_IFREG | FileMode}
	case Write:
		item.contents = item.contents.written(e.N, 0, e.Length)
		next[e.Path] = item
	case Chmod:
		item.Mode = item.Mode&syscall.S_IFMT | e.Mode
		next[e.Path] = item
	case Unlink, Rmdir:
		delete(next, e.Path)
	case Rename:
		copyTree(next, e.Path, nil, "")
		copyTree(next, e.To, old, e.Path)
	case Exchange:
		copyTree(next, e.Path, old, e.To)
		copyTree(next, e.To, old, e.Path)
	case Snapshot:
		l.snapshots[e.Name] = len(l.states) - 1
	case Rollback:
		next = l.states[l.snapshots[e.Name]] // Only whole libraries are rolled back.
	}
	l.states = append(l.states, next)
}

// copyTree replaces what is at and below a path with what another state has at and below source.
func copyTree(into map[string]Item, at string, from map[string]Item, source string) {
	maps.DeleteFunc(into, func(name string, _ Item) bool { return Within(name, at) })
	for name, item := range from {
		if Within(name, source) {
			into[at+name[len(source):]] = item
		}
	}
}

// find returns where an item is in a state, if it is there at all.
func (l *Library) find(made, state int) (name string, item Item, ok bool) {
	for name, item := range l.states[state] {
		if item.made == made {
			return name, item, true
		}
	}
	return "", Item{}, false
}

// arrival is an item that the walk of a path can reach, and the first state in which it can.
type arrival struct{ made, state int }

// walk is all that can come of following a path.
type walk struct {
	arrivals         []arrival
	missing, refused bool
}

// follow walks a path during the states from lo to hi. The kernel takes one name at a time,
// so each may be looked up in a later state than the one before, in a directory that has moved.
func (l *Library) follow(name string, lo, hi int, ordinary bool) walk {
	w := walk{arrivals: []arrival{{made: 1, state: lo}}}
	if name == "." {
		return w
	}
	for part := range strings.SplitSeq(name, "/") {
		dirs := w.arrivals
		w.arrivals = nil
		for _, dir := range dirs {
			l.enter(&w, dir, part, hi, ordinary)
		}
	}
	return w
}

// enter adds to a walk what a name in a directory can lead to, up to state hi.
func (l *Library) enter(w *walk, dir arrival, part string, hi int, ordinary bool) {
	const othersMaySearch = 0o001
	admitted := !ordinary
	for state := dir.state; state <= hi; state++ {
		at, item, exists := l.find(dir.made, state)
		if !exists {
			w.missing = true
			continue
		}
		if item.Mode&othersMaySearch != 0 {
			admitted = true
		} else if ordinary {
			w.refused = true
		}
		child, exists := l.states[state][path.Join(at, part)]
		known := slices.ContainsFunc(w.arrivals, func(a arrival) bool { return a.made == child.made && a.state <= state })
		switch {
		case !admitted:
		case !exists:
			w.missing = true
		case !known:
			w.arrivals = append(w.arrivals, arrival{child.made, state})
		}
	}
}

// versions returns what an item has been from its arrival to state hi, and whether it was removed meanwhile.
func (l *Library) versions(a arrival, hi int) (all []Item, removed bool) {
	for state := a.state; state <= hi; state++ {
		_, item, exists := l.find(a.made, state)
		if exists {
			all = append(all, item)
		}
		removed = removed || !exists
	}
	return all, removed
}

// names counts, for each name, in how many states from its arrival to hi a directory has it.
func (l *Library) names(dir arrival, hi int) map[string]int {
	counts := map[string]int{}
	for state := dir.state; state <= hi; state++ {
		at, _, exists := l.find(dir.made, state)
		for name := range l.states[state] {
			if exists && name != "." && path.Dir(name) == at {
				counts[path.Base(name)]++
			}
		}
	}
	return counts
}
