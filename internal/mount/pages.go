package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// pages is what the kernel's page cache may hold of a file.
type pages struct {
	used bool // The file has been opened, so there may be some.
	// If pure, none is older than this generation, or holds uncommitted bytes.
	pure       bool
	generation uint64
}

// refresh makes the kernel give up whatever it has of a node that is older than
// attr. It does so before the answer to an open or a lock: the flag that asks
// the kernel to do it afterwards would let a second open slip in between.
func (f *fileSystem) refresh(n *node, attr client.Attr) {
	f.refreshAttr(n, attr)
	if f.table.hasOldPages(n, attr) {
		f.kernel.ForgetPages(n.number)
		f.table.purged(n, attr)
	}
}

func (f *fileSystem) refreshAttr(n *node, attr client.Attr) {
	if f.table.hasOldAttr(n, attr) {
		f.forgetAttr(n)
	}
}

func (f *fileSystem) forgetAttr(n *node) { f.kernel.ForgetAttr(n.number) }

func (t *table) hasOldAttr(n *node, attr client.Attr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.tell(n, attr, now, new(fuse.Attr))
	return now.Before(n.unsureUntil)
}

func (t *table) hasOldPages(n *node, attr client.Attr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	want := pagesOf(attr)
	if !n.pages.used {
		n.pages = want
		return false
	}
	return n.pages != want || !want.pure
}

func pagesOf(attr client.Attr) pages {
	return pages{used: true, pure: !attr.Dirty, generation: attr.Generation}
}

func (t *table) purged(n *node, attr client.Attr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.pages = pagesOf(attr)
}

// wrote notes a write, after which the kernel takes the file to reach `end` at least.
func (t *table) wrote(n *node, end uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.pages, n.unsureUntil = pages{used: true}, time.Now().Add(client.MaxAge)
	n.attr.Size = max(n.attr.Size, end)
}

// misjudged reports whether an open should be turned back for the sake of the
// lookup that follows. The kernel may have checked old permissions. And though it
// can be made to doubt a size, sendfile and copy_file_range use it even so.
func (t *table) misjudged(n *node, attr client.Attr, reads bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.attr.Mode != attr.Mode || n.attr.Uid != attr.UID || n.attr.Gid != attr.GID || reads && n.attr.Size != attr.Size
}

func (t *table) countOpens(n *node, more int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.opens += more
}
