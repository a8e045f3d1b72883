package mount

import (
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// What the kernel may hold of a file, and why that is safe.
//
// Of a file in a snapshot it may hold everything for ever, since that never changes.
//
// Of a live file it may trust nothing. Its attributes last for no time, and its handles are
// direct, so each stat, read() and write() is answered here, by the client's own clock. But the
// kernel does keep a size and pages, which it uses without asking: for mappings and sendfile,
// and for the kinds of handle that cannot be direct (accessFor). The mount cannot see
// them, and any answer that should change them may be discarded, if it crosses another.
// So nothing rests on an answer, and these rules hold instead:
//
//  1. Before an open or a lock returns, a cached read begins, or the kernel hears of a
//     greater size, pages that are older than the file are dropped, and then the kernel's size
//     is raised. Both are done by notifications, which it cannot discard (refresh).
//  2. Pages are not filled short of a size that the kernel may have, because it would take
//     the rest for zeros (shortread.go). The mount first lowers that size, and measures it (gauge.go).
//     Nor is the size raised while the kernel may still be clearing pages for a smaller one (cuts.go).
//     A write raises it too, so both rules apply before its answer (overshoot.go).
//  3. A write-back saves only what has been stored. It never lengthens the file, and puts
//     back no byte that a write() or another client has changed since the page was read
//     (writeback.go). So old pages may be seen until rule 1 applies, but do no harm.
//  4. While a mapping can be stored to, this mount's own changes drop only the pages that they
//     touch. A page that is dropped while a system call is filling it loses those bytes. The
//     kernel drops all pages when it is told a new mtime, so it is not told one (steadyMtime).
//
// Two things are beyond the mount. A thread takes a page and then looks at the size, and nothing
// shows whether one is between the two when the size rises. And the kernel drops all pages at each
// mmap of a direct handle.

// access is how a handle uses the page cache.
type access struct {
	direct   bool // Its reads and writes go past the cache.
	mappable bool // It allows a shared mapping that can be stored to.
	reads    bool
}

// accessFor makes a live file's handle direct, with three exceptions. Before Linux 6.6 the kernel
// refuses a shared mapping of a direct handle, so there those that can read are cached.
// Under O_SYNC only a cached write() has an end that can be recognised: an fsync follows it.
// And one that only reads a file whose mapping is in use must not break rule 4 by an mmap.
func (r *request) accessFor(flags uint32) access {
	mode := flags & syscall.O_ACCMODE
	cached := r.node.ID.ReadOnly() ||
		mode != syscall.O_WRONLY && !r.kernel.MapsDirectHandles() ||
		mode != syscall.O_RDONLY && flags&syscall.O_DSYNC != 0 ||
		mode == syscall.O_RDONLY && r.mayHaveMappedWrites(r.node.ID)
	return access{direct: !cached, mappable: mode == syscall.O_RDWR, reads: mode != syscall.O_WRONLY}
}

// pages is what the mount knows of the kernel's cache of one file.
type pages struct {
	mirror client.Mirror
	// refreshing makes a second refresh wait until the first is over.
	refreshing sync.Mutex

	mu        sync.Mutex // It guards the rest, and nothing waits while holding it.
	handles   map[uint64]access
	end       uint64    // The kernel has no page from here on.
	padding   spans.Set // Where it may have zeros from a short read, which a greater size would uncover.
	refreshes int       // How many are under way.
	told      fuse.Attr // The attributes with the kernel's mtime.
}

// admit sets up the cache for a new handle, and returns the flags for the kernel.
func (r *request) admit(handle uint64, flags uint32, attr client.Attr) (uint32, error) {
	n, how := r.node, r.accessFor(flags)
	if !r.table.Open(n, how.mappable) {
		return 0, errWalkAgain
	}
	n.pages.addHandle(handle, how)
	if how.mappable && n.mapped.Open(&r.copies) {
		n.pages.mirror.Outdate() // The pages that are there have no originals.
	}
	n.pages.mirror.Follow(r.files.get(handle))
	r.refreshAttr(n, attr)
	if flags&syscall.O_TRUNC == 0 {
		r.refreshOwn(attr)
	} else {
		// The kernel discards all pages itself, but does not wait for their write-backs.
		for _, other := range r.holdWriteBacks() {
			other.overwrite(spans.WholeFile)
			other.mapped.ResumeWriteBacks()
		}
		n.pages.mirror.Renew(attr)
		n.length.impose(0)
		r.refreshTwins(attr)
	}
	if how.direct {
		return fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_DIRECT_IO, nil
	}
	return fuse.FOPEN_KEEP_CACHE, nil
}

func (p *pages) addHandle(handle uint64, how access) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.handles == nil {
		p.handles = map[uint64]access{}
	}
	p.handles[handle] = how
}

// release forgets a handle. The kernel has finished the write-backs that used it.
func (p *pages) release(handle uint64) access {
	p.mu.Lock()
	defer p.mu.Unlock()
	how := p.handles[handle]
	delete(p.handles, handle)
	return how
}

func (p *pages) isDirect(handle uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.handles[handle].direct
}

// mayHaveMappedWrites reports whether a file may have bytes that only the kernel knows of.
func (f *fileSystem) mayHaveMappedWrites(id client.Node) bool {
	return slices.ContainsFunc(f.table.OpenNodes(id), func(n *node) bool { return n.mapped.MayHaveWrites() })
}

// fill notes that the kernel is putting current bytes into some pages.
func (p *pages) fill(s spans.Span) {
	s = s.WholePages()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end = max(p.end, s.End)
	p.padding.Add(s) // Until the read is over.
}

