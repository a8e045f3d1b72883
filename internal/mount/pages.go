package mount

import (
	"cmp"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// The kernel's page cache serves reads and mappings. A write() reaches the mount at
// once, in one of two ways: a cached write goes through the page cache, and a direct
// write goes past it. A store to a mapping reaches the mount later, in a writeback,
// which carries whole pages. Three rules keep the cache and the file the same:
//
//  1. Pages are dropped when the contents have changed by any other route than this
//     kernel inode. That is checked at an open, at a lock, and whenever the kernel asks
//     for attributes, as it does before a read once a second (refresh).
//  2. A direct write drops the pages that it outdates, and a writeback of such a page
//     does not put the old bytes back (data.go).
//  3. Beside a cached write, the kernel must not drop a page that may be mapped. It
//     could read the page again before the write has reached the mount, and later write
//     the old bytes back. It drops all pages when it is told a new mtime, so in that
//     situation it is not told one (vet).

var pageSize = uint64(os.Getpagesize())

// wholePages widens a span to the pages that it touches.
func (s span) wholePages() span {
	return span{s.start / pageSize * pageSize, (s.end + pageSize - 1) / pageSize * pageSize}
}

// access is how a handle uses the page cache.
type access struct {
	direct       bool // Its reads and writes go past the cache.
	cachedWrites bool
	mappable     bool // It allows a shared mapping that can be stored to.
}

// accessFor prefers direct writes, because only their end can always be recognised.
// But the kernel follows only a cached write under O_SYNC with an fsync, and before
// Linux 6.6 it refuses a shared mapping of a direct handle.
func (f *fileSystem) accessFor(flags uint32) access {
	if flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		return access{}
	}
	mappable := flags&syscall.O_ACCMODE == syscall.O_RDWR
	cached := flags&syscall.O_DSYNC != 0 || mappable && !f.kernel.MapsDirectHandles()
	return access{direct: !cached, cachedWrites: cached, mappable: mappable}
}

// pages is what the mount knows of the kernel's cache of one file.
type pages struct {
	mirror client.Mirror
	// refreshing makes a second refresh wait until the first has dropped the pages.
	refreshing sync.Mutex
	// order is held exclusively by a direct write and shared by writebacks, so that
	// the file and `overwritten` change together.
	order sync.RWMutex

	mu                      sync.Mutex // It guards the rest, and nothing waits while holding it.
	handles                 map[uint64]access
	mappable, cachedWriters int    // How many of the handles are so.
	end                     uint64 // The kernel has no page from here on.
	dropping                bool   // The mirror has been renewed, and old pages may still be there.
	// overwritten is what direct writes have changed in pages that the kernel has not
	// read since. It is empty unless some handle is mappable.
	overwritten spans
	told        *fuse.Attr // The attributes with the kernel's mtime, or nil if it is due a new one.
}

// admit sets up the cache for a new handle, and returns the flags for the kernel.
func (f *fileSystem) admit(n *node, handle uint64, flags uint32, attr client.Attr) uint32 {
	p, how := f.table.pagesOf(n), f.accessFor(flags)
	p.mirror.Follow(f.files.get(handle))
	if flags&syscall.O_TRUNC == 0 {
		f.refresh(n, attr)
	} else {
		// The kernel discards all pages itself. Asked to drop them, it would first
		// write back the stores that the truncation must discard.
		f.refreshAttr(n, attr)
		p.mirror.Renew(attr)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.handles[handle] = how
	p.count(how, 1)
	if how.direct {
		return fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_DIRECT_IO
	}
	return fuse.FOPEN_KEEP_CACHE
}

// release forgets a handle. The kernel has finished the writebacks that used it.
func (p *pages) release(handle uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(p.handles[handle], -1)
	delete(p.handles, handle)
	if p.mappable == 0 {
		p.overwritten = nil
	}
}

func (p *pages) count(how access, more int) {
	if how.mappable {
		p.mappable += more
	}
	if how.cachedWrites {
		p.cachedWriters += more
	}
}

func (p *pages) isDirect(handle uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.handles[handle].direct
}

// mayBeMapped reports whether a mapping that can be stored to may have pages.
func (p *pages) mayBeMapped() bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.mappable > 0 && p.end > 0
}

