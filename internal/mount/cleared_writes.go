package mount

import (
	"bytes"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// From Linux 6.16 on, a write-back clears the last page beyond the kernel's size. Some kernels, such as 6.18, do so even if a cached write has copied
// bytes there that it has yet to send, or for which the size has yet to rise. So such a write drops that page, and if
// that has been written back during the call, the bytes are read again from the caller's memory. If they cannot be, the write gets EINTR.

// lastPage is what the mount knows of the page in which the kernel's size lies.
type lastPage struct {
	mu      sync.Mutex
	cleared spans.Span // By a write-back, since the inode's lock has last been passed on.
	dropped spans.Span // The page, if a write has dropped it and nothing has filled it since.
}

func (p *lastPage) noteCleared(s spans.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cleared = s
}

func (p *lastPage) noteFilled(s spans.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.Start <= p.dropped.Start && p.dropped.End <= s.End {
		p.dropped = spans.Span{}
	}
}

// beginDrop reports false if the kernel cannot have read a page. A write keeps such a page locked.
func (p *lastPage) beginDrop(page spans.Span) (isNeeded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isNeeded, p.dropped = p.dropped != page, page
	return isNeeded
}

func (p *lastPage) clearedOf(s spans.Span) spans.Span {
	p.mu.Lock()
	defer p.mu.Unlock()
	return spans.Of(max(s.Start, p.cleared.Start), min(s.End, p.cleared.End))
}

// restoreCleared corrects the bytes of a piece, before the client sees them.
func (r *request) restoreCleared(in *fuse.WriteIn, data []byte) error {
	if in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 || !r.kernel.ClearsAtWriteBacks() {
		return nil
	}
	copied := spans.At(in.Offset, data)
	r.node.lastPage.noteFilled(copied)
	r.dropLastPage(copied)
	cleared := r.node.lastPage.clearedOf(copied)
	if cleared.IsEmpty() {
		return nil
	}
	from, to := cleared.Start-in.Offset, cleared.End-in.Offset
	if !slices.Contains(data[from:to], 0) {
		return nil
	}
	call, thread, offset := r.systemCall(), in.Pid, in.Offset
	w, _ := within(lookLimit, func() (caller.Write, bool) { return caller.CurrentWrite(thread) })
	start := w.Offset
	if w.Appends || start > offset { // The last page has an append's first piece.
		start = offset
	}
	source, err := r.readSource(call, start, cleared.End-start)
	if err != nil || start+uint64(len(source)) != cleared.End || !bytes.HasPrefix(source[offset-start:], data[:from]) {
		return syscall.EINTR
	}
	copy(data[from:to], source[cleared.Start-start:])
	return nil
}

// dropLastPage does so if a piece reaches into it beyond the kernel's size, and it may have stores.
func (r *request) dropLastPage(copied spans.Span) {
	n := r.node
	if !n.mapped.MayHaveWrites() || n.pages.Reaches(copied.End) {
		return
	}
	fd, err := r.openOften(n)
	if err != nil {
		return
	}
	size, err := gauge(fd).Size()
	gauge(fd).Close()
	page := spans.Of(size, size+1).WholePages()
	if err == nil && size > page.Start && size < copied.End && copied.Start < page.End && n.mapped.MayHaveWritesIn(page.Start) && n.lastPage.beginDrop(page) {
		r.dropUnlessLocked(spans.Set{page})
	}
}
