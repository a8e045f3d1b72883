// Package pagecache decides what the kernel may hold of a file, and keeps that true. Nothing in it survives a crash.
//
// Of a file in a snapshot the kernel may hold everything for ever, since that never changes.
//
// Of a live file it may trust no attribute, and as a rule its handles are direct, so the mount answers each stat,
// read and write. But the kernel keeps a size and pages, and uses them without asking: for mappings, for sendfile, and
// for the handles that cannot be direct. It completes the last page with zeros, the padding, and gives
// out a page's bytes as far as its size goes. These rules keep it from giving out padding as the file's bytes:
//
//  1. Before an open, a lock or a cached read goes on, pages that are older than the file are dropped, and the kernel
//     gets the file's size. It also gets that before a stat or a seek to the end returns (follow.go).
//  2. A page is padded only where the kernel's size is known to be no greater. If that cannot be
//     brought about, the read of the page fails with ESTALE (fill.go).
//  3. Padding is dropped before the size rises over it, whether by the mount's doing or by a caller's write (change.go).
//  4. While an open file has pages, no answer to a stat or a lookup changes the size. The caller would go on to clear the
//     pages beyond that size, at a time that the mount cannot know. The mount raises the size by a notification, which clears
//     nothing, and lowers it by a call of its own, whose end it sees (shrink.go). The size does not rise during that call.
//  5. While a mapping can be written, this mount's own changes drop only the pages that they touch, since a page that is dropped
//     while a direct read fills it loses those bytes. The kernel drops all pages when it is told a new mtime, so it is not told one.
//  6. A write-back stops at the kernel's size, and clears the rest of that page. So a page that can be written is filled only
//     once that size covers its bytes. If that cannot be brought about, the read of the page fails (rise.go).
//  7. A truncation, or the call that lowers the size, waits for locked pages, whose fills would wait for it by rules 4 and 6 if the file grew meanwhile.
//     So while pages can be written, the mount keeps the write lease during that call, and holds its own changes back (shrink.go).
//
// The mount knows the kernel's size by bounds, which only a measurement narrows, and never the passing of time.
// One that cannot reach itself cannot measure, and has to trust that the kernel has taken the latest size.
// Package mapped sees to it that old pages do no harm when they are written back.
//
// One thing is beyond the mount. A reader takes a page and then looks at the size, with no lock and no request between.
// If it is preempted there for as long as it takes to drop the page and raise the size, it gives out the padding.
// So where a handle is cached only for speed, readerGrace passes between those two.
package pagecache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// Inode is one inode of the kernel, and the file behind it.
type Inode interface {
	// Stat returns the file's attributes, as new as any that the client has seen.
	Stat(context.Context) (client.Attr, error)
	// DiscardAnswers makes the kernel ignore the attributes in its answers to the stats and lookups so far.
	DiscardAnswers()
	// DropPages waits for the requests that have those pages locked, and for the write-back of those that are dirty.
	DropPages(spans.Span)
	// Shows reports whether the kernel gives out a byte from its pages. It waits while that page is locked and has yet to be read.
	Shows(offset uint64) bool
	// DroppingAll calls a function that drops all of the pages.
	DroppingAll(func())
	// Lengthen raises the size, if that is smaller. Then it waits for whoever has the last page locked.
	Lengthen(size uint64)
	// Shorten makes a lookup, and answers it with a size if stillWanted reports true by then. The kernel takes that size
	// unless something crosses the answer. Then it clears and drops pages, and waits for those that are locked.
	Shorten(size uint64, stillWanted func() bool)
	// KeepLease keeps other clients from changing the file until release is called. It does not wait for one that is silent.
	KeepLease() (release func())
	// OpenGauge fails if the mount cannot reach itself. It includes a DiscardAnswers.
	OpenGauge() (Gauge, error)
	// WhileLocked calls a function while the kernel keeps the inode locked, so that no write and no setattr
	// is under way. It does not call it if the mount cannot reach itself.
	WhileLocked(func())
}

// Gauge reads the kernel's size of an inode, without waiting for anything.
type Gauge interface {
	Size() (uint64, error)
	Close()
}

