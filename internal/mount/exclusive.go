package mount

import (
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// The kernel looks a name up before it creates it, with the directory locked. Under
// O_EXCL the create asks the same question, and fails if the name is taken. So that
// lookup can say "missing" unasked. FUSE does not tell what a lookup is for, and
// procfs does; whatever does not match exactly is asked as usual.

// precedesCreate reports whether a lookup is for the last name of an open with O_EXCL.
func (r *request) precedesCreate(name string) bool {
	if !r.sawExclusive.Load() || r.retry != nil || r.node.id.ReadOnly() || name == realm.SnapDir {
		return false
	}
	dir, contested := r.table.beforeCreate(place{r.node, name})
	if contested {
		return false
	}
	// Only a whole path shows that no link is on the way, and no file system on top.
	// Without the right to create, the kernel would say EACCES where EEXIST is usual.
	given := r.thread.CreatesExclusively()
	return given != "" && given == path.Join(r.dir, strings.Join(r.table.pathTo(r.node, name), "/")) &&
		mayAccess(r.caller, dir, fuse.W_OK|fuse.X_OK)
}

// noteExclusive follows a create with O_EXCL. A name that was taken is looked up again
// for a while: whoever waits for a lock file should cost the shard reads, not commits.
func (f *fileSystem) noteExclusive(at place, err error) {
	f.sawExclusive.Store(true)
	if client.Errno(err) == syscall.EEXIST {
		f.table.contest(at)
	}
}

func (t *table) contest(at place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.sweep(now)
	t.hot[at] = now.Add(hotTime)
}

// beforeCreate returns a directory's permissions as the kernel has them, and whether
// a name in it may well be taken.
func (t *table) beforeCreate(at place) (dir client.Attr, contested bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	attr := &at.dir.attr
	return client.Attr{Mode: attr.Mode, UID: attr.Uid, GID: attr.Gid}, at.dir.dentries[at.name] != nil || time.Now().Before(t.hot[at])
}
