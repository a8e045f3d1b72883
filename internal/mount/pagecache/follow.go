package pagecache

import (
	"context"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// Need is what a caller of Follow goes on to use.
type Need struct {
	// Pages must be as new as the file. Otherwise they are dropped only if the size has to change.
	Pages bool
	// Size must be the file's own. Otherwise it may stay too great for as long as there are no pages.
	Size bool
	// Nothing says that the caller can do without either, and must not wait behind an append that has stalled.
	Nothing bool
}

// Follow applies rule 1, given attributes that the client has just returned. The kernel may make it wait
// for the servers, since a page stays locked while it is read or written back. It gives up when ctx ends.
// It fails only if the caller needs the size, and that cannot be lowered.
func (f *File) Follow(ctx context.Context, attr client.Attr, need Need) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seeLocked(attr)
	isTooLong := func() bool { return (f.end > 0 || need.Size) && f.size.high > f.newest.Size }
	isOld := !f.Mirror.Holds(attr) || f.refreshes > 0
	rises := f.size.low < attr.Size
	givesUp := func() bool { return need.Nothing && f.isRiseStalled }
	if !givesUp() && (rises || isOld && (need.Pages || isTooLong())) {
		var done bool
		f.refreshes++
		go func() { // It ends with the kernel's connection at the latest.
			f.refresh()
			f.update(func() { done = true })
		}()
		f.awaitLocked(ctx, func() bool { return done || givesUp() })
	}
	if !isTooLong() {
		return nil
	}
	err := f.awaitShorterLocked(ctx)
	if !need.Size || f.unreachable && !rises { // The caller's answer then lowers the size, unless a rise has discarded it.
		return nil
	}
	return err
}

// refresh drops old pages, and then raises the size.
func (f *File) refresh() {
	defer f.update(func() { f.refreshes-- })
	f.refreshing.Lock()
	defer f.refreshing.Unlock()
	f.mu.Lock()
	attr := f.newest
	f.mu.Unlock()
	if !f.Mirror.Holds(attr) {
		f.Mirror.Renew(attr) // First, so that it follows the writes that are made meanwhile.
		f.dropAll()
	}
	f.raise(attr.Size)
}

// raise gives the kernel a size, or the file's if that is smaller by now. Neither a page fault nor a write-back
// asks for the size, so one that is too small gives SIGBUS, and cuts off mapped writes without an error.
func (f *File) raise(size uint64) {
	for {
		padding, rises := f.beginRise(&size)
		if rises {
			break
		} else if len(padding) == 0 {
			return
		}
		attr, err := f.inode.Stat(f.ctx) // The padding may be from a newer and shorter file.
		if err != nil {
			return
		}
		size = min(size, attr.Size)
		for _, s := range padding {
			f.drop(s)
		}
	}
	f.inode.DiscardAnswers() // One with a smaller size may be on its way.
	f.inode.Lengthen(size)
	f.update(func() { f.size.low, f.size.rise = max(f.size.low, f.size.rise.low), rise{} })
}

// beginRise limits a size to the file's, and notes that the kernel is being given it. It does not
// if the kernel has that size already, or if there is padding to drop first, which it then returns.
func (f *File) beginRise(size *uint64) (padding spans.Set, rises bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	isReached := func() bool { return min(*size, f.newest.Size) <= f.size.low }
	if !isReached() {
		f.awaitReadersLocked(f.ctx)
	}
	f.awaitLocked(f.ctx, func() bool { return isReached() || f.cuts == 0 })
	if isReached() {
		return nil, false
	}
	if f.size.call.isSetattr && f.end > 0 && *size > f.size.call.size {
		f.awaitCallLocked()
		f.awaitLocked(f.ctx, func() bool { return f.cuts == 0 })
	}
	*size = min(*size, f.newest.Size)
	padding = f.paddingBelowLocked(*size)
	if len(padding) > 0 || isReached() {
		return padding, false
	}
	alone := f.size.high < *size
	f.size.allowRise(*size)
	f.size.rise = rise{size: *size, low: *size, alone: alone}
	return nil, true
}
