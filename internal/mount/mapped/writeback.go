package mapped

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// A write-back saves all of a page but File.overwritten, which has the changes of this mount's own write() calls. If the
// page has been without the lease, another client may have changed it too. Nothing can tell which bytes should then
// stay, since a program may have written the very values that the page showed. So that write-back fails.

var (
	errMixedPage = fmt.Errorf("another client has changed a page that was written through a mapping: %w", syscall.EIO)
	// ErrCovered is for stores that the kernel has copied a write() over, whose bytes have not gone there.
	ErrCovered = fmt.Errorf("a write that failed or went elsewhere has replaced bytes that were written through a mapping: %w", syscall.EIO)
)

// Handle is the part of a client.File that a write-back uses.
type Handle interface {
	Basis() client.Basis
	ReadAt(ctx context.Context, p []byte, offset int64) (int, error)
	Write(ctx context.Context, w client.Write) (int64, error)
	RefuseWriteBack(err error) error
}

// HoldWriteBacks keeps write-backs waiting until ResumeWriteBacks. It calls beforeWaiting if it has to wait itself.
func (f *File) HoldWriteBacks(beforeWaiting func()) {
	if !f.order.TryLock() {
		beforeWaiting()
		f.order.Lock()
	}
}

// ResumeWriteBacks ends HoldWriteBacks.
func (f *File) ResumeWriteBacks() { f.order.Unlock() }

// HasWaitingWriteBack reports whether a write-back waits for ResumeWriteBacks.
func (f *File) HasWaitingWriteBack() bool { return f.heldUp.Load() > 0 }

// WriteBack saves the mapped writes in some pages. If that fails, the kernel keeps the
// unsaved pages and takes them to be clean, so they are given to discard.
func (f *File) WriteBack(ctx context.Context, h Handle, offset uint64, data []byte, discard func(spans.Span)) error {
	f.heldUp.Add(1)
	f.order.RLock()
	f.heldUp.Add(-1)
	defer f.order.RUnlock()
	all := extent{offset, data}
	for page := range all.span().ByPages {
		if err := f.writeBackPage(ctx, h, all.part(page)); err != nil {
			discard(spans.Of(page.Start, all.span().WholePages().End))
			return err
		}
	}
	return nil
}

// SavePage is WriteBack for one page that the kernel does not send. It calls read for the page's bytes, as far as the kernel has any.
// The handle keeps an error for the program.
func (f *File) SavePage(ctx context.Context, h Handle, offset uint64, discard func(spans.Span), read func() []byte) {
	f.order.Lock()
	defer f.order.Unlock()
	page := extent{offset, read()}
	f.mu.Lock()
	isSaved := len(page.data) == 0 || f.originals[offset].is(page.data)
	f.mu.Unlock()
	if !isSaved && f.writeBackPage(ctx, h, page) != nil {
		discard(page.span().WholePages())
	}
}

// SaveAhead saves bytes that the kernel is about to put into pages. The caller must drop those, as after Overwrite.
// The handle keeps an error for the program, as it does that of a write-back.
func (f *File) SaveAhead(ctx context.Context, h Handle, offset uint64, data []byte) {
	f.order.Lock()
	defer f.order.Unlock()
	all := extent{offset, data}
	_ = save(ctx, h, all, []spans.Span{all.span()}, 0)
	f.Overwrite(all.span())
}

func (f *File) writeBackPage(ctx context.Context, h Handle, page extent) error {
	f.mu.Lock()
	old, parts := f.originals[page.offset], f.overwritten.Gaps(page.span())
	intact := slices.Equal(f.covered.Gaps(page.span()), []spans.Span{page.span()})
	f.mu.Unlock()
	if !intact {
		_ = h.RefuseWriteBack(ErrCovered) // The program hears of that, and the page's other writes are saved.
	}

	basis, err := old.basis, client.ErrOtherBasis
	if basis != 0 {
		err = save(ctx, h, page, parts, basis)
	}
	for errors.Is(err, client.ErrOtherBasis) {
		present, now := h.Basis(), make([]byte, spans.PageSize)
		if _, err = h.ReadAt(ctx, now, int64(page.offset)); err != nil {
			return h.RefuseWriteBack(err)
		}
		if !old.is(now) {
			return h.RefuseWriteBack(errMixedPage)
		}
		basis, err = present, save(ctx, h, page, parts, present)
	}
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.handles > 0 {
			f.originals.put(page, basis, f.drops)
		}
	}
	return err
}

// save writes parts of a page, if the file has the given basis.
func save(ctx context.Context, h Handle, page extent, parts []spans.Span, basis client.Basis) error {
	for _, part := range parts {
		w := client.Write{Data: page.part(part).data, Offset: int64(part.Start), WriteBack: true, Within: true, Basis: basis}
		if _, err := h.Write(ctx, w); err != nil {
			return err
		}
	}
	return nil
}
