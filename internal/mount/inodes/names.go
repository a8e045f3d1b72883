package inodes

import (
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// Place is a name in one node of a directory.
type Place[N Node[N]] struct {
	Dir  N
	Name string
}

// ByID returns the place as the client names it.
func (p Place[N]) ByID() client.Place { return client.Place{Dir: p.Dir.inode().ID, Name: p.Name} }

func (p Place[N]) latest() *Dentry[N] { return p.Dir.inode().children[p.Name] }

// Dentry is a name under which the kernel has been given a node. The table's lock guards it.
type Dentry[N any] struct {
	dir, child *Inode[N]
	name       string
	// checked is the state in which the child's other names were last found to be true.
	checked LinkState
	// linked says that the name has been seen to be true together with all the child's others, and not to be false since.
	linked bool
}

// Node returns what the name leads to.
func (d *Dentry[N]) Node() N { return d.child.self }

func (d *Dentry[N]) byID() client.Place { return client.Place{Dir: d.dir.ID, Name: d.name} }

func (d *Dentry[N]) isLatest() bool { return d.dir.children[d.name] == d }

func (d *Dentry[N]) detach() {
	if d.isLatest() {
		delete(d.dir.children, d.name)
	}
	if d.dir.displaced[d.child.ID] == d {
		delete(d.dir.displaced, d.child.ID)
	}
}

// displace ends the latest answer for a name, which another client has changed.
func (i *Inode[N]) displace(name string) {
	d := i.children[name]
	if d == nil {
		return
	}
	if delete(i.children, name); !d.child.ID.IsDir() || d.child.ID.ReadOnly() {
		return
	}
	if i.displaced == nil {
		i.displaced = map[client.Node]*Dentry[N]{}
	}
	i.displaced[d.child.ID] = d
}

// IsDisplaced reports whether the kernel has been told that a directory's name leads to it no longer.
func (t *Table[N]) IsDisplaced(dir N) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := dir.inode()
	return len(i.names) == 1 && i.names[0].dir.displaced[i.ID] == i.names[0]
}

// FollowReturn has the next lookup give a directory the node that it had under the same name before, if the kernel still
// has that. Its locks then hold again, and a working directory or a bind mount there has its path back.
func (t *Table[N]) FollowReturn(at Place[N], dir client.Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if d := at.Dir.inode().displaced[dir]; d != nil && d.name == at.Name && t.knownLocked(at, dir) == nil {
		if d.detach(); d.child.lookups > 0 && !d.child.moving && !d.child.mayBeDead && len(d.child.names) == 1 && d.child.names[0] == d {
			d.child.addName(d.dir, d.name)
		}
	}
}

// addName makes the node the latest answer for a name.
func (i *Inode[N]) addName(dir *Inode[N], name string) *Dentry[N] {
	d := dir.children[name]
	if d != nil && d.child == i {
		return d
	}
	dir.displace(name)
	i.removeName(dir, name)
	d = &Dentry[N]{dir: dir, name: name, child: i}
	if dir.children == nil {
		dir.children = map[string]*Dentry[N]{}
	}
	dir.children[name] = d
	i.setLinked(false)
	i.names = append(i.names, d)
	i.nameChanges++
	return d
}

func (i *Inode[N]) setLinked(linked bool) {
	if i.ID.Snapshot == 0 {
		for _, d := range i.names {
			d.linked = linked
		}
	}
}

// dropNames is the only way in which a node loses names. Its directories must lose them too, since Forget finds their
// answers only by these, and a later lookup would give the kernel a node that it has forgotten.
func (i *Inode[N]) dropNames(drops func(*Dentry[N]) bool) {
	i.names = slices.DeleteFunc(i.names, func(d *Dentry[N]) bool {
		isDropped := drops(d)
		if isDropped {
			d.detach()
		}
		return isDropped
	})
}

func (i *Inode[N]) dropAllNames() { i.dropNames(func(*Dentry[N]) bool { return true }) }

