package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// paths maps each path at or below a node to what it leads to. The top's is "".
func (t tree) paths(top id) map[string]id {
	paths := map[string]id{}
	if top != 0 {
		t.walk(top, "", func(i id, at string) { paths[at] = i })
	}
	return paths
}

func (t tree) members(top id) map[id]bool {
	members := map[id]bool{}
	for _, i := range t.paths(top) {
		members[i] = true
	}
	return members
}

// find is at, for a place that may have no name and then means its directory.
func (t tree) find(p place) id {
	if p.name == "" {
		return p.dir
	}
	return t[p.dir].entries[p.name]
}

// only hides all else of a place's directory, if the place has a name.
func (t tree) only(p place) tree {
	if p.name == "" {
		return t
	}
	dir := &node{mode: syscall.S_IFDIR, entries: map[string]id{}}
	if i := t.find(p); i != 0 {
		dir.entries[p.name] = i
	}
	t = maps.Clone(t)
	t[p.dir] = dir
	return t
}

func (n *node) sameAccess(other *node) bool {
	return n.uid == other.uid && n.mode == other.mode && n.gid == other.gid && maps.Equal(n.xattrs, other.xattrs)
}

func (n *node) sameState(other *node) bool {
	return n.sameAccess(other) && n.rewrites == other.rewrites && n.atime == other.atime
}

// empty takes every name at or below a directory away.
func (t tree) empty(dir id) {
	for _, name := range slices.Sorted(maps.Keys(t[dir].entries)) {
		if child := t[dir].entries[name]; t[child].isDir() {
			t.empty(child)
		}
		t.set(place{dir, name}, 0)
	}
}

// rebuild makes a snapshot's node again, with all below it. Those in `same` stay
// the nodes that they are, and it gains the copies.
func (w *worker) rebuild(old tree, i id, same map[id]id) id {
	t := w.model.nodes
	if same[i] != 0 && !old[i].isDir() {
		return same[i]
	}
	n := *old[i]
	if n.links, n.entries = 0, map[string]id{}; same[i] == 0 {
		same[i] = w.newID()
	} else {
		n.links = t[i].links
	}
	t[same[i]] = &n
	for _, name := range slices.Sorted(maps.Keys(old[i].entries)) {
		t.set(place{same[i], name}, w.rebuild(old, old[i].entries[name], same))
	}
	return same[i]
}

// rollBack builds the whole tree again, where the real one touches only what differs.
func (w *worker) rollBack(p place, s snapshot, undoName string) (r refusal) {
	m := &w.model
	was, now := s.nodes.find(p), m.nodes.find(p)
	before, same := s.nodes.members(was), map[id]id{}
	for i := range m.nodes.members(now) {
		switch n := m.nodes[i]; {
		case n.isDir() && before[i] && p.name == "", !n.isDir() && before[i] && n.sameState(s.nodes[i]) && (p.name == "" || i == was && i == now):
			same[i] = i
		case n.isDir():
			r.when(slices.ContainsFunc(m.snapshots, func(s snapshot) bool { return s.dir == i }), syscall.ENOTEMPTY)
		}
	}
	undoDir := p.dir
	if m.nodes.holds(s.dir, p.dir) {
		undoDir = s.dir
	}
	r.when(was == 0, syscall.ENOENT)
	if r.when(m.findSnapshot(undoDir, undoName) >= 0, syscall.EEXIST); r != nil {
		return r
	}
	m.createSnapshot(undoDir, undoName)
	if m.nodes[now].isDir() {
		m.nodes.empty(now)
	}
	if restored := w.rebuild(s.nodes, was, same); p.name != "" {
		m.nodes.set(p, restored)
	}
	return nil
}

func (w *worker) planForRestores() call {
	return pick(w.random, (*worker).planAny, (*worker).planAny, (*worker).planAny, (*worker).planRename, (*worker).planMake,
		(*worker).planOpen, (*worker).planLink, (*worker).planSetAttr, (*worker).planCreateSnapshot, (*worker).planDeleteSnapshot,
		(*worker).planRollback, (*worker).planRollback, (*worker).planRollback, (*worker).planDiff, (*worker).planDiff, (*worker).planClone)(w)
}