// Access is how a handle uses the page cache.
type Access struct {
	Direct   bool // Its reads and writes go past the cache.
	Mappable bool // It allows a shared mapping that can be written.
	Reads    bool
	Writes   bool
	Appends  bool
	Confirms bool // It was opened with O_SYNC or O_DSYNC.
	ByChoice bool // It is cached, though it could have been direct.
}

// File is what the mount knows of one inode's size and pages.
type File struct {
	Mirror client.Mirror // Tells whether the pages are as new as the file.

	ctx     context.Context // Ends with the mount.
	inode   Inode
	changes atomic.Int32 // Those between BeginChange and EndChange.
	drops   atomic.Int32 // Those from BeginDrop that are under way.

	refreshing sync.Mutex // Held during a refresh, which waits for the kernel. It is locked before dropping.
	dropping   sync.Mutex // Held while all pages are dropped. It is locked before mu.

	mu      sync.Mutex    // It guards the rest, and nothing waits while holding it.
	changed chan struct{} // Closed when something happens that await may be waiting for. Nil if nobody waits.
	handles map[uint64]Access
	newest  client.Attr // Of all that the mount has passed on.
	told    fuse.Attr   // The answer that had the kernel's mtime.

	mappable  int // How many of the handles are so.
	refreshes int // How many are under way.
	tries     int // How many calls of drops into the kernel are.
	lockWaits int // How many calls of AwaitLock are.
	size      size

	isRiseStalled bool // See AwaitLock.

	end     uint64                // The kernel has no page from here on.
	padding map[spans.Span]uint64 // Where pages may have padding, and by which fill.
	fills   uint64                // Numbers the fills that leave padding.
	stalled []spans.Span          // The pages whose fills wait for a smaller size or a lease. They will read the file afterwards.

	// A reader whose handle is cached by choice may hold padding if isExposed, and dropped padding until heldUntil.
	isExposed bool
	heldUntil time.Time

	shrink      *shrink // Nil unless the size is being measured and lowered.
	cut         *cut    // The latest call of Shorten, until it is over or the kernel is seen to have its size.
	cuts        int     // How many such calls are under way.
	guardedCuts int     // How many of those hold changes back, by rule 7.
	locking     bool    // A call of WhileLocked is.
	unreachable bool    // The latest OpenGauge has failed.
}

// New returns the File of an inode that the kernel is about to make with the given size.
func New(ctx context.Context, inode Inode, initial uint64) *File {
	return &File{ctx: ctx, inode: inode, size: size{low: initial, high: initial, expected: initial}}
}

// Open notes a new handle.
func (f *File) Open(handle uint64, how Access) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handles == nil {
		f.handles = map[uint64]Access{}
	}
	f.handles[handle] = how
	if how.Mappable {
		f.mappable++
	}
}

// Release forgets a handle, and returns how it was opened.
func (f *File) Release(handle uint64) Access {
	f.mu.Lock()
	defer f.mu.Unlock()
	how := f.handles[handle]
	delete(f.handles, handle)
	if how.Mappable {
		f.mappable--
	}
	if f.size.call.handle == handle {
		f.size.call = call{}
	}
	f.isExposed = f.isExposed && f.hasHandleLocked(func(other Access) bool { return other.ByChoice })
	return how
}

// IsDirect reports whether a handle goes past the cache.
func (f *File) IsDirect(handle uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.handles[handle].Direct
}

// ConfirmsDirectly reports whether a handle goes past the cache, and was opened to confirm each write.
func (f *File) ConfirmsDirectly(handle uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.handles[handle].Direct && f.handles[handle].Confirms
}

// IsMappable reports whether a handle allows a shared mapping that can be written.
func (f *File) IsMappable(handle uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.handles[handle].Mappable
}

// IsByChoice reports whether a handle is cached, though it could have been direct.
func (f *File) IsByChoice(handle uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.handles[handle].ByChoice
}

// HasReader reports whether any handle can read.
func (f *File) HasReader() bool {
	return f.hasHandle(func(how Access) bool { return how.Reads })
}

// HasAppender reports whether any handle was opened with O_APPEND.
func (f *File) HasAppender() bool { return f.hasHandle(func(how Access) bool { return how.Appends }) }

