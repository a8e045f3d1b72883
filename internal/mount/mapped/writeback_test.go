package mapped

import (
	"context"
	"errors"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// fakeHandle is a file of one page.
type fakeHandle struct {
	page    []byte
	basis   client.Basis
	refusal error
}

func (h *fakeHandle) Basis() client.Basis             { return h.basis }
func (h *fakeHandle) RefuseWriteBack(err error) error { h.refusal = err; return err }

func (h *fakeHandle) ReadAt(_ context.Context, p []byte, offset int64) (int, error) {
	return copy(p, h.page[offset:]), nil
}

func (h *fakeHandle) Write(_ context.Context, w client.Write) (int64, error) {
	if w.Basis != 0 && w.Basis != h.basis {
		return 0, client.ErrOtherBasis
	}
	copy(h.page[w.Offset:], w.Data)
	return w.Offset, nil
}

func pageOf(text string) []byte {
	return append([]byte(text), make([]byte, int(spans.PageSize)-len(text))...)
}

// The kernel reads "...", the third byte changes in some way, and the kernel writes back "m..".
func TestAWriteBackUndoesNoOtherChange(t *testing.T) {
	third := spans.Of(2, 3)
	byOtherClient := func(_ *File, h *fakeHandle) { h.page[2], h.basis = 'o', 2 }
	for name, c := range map[string]struct {
		change  func(*File, *fakeHandle)
		want    string
		refusal error
	}{
		"a write of this mount":                {func(f *File, h *fakeHandle) { h.page[2] = 'w'; f.Overwrite(third) }, "m.w", nil},
		"a write that failed":                  {func(f *File, _ *fakeHandle) { f.Cover(third); f.Overwrite(third) }, "m..", ErrCovered},
		"another client":                       {byOtherClient, "..o", errMixedPage},
		"another client, after a cached write": {func(f *File, h *fakeHandle) { f.Patch(1, []byte("."), 1); byOtherClient(f, h) }, "..o", errMixedPage},
		"another page":                         {func(_ *File, h *fakeHandle) { h.basis = 2 }, "m..", nil},
	} {
		t.Run(name, func(t *testing.T) {
			var f File
			h, discarded := &fakeHandle{page: pageOf("..."), basis: 1}, false
			f.Open()
			f.Filled(0, h.page, h.basis)
			c.change(&f, h)
			err := f.WriteBack(t.Context(), h, 0, pageOf("m.."), func(spans.Span) { discarded = true })
			if got := string(h.page[:3]); got != c.want || !errors.Is(h.refusal, c.refusal) || discarded != (got[0] != 'm') || discarded != (err != nil) {
				t.Errorf("the file has %q, the error is %v, the refusal is %v, and the page is discarded: %v", got, err, h.refusal, discarded)
			}
		})
	}
}

func TestAPageMayOutlastATruncationWhoseSizeTheKernelIsGivenMeanwhile(t *testing.T) {
	var f File
	f.Open()
	f.Filled(0, pageOf("..."), 1)
	if f.Truncated(); len(f.PagesBelow(spans.PageSize)) != 0 {
		t.Error("a page that the kernel drops may have mapped writes")
	}
	if f.Lengthened(); len(f.PagesBelow(spans.PageSize)) != 1 {
		t.Error("the next truncation would pass over a page that the kernel has kept")
	}
}