// somePast returns a directory or a name in it, and a snapshot that holds the directory.
func (w *worker) somePast() (dir spot, p place, s snapshot, found bool) {
	held := slices.DeleteFunc(w.spots((*node).isDir), func(dir spot) bool { return len(w.model.holders(dir.id)) == 0 })
	if len(held) == 0 {
		return dir, p, s, false
	}
	if dir = pick(w.random, held...); w.oneIn(2) {
		dir = held[0] // The larger the tree, the more there is to get wrong.
	}
	p, s = place{dir: dir.id}, pick(w.random, w.model.holders(dir.id)...)
	if w.oneIn(4) {
		p.name = pick(w.random, append(slices.Sorted(maps.Keys(s.nodes[dir.id].entries)), "a")...)
	}
	return dir, p, s, true
}

// realSnapshot finds the model's snapshot in the cluster.
func (w *worker) realSnapshot(ctx context.Context, s snapshot, owner spot) (client.Snapshot, error) {
	ref, err := w.resolve(ctx, owner.home, owner.path)
	if err != nil {
		return client.Snapshot{}, mismatch{err}
	}
	found, err := w.client.FindSnapshot(ctx, ref, s.name)
	if err != nil {
		return found, mismatch{err}
	}
	return found, nil
}

// onPast returns a call's action on a place and a snapshot. It goes by the model as it is now.
func (w *worker) onPast(dir spot, p place, s snapshot, do func(context.Context, client.Place, client.Snapshot) error) func(context.Context) error {
	dirs := w.spots((*node).isDir)
	owner := dirs[slices.IndexFunc(dirs, func(o spot) bool { return o.id == s.dir })]
	return w.onNode(dir, func(ctx context.Context, ref client.Node) error {
		found, err := w.realSnapshot(ctx, s, owner)
		if err == nil {
			err = w.syncOthers(ctx)
		}
		if err != nil {
			return err
		}
		return do(ctx, client.Place{Dir: ref, Name: p.name}, found)
	})
}

// planRollback first closes the files in the way. Directed tests leave them open.
func (w *worker) planRollback() call {
	dir, p, s, found := w.somePast()
	if !found {
		return call{}
	}
	inside := w.model.nodes.members(w.model.nodes.find(p))
	if slices.ContainsFunc(w.handles, func(h *handle) bool { return inside[h.id] }) {
		return w.planClose()
	}
	options := client.RestoreOptions{UndoName: fmt.Sprint(ownPrefix, "undo", w.random.IntN(30))}
	c := call{text: fmt.Sprintf("roll %v, name %q, back to %s of %d, keeping %s", dir, p.name, s.name, s.dir, options.UndoName), confirms: true}
	c.do = w.onPast(dir, p, s, func(ctx context.Context, at client.Place, to client.Snapshot) error {
		_, err := w.client.Rollback(ctx, at, to, options)
		if err == nil {
			w.count("rollbacks", 1)
		}
		return err
	})
	c.refusal = w.rollBack(p, s, options.UndoName)
	return c
}

func (w *worker) planClone() call {
	const maxNodes = 40
	dir, p, s, found := w.somePast()
	if !found || len(w.spots(anything))+len(s.nodes.paths(s.nodes.find(p))) > maxNodes {
		return call{}
	}
	to := w.someName()
	c := call{text: fmt.Sprintf("clone %v, name %q, from %s of %d to %v", dir, p.name, s.name, s.dir, to), confirms: true}
	c.do = w.onPast(dir, p, s, func(ctx context.Context, source client.Place, from client.Snapshot) error {
		return w.onPlace(to, func(ctx context.Context, destination client.Place) error {
			err := w.client.Clone(ctx, source, from, destination, client.RestoreOptions{})
			if err == nil {
				w.count("clones", 1)
			}
			return err
		})(ctx)
	})
	c.refusal.when(to.id != 0, syscall.EEXIST)
	if c.refusal.when(s.nodes.find(p) == 0, syscall.ENOENT); c.refusal == nil {
		w.model.nodes.set(to.place, w.rebuild(s.nodes, s.nodes.find(p), map[id]id{}))
	}
	return c
}