// MappableHandle returns the newest of those that allow a shared mapping to be written.
func (f *File) MappableHandle() (newest uint64, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for handle, how := range f.handles {
		if how.Mappable {
			newest = max(newest, handle)
		}
	}
	return newest, newest != 0
}

// MappableHandles returns all of them.
func (f *File) MappableHandles() []uint64 {
	return f.handlesWith(func(how Access) bool { return how.Mappable })
}

// WritingHandles returns all that can write.
func (f *File) WritingHandles() []uint64 {
	return f.handlesWith(func(how Access) bool { return how.Writes })
}

func (f *File) handlesWith(matches func(Access) bool) (all []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for handle, how := range f.handles {
		if matches(how) {
			all = append(all, handle)
		}
	}
	return all
}

// HasPlainWriter reports whether any handle was opened for writing, without O_APPEND.
func (f *File) HasPlainWriter() bool {
	return f.hasHandle(func(how Access) bool { return how.Writes && !how.Appends })
}

func (f *File) hasHandle(matches func(Access) bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hasHandleLocked(matches)
}

func (f *File) hasHandleLocked(matches func(Access) bool) bool {
	for _, how := range f.handles {
		if matches(how) {
			return true
		}
	}
	return false
}

// Opened precedes the answer to an open, from which on its handle can read.
func (f *File) Opened(how Access) { f.update(func() { f.isExposed = f.isExposed || how.ByChoice }) }

// IsCurrent reports whether rule 1 has nothing to do for as long as the file has these attributes and is not opened again.
func (f *File) IsCurrent(attr client.Attr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.handles) == 0 ||
		f.mappable == 0 && f.refreshes == 0 && f.Mirror.Holds(attr) && f.size.low == attr.Size && f.size.high == attr.Size
}

// MayHavePages is false if the kernel has never had a page of the inode.
func (f *File) MayHavePages() bool { return !f.Clip(spans.WholeFile).IsEmpty() }

// Clip returns the part of a span for which the kernel may have pages.
func (f *File) Clip(s spans.Span) spans.Span {
	f.mu.Lock()
	defer f.mu.Unlock()
	return spans.Of(s.Start, min(s.End, f.end))
}

// guardsSizeLocked reports whether rule 4 applies. A mount that cannot reach itself has only answers to lower the size with.
func (f *File) guardsSizeLocked() bool {
	return (f.end > 0 && len(f.handles) > 0 || f.shrink != nil) && !f.unreachable
}

// Tell notes that an answer has these attributes, and applies rule 5 to it. It reports
// whether the caller must make the kernel discard the answer, by rule 4.
func (f *File) Tell(attr client.Attr, answer *fuse.Attr) (discard bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seeLocked(attr)
	guarded := f.guardsSizeLocked()
	// The caller of a stat gets a withheld mtime by an answer that is discarded. That must not
	// be one with new permissions, or one that has to lower the size.
	if f.mappable == 0 || f.told.Mode != answer.Mode || f.told.Owner != answer.Owner || !guarded && attr.Size < f.size.high {
		f.told = *answer
	}
	answer.Mtime, answer.Mtimensec = f.told.Mtime, f.told.Mtimensec
	if guarded {
		return f.size.low != attr.Size || f.size.high != attr.Size
	}
	f.size.allow(attr.Size)
	return false
}

func (f *File) seeLocked(attr client.Attr) {
	if !attr.Precedes(f.newest) {
		f.newest = attr
	}
}

// awaitLocked gives up the lock until a condition holds, or ctx ends.
func (f *File) awaitLocked(ctx context.Context, holds func() bool) {
	for !holds() && ctx.Err() == nil {
		if f.changed == nil {
			f.changed = make(chan struct{})
		}
		changed := f.changed
		f.mu.Unlock()
		await(ctx, changed)
		f.mu.Lock()
	}
}

// update changes the File under its lock, and wakes whoever is in awaitLocked.
func (f *File) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	f.wakeLocked()
}

func (f *File) wakeLocked() {
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
}

func await(ctx context.Context, done <-chan struct{}) {
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// begin runs a task that waits for the kernel. Nothing can interrupt that, so a caller that is killed leaves
// it behind. It ends with the kernel's connection at the latest.
func begin(task func()) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		task()
	}()
	return done
}