// copied notes that a cached write has put bytes into pages.
func (p *pages) copied(s spans.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end = max(p.end, s.WholePages().End)
}

// clip returns the part of a span for which the kernel may have pages.
func (p *pages) clip(s spans.Span) spans.Span {
	p.mu.Lock()
	defer p.mu.Unlock()
	return spans.Of(s.Start, min(s.End, p.end))
}

// unpad notes bytes that are known to be the file's or are about to go, and returns the pages that had padding there.
func (p *pages) unpad(s spans.Span) (padded spans.Set) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, part := range spans.Set(p.padding.Gaps(s)).Gaps(s) {
		padded.Add(part.WholePages())
	}
	p.padding.Remove(s)
	return padded
}

// steadyMtime keeps a new mtime out of an answer, by rule 4. One that comes with new
// permissions or a smaller size passes, or revealMtime would make the kernel discard those too.
func (p *pages) steadyMtime(out *fuse.Attr, mappable, shrunk bool) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !mappable || shrunk || p.told.Mode != out.Mode || p.told.Owner != out.Owner {
		p.told = *out
	}
	out.Mtime, out.Mtimensec = p.told.Mtime, p.told.Mtimensec
}

// revealMtime puts the true mtime into the answer to a stat, if it has been held back.
// The caller gets the answer, but the kernel does not keep one that crosses an invalidation.
func (r *request) revealMtime(attr client.Attr, out *fuse.AttrOut) {
	seconds, nanoseconds := splitTime(attr.Mtime)
	if out.Mtime != seconds || out.Mtimensec != nanoseconds {
		out.Mtime, out.Mtimensec = seconds, nanoseconds
		r.forgetAttr(r.node)
	}
}

// prepareAnswer applies rule 1 before the kernel is told a file's attributes. It names a
// handle, and not 0, if it asks before a cached read or a seek to the end.
func (r *request) prepareAnswer(n *node, attr client.Attr, handle uint64) error {
	if attr.IsDir() || attr.Node.ReadOnly() {
		return nil
	}
	l := &n.length
	if l.arrive(r.caller.Pid); !r.table.IsOpen(n) {
		return nil
	}
	// A notification makes the kernel discard this answer, and only an answer can lower its size.
	// A seek and a read go on with the size that it has then, so they get none if that may be too great.
	var due bool
	switch {
	case handle == 0: // Told a smaller size, the kernel would clear the rest of a page that a reader may be copying.
		due = !l.reaches(attr.Size) || l.mayExceed(attr.Size) && n.pages.mayHaveAny()
	case n.pages.isDirect(handle):
		due = !l.reaches(attr.Size) && !l.mayExceed(attr.Size)
	default:
		due = !l.reaches(attr.Size + 1) // Otherwise the size changes, and the kernel drops the pages by itself.
	}
	if due {
		if r.refresh(n, attr); r.ctx.Err() != nil {
			return syscall.EINTR // Given an answer, the killed caller would wait for the same pages in the kernel.
		}
	}
	if l.offer(r.caller.Pid, attr, n.pages.mayHaveAny(), handle != 0) {
		r.void(n)
	}
	return nil
}

// refreshOwn is refresh for an open or a lock.
func (r *request) refreshOwn(attr client.Attr) {
	r.node.length.arrive(r.caller.Pid)
	r.refresh(r.node, attr)
	r.node.length.depart(r.caller.Pid, false)
}

// refresh applies rule 1 to an open node. The kernel may make it wait for the servers, since a
// page stays locked while it is read or written back. A caller that is killed does not wait.
func (r *request) refresh(n *node, attr client.Attr) {
	p := n.pages
	if n.ID.ReadOnly() || p.mirror.Holds(attr) && n.length.reaches(attr.Size) && !p.isRefreshing() {
		return
	}
	done, f := make(chan struct{}), r.fileSystem
	p.countRefreshes(1)
	go func() {
		defer close(done)
		defer p.countRefreshes(-1)
		p.refreshing.Lock()
		defer p.refreshing.Unlock()
		newest := n.length.beginRefresh(attr)
		f.dropOldPages(n, newest)
		f.lengthen(n, newest)
	}()
	select {
	case <-done:
	case <-r.ctx.Done():
	}
}

func (f *fileSystem) dropOldPages(n *node, attr client.Attr) {
	p := n.pages
	if p.mirror.Holds(attr) {
		return
	}
	p.mirror.Renew(attr)                                   // First, so that it follows the writes that are made meanwhile.
	if !p.mayHaveAny() && !n.length.mayExceed(attr.Size) { // In the second case, it begins a new calm.
		return
	}
	n.mapped.DropAll(func() { f.forgetPages(n, spans.WholeFile) })
}

func (p *pages) mayHaveAny() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.end > 0
}

func (p *pages) countRefreshes(more int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refreshes += more
}

func (p *pages) isRefreshing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.refreshes > 0
}

// refreshTwins follows a truncation, of which the kernel tells only the node that it came through.
func (r *request) refreshTwins(attr client.Attr) {
	for _, n := range r.table.OpenNodes(r.node.ID) {
		if n != r.node {
			r.refresh(n, attr)
		}
	}
}

func (f *fileSystem) forgetAttr(n *node) { f.notify(n, func() { f.kernel.ForgetAttr(n.Number) }) }

func (f *fileSystem) forgetPages(n *node, s spans.Span) {
	f.notify(n, func() { f.kernel.ForgetPages(n.Number, int64(s.Start), int64(s.End-s.Start)) })
}
