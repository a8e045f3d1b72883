package pagecache

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/mount/spans"
	"github.com/realmfs/realmfs/internal/wire"
)

// maxFillTries bounds how often one fill starts again because the file has been shortened once more.
const maxFillTries = 100

// readerGrace is how long a reader that is not paused may take from finding a page to looking at the size.
const readerGrace = 200 * time.Millisecond

var errTooLong = fmt.Errorf("the file has been shortened, and the kernel keeps a greater size: %w", syscall.ESTALE)

// Fill gets the bytes for some pages, which the kernel has locked, by rule 2. It calls read, perhaps several times,
// which returns how many of the span's bytes the file has. Fill returns the last of those counts.
func (f *File) Fill(ctx context.Context, pages spans.Span, read func() (int, error)) (int, error) {
	f.Touch(pages)
	for range maxFillTries {
		n, err := read()
		if err != nil {
			return 0, err
		}
		accepted, err := f.acceptFill(ctx, pages, pages.Start+uint64(n))
		if accepted || err != nil {
			return n, err
		}
	}
	return 0, errTooLong
}

// Touch notes that the kernel has pages for a span.
func (f *File) Touch(s spans.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.end = max(f.end, s.WholePages().End)
}

// acceptFill reports whether the kernel may have pages whose bytes stop at end. If not, it waits until another try is worthwhile.
func (f *File) acceptFill(ctx context.Context, pages spans.Span, end uint64) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	padding := spans.Of(end, pages.End)
	isSafe := func() bool {
		// Until the kernel has a cut's size, it could lend out bytes that it is about to clear.
		return (padding.IsEmpty() || f.size.high <= end) && (f.cut == nil || pages.End <= f.cut.size)
	}
	if isSafe() {
		f.padLocked(padding)
		return true, nil
	}
	shrink := f.beginShrinkLocked()
	// A write may need one of these pages before it can end. The kernel can do without read-ahead.
	if pages.End-pages.Start > spans.PageSize && max(f.size.call.size, f.size.rise.size, f.size.late) > end {
		return false, errTooLong
	}
	f.stallLocked(pages, func() {
		f.awaitLocked(ctx, func() bool { return isSafe() || f.shrink != shrink })
	})
	if ctx.Err() != nil {
		return false, syscall.EINTR
	}
	return false, shrink.err
}

// Stall calls a function in which a fill waits before it reads the file. No drop waits for its pages meanwhile.
func (f *File) Stall(pages spans.Span, wait func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stallLocked(pages, func() {
		f.mu.Unlock()
		defer f.mu.Lock()
		wait()
	})
}

func (f *File) stallLocked(pages spans.Span, wait func()) {
	f.stalled = append(f.stalled, pages)
	f.wakeLocked()
	wait()
	i := slices.Index(f.stalled, pages)
	f.stalled = slices.Delete(f.stalled, i, i+1)
}

func (f *File) padLocked(padding spans.Span) {
	if padding.IsEmpty() {
		return
	}
	if f.padding == nil {
		f.padding = map[spans.Span]uint64{}
	}
	f.fills++
	f.padding[padding] = f.fills
}

// paddingBelowLocked returns the padding that a size would uncover, wholly or in part.
func (f *File) paddingBelowLocked(size uint64) (found spans.Set) {
	for padding := range f.padding {
		if padding.Start < size {
			found.Add(padding)
		}
	}
	return found
}

// Drop returns once the kernel has no bytes in some spans that were read before the call, or ctx has ended.
func (f *File) Drop(ctx context.Context, all ...spans.Span) { await(ctx, f.BeginDrop(all...)) }

// BeginDrop is Drop in the background. It returns a channel that is closed at the end.
func (f *File) BeginDrop(all ...spans.Span) <-chan struct{} {
	f.drops.Add(1)
	return begin(func() {
		defer f.drops.Add(-1)
		for _, s := range all {
			f.drop(s)
		}
	})
}

// BeginDropAll is BeginDrop for the whole file.
func (f *File) BeginDropAll() <-chan struct{} {
	f.drops.Add(1)
	return begin(func() {
		defer f.drops.Add(-1)
		f.dropAll()
	})
}

func (f *File) dropAll() {
	f.dropping.Lock()
	defer f.dropping.Unlock()
	if f.MayHavePages() {
		f.inode.DroppingAll(func() { f.drop(spans.WholeFile) })
	}
}

// drop does not wait for stalled fills, which may be waiting for its caller. It goes
// around their pages, and so starts again whenever another fill stalls.
func (f *File) drop(s spans.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	earlier, rest := f.fills, spans.Set{s}
	skipStalled := func() (found bool) {
		before := slices.Clone(rest)
		for _, pages := range f.stalled {
			rest.Remove(pages)
		}
		return !slices.Equal(before, rest)
	}
	skipStalled()
	for dropped := false; !dropped; {
		f.tries++
		go func(parts spans.Set) {
			for _, part := range parts {
				f.inode.DropPages(part)
			}
			f.update(func() { dropped, f.tries = true, f.tries-1 })
		}(slices.Clone(rest))
		f.awaitLocked(context.Background(), func() bool { return dropped || skipStalled() })
	}
	pages, before := s.WholePages(), len(f.padding)
	maps.DeleteFunc(f.padding, func(padding spans.Span, fill uint64) bool {
		return fill <= earlier && pages.Start <= padding.Start && padding.End <= pages.End
	})
	if f.isExposed && len(f.padding) < before {
		f.heldUntil = time.Now().Add(readerGrace)
	}
}

// awaitReadersLocked returns once no reader is taken to hold padding that has been dropped. It gives up the lock meanwhile.
func (f *File) awaitReadersLocked(ctx context.Context) {
	if left := time.Until(f.heldUntil); left > 0 {
		f.mu.Unlock()
		defer f.mu.Lock()
		_ = wire.Sleep(ctx, left) // The caller is dying.
	}
}
