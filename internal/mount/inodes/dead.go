package inodes

import "slices"

// After an rmdir or a rename, the kernel marks as dead the directory that the caller's lookup had found under the removed name.
// Another client may have moved that away in between. It then lives on, but its node lists nothing and takes no new name.
//
// So a directory's node remembers each name that it leaves, in whatever way. A removal counts against the node that has the name,
// and against all that have left it since the caller may have looked. No lookup gives any of them again.

// maxPassers bounds the threads that a former name remembers. One that is forgotten only makes a node seem dead.
const maxPassers = 64

// formerName is an answer that gave a live directory, and is no longer the latest.
type formerName[N any] struct {
	*Dentry[N]
	passers []uint32 // The threads that have asked for the name since, and so are not about to remove the node.
}

// leave ends the latest answer for a name.
func (d *Dentry[N]) leave() {
	delete(d.dir.children, d.name)
	if !d.child.ID.IsDir() || d.child.ID.ReadOnly() || d.child.lookups == 0 {
		return
	}
	if d.dir.leavers == nil {
		d.dir.leavers = map[string][]*formerName[N]{}
	}
	former := &formerName[N]{Dentry: d}
	d.dir.leavers[d.name] = append(d.dir.leavers[d.name], former)
	d.child.formerNames = append(d.child.formerNames, former)
}

// dropFormerNames forgets some of the names that the node has left.
func (i *Inode[N]) dropFormerNames(drops func(*Dentry[N]) bool) {
	i.formerNames = slices.DeleteFunc(i.formerNames, func(f *formerName[N]) bool {
		if !drops(f.Dentry) {
			return false
		}
		rest := slices.DeleteFunc(f.dir.leavers[f.name], func(other *formerName[N]) bool { return other == f })
		if f.dir.leavers[f.name] = rest; len(rest) == 0 {
			delete(f.dir.leavers, f.name)
		}
		return true
	})
}

func (i *Inode[N]) dropAllFormerNames() { i.dropFormerNames(func(*Dentry[N]) bool { return true }) }

// NoteAsked precedes a thread's lookup.
func (t *Table[N]) NoteAsked(at Place[N], thread uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range at.Dir.inode().leavers[at.Name] {
		if !slices.Contains(f.passers, thread) {
			f.passers = append(f.passers[max(0, len(f.passers)+1-maxPassers):], thread)
		}
	}
}

// NoteRemoval follows a thread's rmdir of a name, or its rename onto that. It must precede the Move of the rename's source.
func (t *Table[N]) NoteRemoval(at Place[N], thread uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if d := at.latest(); d != nil && d.child.ID.IsDir() && !d.child.ID.ReadOnly() {
		d.child.mayBeDead = true
	}
	for _, f := range at.Dir.inode().leavers[at.Name] {
		f.child.mayBeDead = f.child.mayBeDead || !slices.Contains(f.passers, thread)
	}
}
