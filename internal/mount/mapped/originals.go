package mapped

import (
	"github.com/cespare/xxhash/v2"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// original describes a page as it was when the kernel last read it or wrote it back.
type original struct {
	basis client.Basis // While the file has this one, no other client has changed the page.
	sum   uint64       // 0 if it is not known.
	// inherited has the bytes of a page that an earlier release has let the kernel have without the lease. That release would
	// have merged it with other clients' changes, and programs rely on that. It is empty once the page is known to be current.
	inherited string
}

var zeroPage = string(make([]byte, spans.PageSize))

// patched is for a part of the page that a cached write has replaced, or a merge has saved.
func (o original) patched(part extent) original {
	if o.inherited == "" {
		return original{basis: o.basis}
	}
	page := []byte(o.inherited)
	copy(page[part.offset%spans.PageSize:], part.data)
	return original{o.basis, xxhash.Sum64(page), string(page)}
}

// differences narrows parts of an inherited page to the bytes that have changed.
func (o original) differences(page extent, parts []spans.Span) (written spans.Set) {
	for _, part := range parts {
		for at := part.Start; at < part.End; at++ {
			if page.data[at-page.offset] != o.inherited[at-page.offset] {
				written.Add(spans.Of(at, at+1))
			}
		}
	}
	return written
}

func (o original) is(page []byte) bool { return o.sum == xxhash.Sum64(page) }

// originals has one for each page of a mappable file that the kernel may hold, by offset.
type originals map[uint64]original

// put notes a page. The kernel has zeros beyond the bytes that are given.
func (all originals) put(page extent, basis client.Basis) {
	data := page.data
	if uint64(len(data)) < spans.PageSize {
		data = make([]byte, spans.PageSize)
		copy(data, page.data)
	}
	all[page.offset] = original{basis: basis, sum: xxhash.Sum64(data)}
}

// extent is some bytes with their place in a file.
type extent struct {
	offset uint64
	data   []byte
}

func (e extent) span() spans.Span { return spans.At(e.offset, e.data) }

func (e extent) part(s spans.Span) extent {
	return extent{s.Start, e.data[s.Start-e.offset : s.End-e.offset]}
}
