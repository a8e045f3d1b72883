package history

import (
	"fmt"
	"path"
	"slices"
	"sort"
	"strings"
	"syscall"
)

// The modes with which writers create things.
const (
	FileMode = 0o600
	DirMode  = 0o700
)

// timed is the values that something has had, each from a step on.
type timed[V any] struct {
	from   []int
	values []V
}

func (t *timed[V]) set(step int, value V) {
	if n := len(t.from); n > 0 && t.from[n-1] == step {
		t.values[n-1] = value
		return
	}
	t.from, t.values = append(t.from, step), append(t.values, value)
}

func (t *timed[V]) at(step int) (value V) {
	if n := sort.SearchInts(t.from, step+1); n > 0 {
		value = t.values[n-1]
	}
	return value
}

// during returns the values from step lo to step hi, the zero value included if
// none had been set by lo.
func (t *timed[V]) during(lo, hi int) []V {
	later := t.values[sort.SearchInts(t.from, lo+1):sort.SearchInts(t.from, hi+1)]
	return append([]V{t.at(lo)}, later...)
}

type state struct {
	Entry
	runs    runs
	appends appends
}

// node is a file or a directory, with all of its past.
type node struct {
	states  timed[state]
	entries map[string]*timed[*node]
}

func (n *node) entry(name string) *timed[*node] {
	if n.entries == nil {
		n.entries = map[string]*timed[*node]{}
	}
	if n.entries[name] == nil {
		n.entries[name] = new(timed[*node])
	}
	return n.entries[name]
}

func (n *node) change(step int, edit func(*state)) {
	s := n.states.at(step)
	edit(&s)
	n.states.set(step, s)
}

func (n *node) setRuns(step int, r runs) {
	n.change(step, func(s *state) { s.runs, s.Data = r, r.String() })
}

func (n *node) addLinks(step, count int) {
	if n != nil && n.states.at(step).Mode&syscall.S_IFDIR == 0 {
		n.change(step, func(s *state) { s.Links += count })
	}
}

// model is what a plain file system would hold of one writer's, after each step.
type model struct {
	root    *node
	handles map[int]*node
	logs    map[int]string // The path of each handle that is a log.
}

func newModel() *model {
	m := &model{root: new(node), handles: map[int]*node{}, logs: map[int]string{}}
	for _, dir := range Dirs()[1:] {
		m.place(dir, 0).set(0, new(node))
	}
	return m
}

func (m *model) lookup(name string, step int) *node {
	if name == "." {
		return m.root
	}
	if place := m.place(name, step); place != nil {
		return place.at(step)
	}
	return nil
}

func (m *model) place(name string, step int) *timed[*node] {
	if dir := m.lookup(path.Dir(name), step); dir != nil {
		return dir.entry(path.Base(name))
	}
	return nil
}

// reachable returns what a path can lead to, nil included, if each of its
// names is looked up at some step from lo to hi.
func (m *model) reachable(name string, lo, hi int) []*node {
	if name == "." {
		return []*node{m.root}
	}
	var found []*node
	for _, dir := range m.reachable(path.Dir(name), lo, hi) {
		next := []*node{nil}
		if dir != nil {
			next = dir.entry(path.Base(name)).during(lo, hi)
		}
		for _, n := range next {
			if !slices.Contains(found, n) {
				found = append(found, n)
			}
		}
	}
	return found
}

// listing returns the writer's own entries below a directory.
func (m *model) listing(dir string, step int) map[string]Entry {
	found := map[string]Entry{}
	var walk func(string, *node)
	walk = func(dir string, n *node) {
		for name, entry := range n.entries {
			if child := entry.at(step); child != nil {
				name = strings.TrimPrefix(dir+"/"+name, "./")
				if len(child.states.from) > 0 {
					found[name] = child.states.at(step).Entry
				}
				walk(name, child)
			}
		}
	}
	if top := m.lookup(dir, step); top != nil {
		walk(dir, top)
	}
	return found
}

// apply carries out a call as if it had succeeded.
func (m *model) apply(step int, e *Event) error {
	file := m.handles[e.Handle]
	switch {
	case e.Kind == Fsync || e.Kind == Close || e.Kind == Spawn:
	case e.Kind == OpenLog:
		m.logs[e.Handle] = logOf(e.Path, e.Who)
	case e.Kind == Append && m.logs[e.Handle] != "":
		place := m.place(m.logs[e.Handle], step)
		if place == nil {
			return fmt.Errorf("%v: no such directory", e)
		}
		if place.at(step) == nil {
			place.set(step, new(node))
		}
		place.at(step).change(step, func(s *state) {
			s.appends = s.appends.with(e.N)
			s.Data = s.appends.String()
		})
	case e.Kind == Write && file != nil:
		file.setRuns(step, file.states.at(step).runs.written(e.N, e.Offset, e.Offset+e.Length))
	case e.Kind == Truncate && file != nil:
		file.setRuns(step, file.states.at(step).runs.resized(e.Length))
	default:
		if place := m.place(e.Path, step); place == nil || !m.applyAt(place, step, e) {
			return fmt.Errorf("%v makes no sense after that writer's earlier calls", e)
		}
	}
	return nil
}

func (m *model) applyAt(place *timed[*node], step int, e *Event) bool {
	n := place.at(step)
	if n == nil && (e.Kind == Open || e.Kind == Rewrite || e.Kind == Mkdir) {
		made := Entry{Mode: syscall.S_IFREG | FileMode, Links: 1}
		if e.Kind == Mkdir {
			made = Entry{Mode: syscall.S_IFDIR | DirMode}
		}
		n = new(node)
		n.states.set(step, state{Entry: made})
		place.set(step, n)
	}
	to := m.place(e.To, step)
	if n == nil || to == nil {
		return false
	}
	switch e.Kind {
	case Mkdir:
	case Rewrite:
		n.setRuns(step, nil)
		m.handles[e.Handle] = n
	case Open:
		m.handles[e.Handle] = n
	case Chmod:
		n.change(step, func(s *state) { s.Mode = s.Mode&syscall.S_IFMT | e.Mode })
	case Link:
		n.addLinks(step, 1)
		to.set(step, n)
	case Unlink, Rmdir:
		n.addLinks(step, -1)
		place.set(step, nil)
	case Rename:
		to.at(step).addLinks(step, -1)
		to.set(step, n)
		place.set(step, nil)
	case Exchange:
		place.set(step, to.at(step))
		to.set(step, n)
	default:
		return false
	}
	return true
}
