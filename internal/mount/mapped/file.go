// Package mapped saves mapped writes, which are those that programs make through a shared mapping.
//
// The kernel tells a FUSE file system nothing of mmap. A mapped write shows only when the kernel
// writes its page back, and a write-back does not say which bytes of the page were written.
// So the kernel has such pages only under the file's write lease, as far as that can be had (client.File.BeginFill).
// A File keeps what is needed to see that a write-back undoes nobody's later change.
// A Set has the kernel write its files back before a later change enters the client's log (P2).
//
// Nothing here survives a crash.
package mapped

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// File describes the pages of one kernel inode, while it has a mappable handle: one that is
// open for reading and writing. The zero File has none.
type File struct {
	// order is held exclusively by a write() and shared by write-backs, so that
	// the file's contents and overwritten change together. It is locked before mu.
	order  sync.RWMutex
	heldUp atomic.Int32 // The write-backs that wait for order.
	// blocker is the change that holds up the file's write-backs and is in Set.Await, or nil.
	// There is at most one, since the kernel locks the inode for it.
	blocker atomic.Pointer[blocker]

	mu          sync.Mutex // It guards the rest, and nothing waits while holding it.
	handles     int        // The mappable ones. The rest is empty if there are none.
	originals   originals
	overwritten spans.Set // Bytes that no write-back may save, until the kernel reads their page again.
	due         spans.Set // Those of them whose pages the next fsync drops.
	covered     spans.Set // Those of them where a write() that failed may have replaced mapped writes.
	// recentlyRead has the offsets of the pages that were read since a cached write or DropAll last dropped them.
	// They move to dropping during DropAll.
	recentlyRead, dropping map[uint64]bool
	// drops counts those of all pages, as they begin. The kernel has no page whose original is from before keptSince of them.
	drops, keptSince uint64
}

// Open counts a mappable handle. If it is the first, the caller must drop the pages that the kernel has.
func (f *File) Open() (first bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handles++; f.handles == 1 {
		f.originals = originals{}
	}
	return f.handles == 1
}

func (f *File) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.handles--
	if f.handles == 0 {
		f.originals, f.overwritten, f.due, f.covered, f.recentlyRead = nil, nil, nil, nil, nil
	}
}

// IsMappable reports whether the file has a mappable handle.
func (f *File) IsMappable() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.handles > 0
}

// MayHaveWrites reports whether the kernel may have a page that a program can write through a mapping.
func (f *File) MayHaveWrites() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.originals) > 0
}

// MayHaveWritesIn is MayHaveWrites for the page at an offset.
func (f *File) MayHaveWritesIn(page uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, found := f.originals[page]
	return found
}

// PagesBelow returns the offsets of the pages that may have mapped writes, up to some offset.
func (f *File) PagesBelow(end uint64) (offsets []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for offset, o := range f.originals {
		if offset < end && o.drops >= f.keptSince {
			offsets = append(offsets, offset)
		}
	}
	slices.Sort(offsets)
	return offsets
}

// BeginFill comes before the mount reads the bytes for some pages. The kernel asks for
// those only when all their earlier write-backs are over.
func (f *File) BeginFill(s spans.Span) {
	s = s.WholePages()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handles == 0 {
		return
	}
	f.overwritten.Remove(s)
	f.covered.Remove(s)
	if f.recentlyRead == nil {
		f.recentlyRead = map[uint64]bool{}
	}
	for page := range s.ByPages {
		f.recentlyRead[page.Start] = true
	}
}

// Filled notes what the kernel puts into those pages. The basis must be from before the read.
func (f *File) Filled(offset uint64, data []byte, basis client.Basis) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handles == 0 {
		return
	}
	read := extent{offset, data}
	for page := range read.span().ByPages {
		f.originals.put(read.part(page), basis, f.drops)
	}
}

// Patch notes bytes that a cached write() has put into pages. The kernel may since have dropped a page and
// read its old bytes again. So Patch returns the bytes in recently read pages, which the caller must drop.
func (f *File) Patch(offset uint64, data []byte, basis client.Basis) (doubtful spans.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handles == 0 {
		return nil
	}
	copied := extent{offset, data}
	for part := range copied.span().ByPages {
		page := part.WholePages()
		if part == page { // The kernel does not read a page that the write fills.
			f.overwritten.Remove(part)
			f.originals.put(copied.part(part), basis, f.drops)
		} else if old, found := f.originals[page.Start]; found {
			f.originals[page.Start] = original{basis: old.basis, drops: f.drops}
		}
		if f.recentlyRead[page.Start] || f.dropping[page.Start] {
			delete(f.recentlyRead, page.Start)
			f.overwritten.Add(part)
			doubtful.Add(part)
		}
	}
	return doubtful
}

// Overwrite notes bytes that differ in the file from what the pages have. The caller must drop
// those pages, since until then mapped writes to these bytes are not saved.
func (f *File) Overwrite(s spans.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handles > 0 && !s.IsEmpty() {
		f.overwritten.Add(s)
	}
}

// Cover is for a cached write() that is about to fail, or goes elsewhere. It returns the parts that may have
// replaced mapped writes. A write-back of their pages then reports that loss.
func (f *File) Cover(s spans.Span) (parts spans.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for part := range s.ByPages {
		if _, found := f.originals[part.WholePages().Start]; found {
			parts.Add(part)
			f.covered.Add(part)
		}
	}
	return parts
}

// Uncover follows a cached write() that has been accepted.
func (f *File) Uncover(s spans.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.covered.Remove(s)
}

// DropAtFsync keeps a result of Patch for TakeDue.
func (f *File) DropAtFsync(all spans.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range all {
		f.due.Add(s)
	}
}

// TakeDue returns the bytes whose pages an fsync must drop.
func (f *File) TakeDue() (due spans.Set) {
	f.mu.Lock()
	defer f.mu.Unlock()
	due, f.due = f.due, nil
	return due
}

// Truncated notes that the kernel is about to drop all pages by itself. A later cached write
// then need not try to drop one, which may be the page that it keeps locked.
func (f *File) Truncated() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recentlyRead = nil
	f.drops++
	f.keptSince = f.drops
}

// Lengthened comes before the kernel is given a greater size. A truncation that then finds its own size there drops no page, whatever Truncated has noted.
func (f *File) Lengthened() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.keptSince = 0
}

// DropAll calls a function that drops all of the file's pages.
func (f *File) DropAll(drop func()) {
	f.mu.Lock()
	f.recentlyRead, f.dropping = nil, f.recentlyRead
	f.drops++
	began := f.drops
	f.mu.Unlock()
	drop()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dropping, f.keptSince = nil, max(f.keptSince, began)
}