func (i *Inode[N]) removeName(dir *Inode[N], name string) {
	if i.ID.Snapshot == 0 { // A name in a snapshot has one answer, and a file there may have very many.
		i.dropNames(func(d *Dentry[N]) bool { return d.dir == dir && d.name == name })
	}
}

// Enter counts the answer that a name leads to attr's file or directory, and returns the node
// to give. checked is what UncheckedNames has returned, if those names have proved true.
func (t *Table[N]) Enter(at Place[N], attr client.Attr, checked LinkState) N {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := t.knownLocked(at, attr.Node)
	if i == nil {
		i = t.addLocked(attr)
	}
	if !attr.IsDir() {
		t.usual[i.ID] = i.self
	}
	linked := checked.Simultaneous && checked.nameChanges == i.nameChanges
	checked.Simultaneous = false
	t.enterLocked(at, i).checked = checked
	if linked {
		i.setLinked(true)
	}
	return i.self
}

// EnterOnce is Enter with a new node, which no other lookup will give.
func (t *Table[N]) EnterOnce(at Place[N], attr client.Attr) N {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.enterLocked(at, t.addLocked(attr)).child.self
}

func (t *Table[N]) enterLocked(at Place[N], i *Inode[N]) *Dentry[N] {
	i.lookups++
	i.used, i.picked = time.Now(), false
	return i.addName(at.Dir.inode(), at.Name)
}

// FollowRename has the next lookup of a free name give the node that a directory has open under another name in the same
// parent. The kernel then renames its dentry, which unlike a move to another parent cannot fail. It calls mayFollow, without the lock, only if there is one.
func (t *Table[N]) FollowRename(at Place[N], dir client.Node, mayFollow func(N) bool) {
	for _, n := range t.OpenNodes(dir) {
		i := n.inode()
		isBeside := func() bool {
			return at.latest() == nil && !i.moving && !i.mayBeDead && len(i.names) == 1 && i.names[0].dir == at.Dir.inode()
		}
		t.mu.Lock()
		was := isBeside()
		t.mu.Unlock()
		if !was || !mayFollow(n) {
			continue
		}
		t.mu.Lock()
		if isBeside() && i.lookups > 0 {
			i.dropAllNames()
			i.addName(at.Dir.inode(), at.Name)
		}
		t.mu.Unlock()
	}
}

// Known returns the node that Enter would give, or nil if it would make one.
func (t *Table[N]) Known(at Place[N], id client.Node) (n N) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := t.knownLocked(at, id); i != nil {
		n = i.self
	}
	return n
}

func (t *Table[N]) knownLocked(at Place[N], id client.Node) *Inode[N] {
	if d := at.latest(); id.IsDir() && d != nil && d.child.ID == id && !d.child.mayBeDead {
		return d.child
	}
	if n, found := t.usual[id]; found {
		return n.inode()
	}
	return nil
}

// Missing notes that the kernel is told that a name does not exist.
func (t *Table[N]) Missing(at Place[N]) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at.Dir.inode().displace(at.Name)
}

// Dentry returns the latest answer for a name, or nil.
func (t *Table[N]) Dentry(at Place[N]) *Dentry[N] {
	t.mu.Lock()
	defer t.mu.Unlock()
	return at.latest()
}

// DentryOf returns an answer that gave a node at a place, whether that is still the latest or not.
func (t *Table[N]) DentryOf(n N, at Place[N]) *Dentry[N] {
	t.mu.Lock()
	defer t.mu.Unlock()
	if d := at.latest(); d != nil && d.child == n.inode() {
		return d
	}
	return &Dentry[N]{dir: at.Dir.inode(), name: at.Name, child: n.inode()}
}

// Remove mirrors this mount's own removal or replacement of a name, which may be nil. The kernel marks a directory's node as dead, so
// that it lists nothing and takes no new name. No lookup gives it again, should the directory turn up after all, as by a rollback.
func (t *Table[N]) Remove(d *Dentry[N]) {
	if d != nil && d.child.ID.IsDir() && !d.child.ID.ReadOnly() {
		t.mu.Lock()
		d.child.mayBeDead = true
		t.mu.Unlock()
	}
	t.Move(d, Place[N]{})
}