// fill notes that the kernel is putting current bytes into some pages. It does that only
// when all earlier writebacks of those pages are over.
func (p *pages) fill(s span) {
	s = s.wholePages()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end = max(p.end, s.end)
	p.overwritten.remove(s)
}

// overwrite notes a direct write, and reports whether it may have outdated a page.
func (p *pages) overwrite(s span) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.end = min(s.end, p.end)
	if p.mappable > 0 && !s.isEmpty() {
		p.overwritten.add(s)
	}
	return !s.isEmpty()
}

// current returns the parts of a writeback that no direct write has outdated.
func (p *pages) current(s span) []span {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.overwritten.gaps(s)
}

// vet prepares attributes for the kernel, and reports whether it may cache them. If it
// may not, it asks again before the next read or stat, and GetAttr then does what is due.
func (p *pages) vet(attr client.Attr, out *fuse.Attr) bool {
	if p == nil {
		return true
	}
	good := p.mirror.Holds(attr)
	p.mu.Lock()
	defer p.mu.Unlock()
	good = good && !p.dropping || len(p.handles) == 0
	told, atRisk := p.told, p.mappable > 0 && p.cachedWriters > 0
	// Only news of this kernel inode's own writes is held back.
	if !atRisk || !good || told == nil || told.Mode != out.Mode || told.Owner != out.Owner {
		p.told = new(*out)
		return good
	}
	good = told.Mtime == out.Mtime && told.Mtimensec == out.Mtimensec
	out.Mtime, out.Mtimensec = told.Mtime, told.Mtimensec
	return good
}

// revealMtime puts the true mtime into the answer to a stat, if vet has held it back.
// The caller gets the answer, but the kernel does not keep one that crosses an invalidation.
func (r *request) revealMtime(attr client.Attr, out *fuse.AttrOut) {
	seconds, nanoseconds := splitTime(attr.Mtime)
	if out.Mtime != seconds || out.Mtimensec != nanoseconds {
		out.Mtime, out.Mtimensec = seconds, nanoseconds
		r.forgetAttr(r.node)
	}
}

// refresh makes the kernel give up whatever it has of a node that is older than
// attr. It does so before the answer to an open or a lock: the flag that asks
// the kernel to do it afterwards would let a second open slip in between.
func (f *fileSystem) refresh(n *node, attr client.Attr) {
	f.refreshAttr(n, attr)
	f.refreshPages(n, attr)
}

func (f *fileSystem) refreshPages(n *node, attr client.Attr) {
	p := f.table.pagesOf(n)
	f.acquire(&p.refreshing)
	defer p.refreshing.Unlock()
	if p.mirror.Holds(attr) {
		return
	}
	p.mu.Lock()
	cached := p.end > 0
	if len(p.handles) == 0 {
		p.end = 0
	}
	p.dropping, p.told = true, nil
	p.mu.Unlock()

	p.mirror.Renew(attr) // First, so that it follows the writes that are made meanwhile.
	if cached {
		f.kernel.ForgetPages(n.number, 0, 0)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	p.dropping = false
}

func (f *fileSystem) forgetAttr(n *node) { f.kernel.ForgetAttr(n.number) }

// pagesOf gives a file its record of pages, when it is first opened.
func (t *table) pagesOf(n *node) *pages {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.pages == nil {
		n.pages = &pages{handles: map[uint64]access{}}
	}
	return n.pages
}

// openNodes returns the nodes through which a file is open, in the order for locking them.
func (t *table) openNodes(id client.Node) []*node {
	t.mu.Lock()
	defer t.mu.Unlock()
	nodes := slices.DeleteFunc(slices.Clone(t.open[id]), func(n *node) bool { return n.pages == nil })
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(a.number, b.number) })
	return nodes
}

// grew notes a change after which the kernel takes the file to reach `end` at least.
func (t *table) grew(n *node, end uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.attr.Size = max(n.attr.Size, end)
}
