package pagecache

import (
	"context"
	"maps"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// ownPageLimit bounds a change's wait for pages that it may itself be holding up.
const ownPageLimit = time.Second

// Change is a write, a fallocate or a truncation that the client has accepted, and that is yet to be answered.
type Change struct {
	Handle uint64
	// End is the size to which the kernel will then rise, if it has a smaller one.
	End uint64
	// Written is where the file has new bytes. The kernel chooses an append's place by its own size, so this can end elsewhere.
	// For a change that writes nothing, it is empty and lies at End.
	Written spans.Span
	// HoldsPages says that some pages may not be dropped before the answer. A cached write has put its bytes into
	// the pages, and may keep the last one locked. During a truncation the kernel writes no page back.
	HoldsPages bool
}

// BeginChange comes before a write or a truncation is passed to the client, where it may wait for the servers.
// The kernel's size may be impossible to lower meanwhile, and that is no reason for a fill to fail.
func (f *File) BeginChange(ctx context.Context) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.guardedCuts > 0 { // Rule 7.
		ctx, cancel := context.WithTimeout(ctx, ownPageLimit)
		defer cancel()
		f.awaitLocked(ctx, func() bool { return f.guardedCuts == 0 })
	}
	f.changes.Add(1)
}

// EndChange follows BeginChange when the client has returned.
func (f *File) EndChange() { f.changes.Add(-1) }

// Locked follows a request that the kernel has sent with the inode locked, other than a write. All earlier calls are then over.
func (f *File) Locked() { f.update(func() { f.size.call = call{} }) }

// Changed applies rules 3 and 4 before a change is answered.
func (f *File) Changed(ctx context.Context, c Change) {
	padding := f.noteChange(ctx, c)
	defer f.awaitReadersBelow(ctx, c.End)
	if len(padding) == 0 {
		return
	}
	if f.isRightAfter(ctx, c, padding) {
		f.unpadBelow(c.End)
		return
	}
	if !c.HoldsPages {
		f.Drop(ctx, padding...)
		return
	}
	for _, s := range padding {
		f.dropUnlessHeld(ctx, s)
	}
}

// dropUnlessHeld waits for the drop of some padding for as long as a reader could get that. The change itself can hold up only two kinds
// of page. One that a write keeps locked cannot be read. A dirty one is lent under the lease, so its padding hides nobody's bytes.
func (f *File) dropUnlessHeld(ctx context.Context, padding spans.Span) {
	dropped := f.BeginDrop(padding)
	for !endsSoon(ctx, dropped) && ctx.Err() == nil {
		_, mayBeDirty := f.MappableHandle()
		var shows bool
		if mayBeDirty || !endsSoon(ctx, begin(func() { shows = f.inode.Shows(padding.WholePages().Start) })) || !shows {
			return
		}
	}
}

// endsSoon waits for half of ownPageLimit, in steps, so that a pause of the mount does not count.
func endsSoon(ctx context.Context, done <-chan struct{}) bool {
	for waited := time.Duration(0); waited < ownPageLimit/2 && ctx.Err() == nil; waited += longestPause {
		select {
		case <-done:
			return true
		case <-time.After(longestPause):
		}
	}
	return false
}

func (f *File) awaitReadersBelow(ctx context.Context, size uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if size > f.size.low {
		f.awaitReadersLocked(ctx)
	}
}

func (c Change) patience(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.HoldsPages {
		return context.WithTimeout(ctx, ownPageLimit)
	}
	return ctx, func() {}
}

// noteChange keeps pages from being padded below the change's end, and returns the padding that is there already.
func (f *File) noteChange(ctx context.Context, c Change) spans.Set {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cuts > 0 { // Any answer to a write would also cross the cut, so a busy writer could keep it from being taken.
		ctx, cancel := c.patience(ctx)
		defer cancel()
		f.cancelCutLocked(c.End)
		f.awaitLocked(ctx, func() bool { return f.cuts == 0 })
		f.cancelCutLocked(c.End)
	}
	end := c.End
	if c.Handle == f.size.call.handle { // The pieces of an asynchronous write come in any order.
		end = max(end, f.size.call.size)
	}
	f.size.call = call{size: end, handle: c.Handle}
	f.size.allowRise(c.End)
	return f.paddingBelowLocked(c.End)
}

// isRightAfter reports whether the pages have the file's bytes where a change uncovers their padding.
func (f *File) isRightAfter(ctx context.Context, c Change, padding spans.Set) bool {
	from, to := padding[0].Start, padding[len(padding)-1].End
	if c.Written.End != c.End || !c.HoldsPages && !c.Written.IsEmpty() && to > c.Written.Start {
		return false
	}
	if from >= c.Written.Start {
		return true
	}
	// The change leaves a gap, which has zeros unless another client has written there.
	attr, err := f.inode.Stat(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	return err == nil && f.Mirror.Holds(attr) && f.refreshes == 0
}

func (f *File) unpadBelow(end uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for padding := range maps.Clone(f.padding) {
		if padding.Start < end {
			delete(f.padding, padding)
			f.padLocked(spans.Of(end, padding.End))
		}
	}
}

// Imposed is for an answer whose size the kernel takes whatever crosses it, as that to a setattr or a link.
// It returns the size to put into the answer. By rule 4, only a truncation may have to change the kernel's.
func (f *File) Imposed(attr client.Attr, truncates bool) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seeLocked(attr)
	size := attr.Size
	if !truncates && f.guardsSizeLocked() {
		size = min(max(size, f.size.low), f.size.high)
	}
	f.imposeLocked(size)
	f.size.call = call{size: size, isSetattr: true}
	return size
}

// Emptied is for the answer to an open with O_TRUNC, upon which the kernel discards all pages.
func (f *File) Emptied(attr client.Attr) {
	f.Mirror.Renew(attr)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seeLocked(attr)
	f.imposeLocked(0)
}

func (f *File) imposeLocked(size uint64) {
	f.size.allow(size)
	if f.cut != nil {
		f.cut.cancelled = true
	}
}