// Move mirrors what the kernel does to a dentry, which may be nil, after this mount's
// own rename. Given the zero Place, it mirrors a removal.
func (t *Table[N]) Move(d *Dentry[N], to Place[N]) {
	if d == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	d.detach()
	d.child.removeName(d.dir, d.name)
	if d.child.ID.IsDir() && !d.child.ID.ReadOnly() { // It has one dentry, though a revalidation may have found it under another name meanwhile.
		d.child.dropAllNames()
	}
	if to != (Place[N]{}) && d.child.lookups > 0 {
		d.child.addName(to.Dir.inode(), to.Name)
	}
}

// Spare is for a rename that does nothing, because its two paths lead to one name by two
// nodes of one directory. If its target is a directory, the kernel would mark that node as
// removed, though it may be somebody's working directory. So Spare reports that the caller
// must walk again, and sees to it that the second try gets a node that nobody else uses.
func (t *Table[N]) Spare(target *Dentry[N]) (walkAgain bool) {
	if target == nil || !target.child.ID.IsDir() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if target.dir.spared == target.name {
		target.dir.spared = ""
		return false
	}
	target.dir.spared = target.name
	target.detach()
	return true
}

// LinkState changes whenever a file's names may have changed, in the cluster or in the table.
type LinkState struct {
	// Simultaneous is for the caller of UncheckedNames to set, if it has found all the names true at one moment.
	Simultaneous bool

	ctime       int64
	nameChanges uint64
}

// UncheckedNames returns a file's usual node, or nil. It also returns up to limit of that node's
// other names, unless those have been checked in the present state.
func (t *Table[N]) UncheckedNames(at Place[N], attr client.Attr, limit int) (n N, others []client.Place, state LinkState) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, found := t.usual[attr.Node]
	if !found {
		return n, nil, state
	}
	i := n.inode()
	state = LinkState{ctime: attr.Ctime, nameChanges: i.nameChanges}
	if d := at.latest(); d != nil && d.child == i && d.checked == state {
		return n, nil, state
	}
	for _, d := range i.names {
		if len(others) == limit {
			break
		}
		if other := d.byID(); other != at.ByID() && !slices.Contains(others, other) {
			others = append(others, other)
		}
	}
	return n, others, state
}

// NameCount returns how many names a node has been given under, including those that may have gone since.
func (t *Table[N]) NameCount(n N) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(n.inode().names)
}

// OutlivesLinks follows the discovery that some of a node's other names may be false. It reports whether the name at a place was a
// hard link beside those. In that case the file has not moved from one of them to this place, and the name can keep its node.
func (t *Table[N]) OutlivesLinks(at Place[N], n N, lost []client.Place) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := n.inode()
	for _, d := range i.names {
		d.linked = d.linked && !slices.Contains(lost, d.byID())
	}
	i.nameChanges++ // So that no check from before counts.
	d := at.latest()
	return d != nil && d.child == i && d.linked
}

// ForgetNames takes away names of a node that the kernel can no longer be using.
func (t *Table[N]) ForgetNames(n N, former []client.Place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.inode().dropNames(func(d *Dentry[N]) bool { return slices.Contains(former, d.byID()) })
}

// Parent returns the node under which the kernel was last known to have a directory. It
// returns nil for a directory that this mount has removed.
func (t *Table[N]) Parent(dir N) (parent N) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if names := dir.inode().names; len(names) > 0 {
		parent = names[0].dir.self
	}
	return parent
}

// PlaceOf returns the name under which the kernel was last known to have a directory, or the zero Place if this mount has removed it.
func (t *Table[N]) PlaceOf(dir N) client.Place {
	t.mu.Lock()
	defer t.mu.Unlock()
	if names := dir.inode().names; len(names) > 0 {
		return client.Place{Dir: names[0].dir.ID, Name: names[0].name}
	}
	return client.Place{}
}

