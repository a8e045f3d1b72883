package sim

import (
	"hash/crc32"
	"maps"
	"slices"
	"syscall"
)

// model is a plain file system in memory, whose snapshots are copies. A clone
// shares its nodes, so they are changed only through edit.
type model struct {
	nodes     tree
	snapshots []snapshot // Oldest first.
	appended  int        // Records in the journal that all workers share.
}

// id names a node. It is also the uid of the real inode, and of its copies, which is
// how they are matched.
type id = uint32

type tree map[id]*node

type node struct {
	uid, mode, gid, links uint32
	rewrites              int
	unnamed               bool // It was made without a name, and has never had one.
	atime                 int64
	target                string
	data                  []byte
	sum                   uint32
	xattrs                map[string]string
	entries               map[string]id
}

type snapshot struct {
	dir   id
	name  string
	nodes tree
}

// place is a name in a directory.
type place struct {
	dir  id
	name string
}

// refusal lists the errnos that would be right. It is empty if the call must succeed.
type refusal []syscall.Errno

func (r *refusal) when(applies bool, errno syscall.Errno) {
	if applies {
		*r = append(*r, errno)
	}
}

func (n *node) is(kind uint32) bool { return n != nil && n.mode&syscall.S_IFMT == kind }
func (n *node) isDir() bool         { return n.is(syscall.S_IFDIR) }

func (m model) clone() model {
	return model{maps.Clone(m.nodes), slices.Clone(m.snapshots), m.appended}
}

func (t tree) edit(i id) *node {
	n := *t[i]
	n.xattrs, n.entries = maps.Clone(n.xattrs), maps.Clone(n.entries)
	t[i] = &n
	return &n
}

// at returns 0 and nil for a free name.
func (t tree) at(p place) (id, *node) {
	i := t[p.dir].entries[p.name]
	return i, t[i]
}

// set makes a name lead to a node, or frees it for 0.
func (t tree) set(p place, i id) {
	if old, _ := t.at(p); old != 0 {
		t.edit(old).links--
		delete(t.edit(p.dir).entries, p.name)
	}
	if i != 0 {
		t.edit(i).links++
		t.edit(p.dir).entries[p.name] = i
	}
}

// walk visits a node and all below it, in order.
func (t tree) walk(i id, path string, visit func(id, string)) {
	visit(i, path)
	for _, name := range slices.Sorted(maps.Keys(t[i].entries)) {
		t.walk(t[i].entries[name], path+"/"+name, visit)
	}
}

func (t tree) holds(top, wanted id) (found bool) {
	t.walk(top, "", func(i id, _ string) { found = found || i == wanted })
	return found
}

func (m *model) add(i id, mode uint32, target string) {
	m.nodes[i] = &node{uid: i, mode: mode, target: target, xattrs: map[string]string{}, entries: map[string]id{}}
}

func (m *model) make(p place, i id, mode uint32, target string) (r refusal) {
	_, taken := m.nodes.at(p)
	if r.when(taken != nil, syscall.EEXIST); r == nil {
		m.add(i, mode, target)
		m.nodes.set(p, i)
	}
	return r
}

func (m *model) link(i id, p place) (r refusal) {
	_, taken := m.nodes.at(p)
	r.when(taken != nil, syscall.EEXIST)
	if r.when(m.nodes[i].isDir(), syscall.EPERM); r == nil {
		m.nodes.set(p, i)
	}
	return r
}

// occupied reports whether a directory has entries or snapshots of its own.
func (m *model) occupied(i id) bool {
	return m.nodes[i].isDir() && len(m.nodes[i].entries) > 0 ||
		slices.ContainsFunc(m.snapshots, func(s snapshot) bool { return s.dir == i })
}

func (m *model) remove(p place, dir bool) (r refusal) {
	i, n := m.nodes.at(p)
	if n == nil {
		return refusal{syscall.ENOENT}
	}
	r.when(dir && !n.isDir(), syscall.ENOTDIR)
	r.when(!dir && n.isDir(), syscall.EISDIR)
	if r.when(dir && m.occupied(i), syscall.ENOTEMPTY); r == nil {
		m.nodes.set(p, 0)
	}
	return r
}

func (m *model) rename(from, to place, noReplace, exchange bool) (r refusal) {
	sourceID, source := m.nodes.at(from)
	targetID, target := m.nodes.at(to)
	if source == nil || exchange && target == nil {
		return refusal{syscall.ENOENT}
	}
	if r.when(noReplace && target != nil, syscall.EEXIST); sourceID == targetID {
		return r
	}
	r.when(m.nodes.holds(sourceID, to.dir), syscall.EINVAL)
	if exchange {
		r.when(m.nodes.holds(targetID, from.dir), syscall.EINVAL)
	} else if target != nil {
		r.when(source.isDir() && !target.isDir(), syscall.ENOTDIR)
		r.when(!source.isDir() && target.isDir(), syscall.EISDIR)
		r.when(m.occupied(targetID), syscall.ENOTEMPTY)
		targetID = 0
	}
	if r == nil {
		m.nodes.set(from, targetID)
		m.nodes.set(to, sourceID)
	}
	return r
}

// rewrite sets a file's size, and then puts bytes at an offset within it.
func (m *model) rewrite(i id, size, offset int, p []byte) {
	n, data := m.nodes.edit(i), make([]byte, size)
	copy(data, n.data)
	copy(data[offset:], p)
	n.data, n.sum = data, crc32.ChecksumIEEE(data)
	n.rewrites++
}

func (m *model) findSnapshot(dir id, name string) int {
	return slices.IndexFunc(m.snapshots, func(s snapshot) bool { return s.dir == dir && s.name == name })
}

func (m *model) createSnapshot(dir id, name string) (r refusal) {
	if r.when(m.findSnapshot(dir, name) >= 0, syscall.EEXIST); r == nil {
		m.snapshots = append(m.snapshots, snapshot{dir, name, maps.Clone(m.nodes)})
	}
	return r
}

func (m *model) deleteSnapshot(dir id, name string) (r refusal) {
	at := m.findSnapshot(dir, name)
	if r.when(at < 0, syscall.ENOENT); r == nil {
		m.snapshots = slices.Delete(m.snapshots, at, at+1)
	}
	return r
}

// holders returns the snapshots that a directory's .snap shows.
func (m *model) holders(dir id) []snapshot {
	return slices.DeleteFunc(slices.Clone(m.snapshots), func(s snapshot) bool { return !s.nodes.holds(s.dir, dir) })
}