func (w *worker) planDiff() call {
	dir, p, from, found := w.somePast()
	if !found {
		return call{}
	}
	holders := w.model.holders(dir.id)
	later := holders[slices.IndexFunc(holders, func(s snapshot) bool { return s.dir == from.dir && s.name == from.name }):]
	to, live := pick(w.random, later...), w.oneIn(2)
	if live {
		to = snapshot{from.dir, from.name, w.model.nodes}
	}
	return call{
		text: fmt.Sprintf("diff %v, name %q, from %s of %d to %s of %d (or live: %v)", dir, p.name, from.name, from.dir, to.name, to.dir, live),
		do: w.onPast(dir, p, from, func(ctx context.Context, at client.Place, first client.Snapshot) error {
			return w.onPast(dir, p, to, func(ctx context.Context, _ client.Place, second client.Snapshot) error {
				if live {
					second.Sequence = 0
				}
				changes, err := w.client.Diff(ctx, at, first.Sequence, second.Sequence, client.DiffOptions{})
				if err != nil {
					return err
				}
				w.count("changes in diffs", len(changes))
				if err := checkDiff(changes, from.nodes.only(p), to.nodes.only(p), dir.id); err != nil {
					return fmt.Errorf("%w in %+v", err, changes)
				}
				return nil
			})(ctx)
		}),
	}
}

// checkDiff passes if the changes turn the old tree into the new, and none is idle.
func checkDiff(changes []client.Change, old, now tree, top id) error {
	was, is := old.paths(top), now.paths(top)
	said := map[client.ChangeKind]map[string]string{client.Added: {}, client.Changed: {}, client.Removed: {}, client.Renamed: {}}
	for _, change := range changes {
		at, from, exists := path.Clean("/"+change.Path), path.Clean("/"+change.From), is
		if at == "/" {
			at = ""
		}
		if said[change.Kind][at] = from; change.Kind == client.Removed {
			exists = was
		}
		if exists[at] == 0 || change.Kind == client.Renamed && was[from] != is[at] {
			return fmt.Errorf("%+v is untrue", change)
		}
	}
	sources, used := map[string]string{}, map[string]bool{}
	for _, at := range slices.Sorted(maps.Keys(is)) {
		if _, added := said[client.Added][at]; added {
			// If the old name has left with its directory, this is a new link to the same file.
			left := slices.ContainsFunc(slices.Collect(maps.Values(said[client.Renamed])), func(from string) bool { return strings.HasPrefix(at, from+"/") })
			if sources[at] = at; was[at] == is[at] && !left {
				return fmt.Errorf("%q was not added", at)
			}
			continue
		}
		sources[at] = at
		if dir, name := path.Split(at); at != "" {
			from := cmp.Or(said[client.Renamed][at], sources[dir[:len(dir)-1]]+"/"+name)
			// A file with several links may come with its directory to a path that another of them had.
			moved := was[at] != is[at] || was[from] == is[at]
			if moved && was[from] != 0 && said[client.Removed][from] == "" {
				sources[at] = from
			}
		}
		used[sources[at]], used[said[client.Renamed][at]] = true, true
		a, b := old[was[sources[at]]], now[is[at]]
		_, changed := said[client.Changed][at]
		switch {
		case a == nil:
			return fmt.Errorf("%q comes from nowhere", at)
		case !changed && (!a.sameAccess(b) || !a.isDir() && (a.sum != b.sum || a.atime != b.atime || a.target != b.target)):
			return fmt.Errorf("the change to %q is missing", at)
		case changed && was[sources[at]] == is[at] && (a.sameState(b) || a.isDir() && a.sameAccess(b)):
			return fmt.Errorf("%q has not changed", at)
		}
	}
	for at := range was {
		if _, removed := said[client.Removed][at]; !removed && !used[at] {
			return fmt.Errorf("the removal of %q is missing", at)
		}
	}
	return nil
}