// NamesUpFrom returns the names by which the kernel was last known to reach a directory, beginning with its own.
func (t *Table[N]) NamesUpFrom(dir N) (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := dir.inode(); len(i.names) > 0 && len(names) <= realm.MaxDepth; i = i.names[0].dir { // Old names can form a circle.
		names = append(names, i.names[0].name)
	}
	return names
}

// NameOf returns a file's newest name in a directory that passes a test, or else any, or the zero Place. Names in other
// directories may be long out of date. The test runs under the table's lock.
func (t *Table[N]) NameOf(file N, prefers func(dir N) bool) (at Place[N]) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, d := range slices.Backward(file.inode().names) {
		if at = (Place[N]{Dir: d.dir.self, Name: d.name}); d.isLatest() && prefers(d.dir.self) {
			break
		}
	}
	return at
}

// DirsAbove returns the inode numbers of all the directories through which the kernel has reached a file.
// It reports false if no such way is left, as when this mount has removed the file.
func (t *Table[N]) DirsAbove(file client.Node) (dirs map[uint64]bool, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var pending []*Inode[N]
	for _, n := range t.open[file] {
		pending = append(pending, n.inode())
	}
	if n, found := t.usual[file]; found {
		pending = append(pending, n.inode())
	}
	dirs = map[uint64]bool{}
	for _, dir := range aboveLocked(pending...) {
		dirs[dir.inode().ID.Ino] = true
	}
	return dirs, dirs[client.Root.Ino]
}

// WithAllAbove returns a node, and those of all the directories through which the kernel has reached it.
func (t *Table[N]) WithAllAbove(n N) []N {
	t.mu.Lock()
	defer t.mu.Unlock()
	return append(aboveLocked(n.inode()), n)
}

func aboveLocked[N any](pending ...*Inode[N]) (dirs []N) {
	for seen := map[*Inode[N]]bool{}; len(pending) > 0; pending = pending[1:] {
		for _, d := range pending[0].names {
			if !seen[d.dir] {
				seen[d.dir], dirs, pending = true, append(dirs, d.dir.self), append(pending, d.dir)
			}
		}
	}
	return dirs
}

// IsIn reports whether the kernel is sure to have a directory's node under the parent that has an inode number.
func (t *Table[N]) IsIn(dir N, parent uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := dir.inode()
	return !i.moving && len(i.names) == 1 && i.names[0].dir.ID.Ino == parent && !i.names[0].dir.ID.ReadOnly()
}

// BeginMove counts an answer that gives a directory's node at a new place, upon which the kernel
// tries to move its dentry there. Until EndMove nobody knows where the dentry is, and no other lookup gives the node.
//
// It does not begin if the kernel has forgotten the node or has it there already, or if the name is taken by another node.
func (t *Table[N]) BeginMove(dir N, to Place[N]) (begun, taken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := dir.inode()
	switch known := t.knownLocked(to, i.ID); {
	case i.lookups == 0, known == i && !i.moving:
		return false, false
	case known != nil && known != i, to.Dir.inode().spared == to.Name:
		return false, true
	}
	for _, d := range i.names {
		d.detach()
	}
	i.moving = true
	i.lookups++
	return true, false
}

// EndMove notes that the kernel has moved a directory's dentry. If the name is the directory's
// true one, and no other node has it by now, lookups give this node again.
func (t *Table[N]) EndMove(dir N, to Place[N], isTrueName bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := dir.inode()
	i.moving = false
	i.dropAllNames() // This mount's own rename may have added one meanwhile.
	if isTrueName && t.knownLocked(to, i.ID) == nil {
		i.addName(to.Dir.inode(), to.Name)
	} else {
		i.names = []*Dentry[N]{{dir: to.Dir.inode(), name: to.Name, child: i}}
	}
}
