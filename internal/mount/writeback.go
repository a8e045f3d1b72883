package mount

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// A write-back carries whole pages, and does not say which of their bytes were stored to. That
// matters only if the file has changed under the page. The mount knows what its own write()s
// have changed (pages.overwritten). For other clients' changes it keeps each page's original,
// and saves only the bytes that differ from that. Those can be a thousand writes, so a page that
// the other client has left alone is still saved whole.

// maxOriginals is a mount's memory for the bytes of originals. Beyond it, they have only a sum.
const maxOriginals = 256 << 20

var errMixedPage = fmt.Errorf("another client has changed a mapped page, and too much is mapped to tell its bytes from ours: %w", syscall.EIO)

var errCoveredStores = fmt.Errorf("a write that failed has taken the place of stores to a mapping: %w", syscall.EIO)

var (
	sumSeed  = maphash.MakeSeed()
	zeroPage = string(make([]byte, pageSize))
)

// allowance is how many bytes are left.
type allowance struct{ atomic.Int64 }

// original is a page as it was when the kernel last read it or wrote it back.
type original struct {
	basis client.Basis // While the file has this one, no other client has changed the page.
	sum   uint64
	bytes string // Empty if there was no room.
}

func (o original) is(page []byte) bool {
	return o.bytes == string(page) || o.bytes == "" && o.sum == maphash.Bytes(sumSeed, page)
}

func (o original) cost() int64 {
	if o.bytes == zeroPage {
		return 0
	}
	return int64(len(o.bytes))
}

// originals has one for each page of a mappable file that the kernel may hold.
type originals struct {
	copies *allowance
	byPage map[uint64]original // By offset.
}

// put notes what a page holds from some byte on. The rest is as it was.
func (all *originals) put(offset uint64, data []byte, basis client.Basis) {
	start := offset / pageSize * pageSize
	old := all.byPage[start]
	page := data
	if uint64(len(data)) < pageSize {
		page = make([]byte, pageSize)
		copy(page, old.bytes)
		copy(page[offset-start:], data)
	}
	fresh := original{basis: basis, sum: maphash.Bytes(sumSeed, page)}
	switch {
	case old.bytes == "" && uint64(len(data)) < pageSize: // The rest is not known.
	case string(page) == zeroPage:
		fresh.bytes = zeroPage
	case old.cost() > 0 || all.copies.Load() > 0:
		fresh.bytes = string(page)
	}
	all.copies.Add(old.cost() - fresh.cost())
	if all.byPage == nil {
		all.byPage = map[uint64]original{}
	}
	all.byPage[start] = fresh
}

func (all *originals) clear() {
	for _, o := range all.byPage {
		all.copies.Add(o.cost())
	}
	all.byPage = nil
}

// byPages yields the parts of a span that lie in one page each.
func (s span) byPages(yield func(span) bool) {
	for s.start < s.end {
		part := span{s.start, min(s.end, (s.start/pageSize+1)*pageSize)}
		if s.start = part.end; !yield(part) {
			return
		}
	}
}

// extent is some bytes with their place in a file.
type extent struct {
	offset uint64
	data   []byte
}

func (e extent) span() span { return span{e.offset, e.offset + uint64(len(e.data))} }
func (e extent) part(s span) extent {
	return extent{s.start, e.data[s.start-e.offset : s.end-e.offset]}
}

// remember notes pages that the kernel has read.
func (p *pages) remember(read extent, basis client.Basis) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mappable > 0 {
		for page := range read.span().byPages {
			p.originals.put(page.start, read.part(page).data, basis)
		}
	}
}

// patch notes bytes that a cached write has put into pages. Those that it fills, the kernel does not read.
// It returns the bytes that lie in pages that have been read lately, and notes them as overwritten.
func (p *pages) patch(copied extent, basis client.Basis) (doubtful spans) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.end = max(p.end, copied.span().wholePages().end)
	if p.mappable == 0 {
		return nil
	}
	for part := range copied.span().byPages {
		page := part.wholePages()
		if part == page {
			p.overwritten.remove(part)
			p.originals.put(part.start, copied.part(part).data, basis)
		} else if old, found := p.originals.byPage[page.start]; found {
			p.originals.put(part.start, copied.part(part).data, old.basis)
		}
		if p.lately[page.start] || p.dropping[page.start] {
			delete(p.lately, page.start)
			p.overwritten.add(part)
			doubtful.add(part)
		}
	}
	return doubtful
}

// holdWriteBacks returns the open nodes of the request's file, each with pages.order locked.
func (r *request) holdWriteBacks() []*node {
	nodes := r.table.OpenNodes(r.node.ID)
	for _, n := range nodes {
		if !n.pages.order.TryLock() {
			r.kernel.Relieve()
			n.pages.order.Lock()
		}
	}
	return nodes
}

