package mount

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/realm"
)

// The kernel always looks up the new name of a rename, with the directory locked. When one
// file is renamed within its directory, the answer decides nothing that the shard does not
// decide again. The kernel only takes a link from the inode that it believes replaced. So
// if nobody here could be counting the links of a file with that name, the lookup is
// answered with whatever the kernel believed, and the answer is not cached.

// renameGap is how soon after a new file's close it pays to look for such a rename.
const renameGap = 20 * time.Millisecond

// precedesRename reports whether a lookup is for the new name of such a rename.
func (r *request) precedesRename(name string) bool {
	saved := r.saved.Load()
	if saved == nil || time.Since(*saved) > renameGap || !r.table.cacheDirs || r.retry != nil ||
		r.node.id.ReadOnly() || name == realm.SnapDir || r.client.SawLinksIn(r.node.id) {
		return false
	}
	from, to := r.thread.RenamesInPlace()
	if to != name || from == name {
		return false
	}
	// In a sticky directory the right to replace a file depends on its owner.
	dir, _ := r.table.beforeCreate(place{r.node, name})
	return dir.Mode&syscall.S_ISVTX == 0 && mayAccess(r.caller, dir, fuse.W_OK|fuse.X_OK) &&
		r.table.holdsFile(r.node, from) && !r.thread.Purpose().Walking
}

func (n *node) isFile() bool { return n.attr.Mode&syscall.S_IFMT == syscall.S_IFREG }

func (t *table) holdsFile(dir *node, name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := dir.dentries[name]
	return e != nil && e.child.isFile()
}

// repeat answers a lookup with what the kernel holds, unless that is in use by other ways.
func (t *table) repeat(dir *node, name string, out *fuse.EntryOut) (status fuse.Status, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := dir.dentries[name]
	if e == nil {
		return fuse.ENOENT, true
	}
	n := e.child
	if !n.isFile() || n.opens > 0 || len(n.edges) > 1 || n.attr.Nlink != 1 {
		return fuse.OK, false
	}
	n.lookups++
	*out = fuse.EntryOut{NodeId: n.number, Attr: n.attr}
	return fuse.OK, true
}