// holdUpWriteBack reports whether one waits for any of the nodes from holdWriteBacks.
func holdUpWriteBack(nodes []*node) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.pages.heldUp.Load() > 0 })
}

// cover notes and returns the parts of a cached write that lie in pages which may have been stored to.
func (p *pages) cover(s span) (parts spans) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for part := range s.byPages {
		if _, found := p.originals.byPage[part.wholePages().start]; found {
			parts.add(part)
			p.covered.add(part)
		}
	}
	return parts
}

// uncover follows a cached write that has been accepted.
func (p *pages) uncover(s span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.covered.remove(s)
}

// overwrite notes bytes that have changed past the pages, and reports whether any page may have
// them. That page must be dropped, since until then stores to those bytes are not saved.
func (p *pages) overwrite(s span) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.end = min(s.end, p.end)
	if p.mappable > 0 && !s.isEmpty() {
		p.overwritten.add(s)
	}
	return !s.isEmpty()
}

func (p *pages) dropAtFsync(all spans) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range all {
		p.due.add(s)
	}
}

func (p *pages) takeDue() (due spans) {
	p.mu.Lock()
	defer p.mu.Unlock()
	due, p.due = p.due, nil
	return due
}

// disown deals with bytes that the kernel takes to be the file's, and that are not. It may need
// the answer to the present request before it can drop them.
func (r *request) disown(s span) {
	f, n := r.fileSystem, r.node
	if n.pages.overwrite(s) {
		n.pages.mirror.Outdate() // So that an open or a lock waits until they are gone.
		go f.forgetPages(n, s)
	}
}

// writeBack takes pages that have been stored to through a mapping. They are everybody's, so
// it goes on even if the caller is killed whose close has made the kernel send them.
func (r *request) writeBack(file *client.File, back extent) error {
	r.kernel.Relieve() // The kernel finishes its write-back inside our answer.
	r.ctx = r.fileSystem.ctx
	p, all := r.node.pages, back.span()
	p.heldUp.Add(1)
	p.order.RLock()
	p.heldUp.Add(-1)
	defer p.order.RUnlock()
	for page := range all.byPages {
		if err := r.writeBackPage(file, back.part(page)); err != nil {
			r.disown(span{page.start, all.wholePages().end}) // The kernel keeps them, and takes them to be clean.
			return err
		}
	}
	// The kernel stops at its own size, and clears the rest of that page. Another client's bytes may belong there.
	if rest := (span{all.end, all.wholePages().end}); !rest.isEmpty() {
		if attr, err := file.Stat(r.ctx, client.Recent); err != nil || attr.Size > rest.start && !p.mirror.Holds(attr) {
			r.disown(rest)
		}
	}
	return nil
}

func (r *request) writeBackPage(file *client.File, page extent) error {
	p := r.node.pages
	p.mu.Lock()
	old, parts := p.originals.byPage[page.offset], p.overwritten.gaps(page.span())
	intact := slices.Equal(p.covered.gaps(page.span()), []span{page.span()})
	p.mu.Unlock()
	if !intact {
		_ = file.RefuseWriteBack(errCoveredStores) // The program hears of that, and the page's other stores are saved.
	}

	basis, err := old.basis, client.ErrOtherBasis
	if basis != 0 {
		err = r.save(file, page, parts, basis)
	}
	for errors.Is(err, client.ErrOtherBasis) {
		present, now := file.Basis(), make([]byte, pageSize)
		if _, err = file.ReadAt(r.ctx, now, int64(page.offset)); err != nil {
			return file.RefuseWriteBack(err)
		}
		switch {
		case old.is(now):
			basis, err = present, r.save(file, page, parts, present)
		case old.bytes == "":
			return file.RefuseWriteBack(errMixedPage)
		default:
			basis, err = old.basis, r.save(file, page, differences(page, parts, old.bytes), 0)
		}
	}
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.originals.put(page.offset, page.data, basis)
	}
	return err
}

// save writes parts of a page, if the file has the given basis or that is 0.
func (r *request) save(file *client.File, page extent, parts []span, basis client.Basis) error {
	for _, part := range parts {
		w := client.Write{Data: page.part(part).data, Offset: int64(part.start), WriteBack: true, Within: true, Basis: basis}
		if _, err := file.Write(r.ctx, w); err != nil {
			return err
		}
	}
	return nil
}

// differences narrows parts of a page to the bytes in which it differs from its original.
func differences(page extent, parts []span, original string) (stored spans) {
	for _, part := range parts {
		for at := part.start; at < part.end; at++ {
			start := at
			for at < part.end && page.data[at-page.offset] != original[at-page.offset] {
				at++
			}
			if start < at {
				stored = append(stored, span{start, at})
			}
		}
	}
	return stored
}
