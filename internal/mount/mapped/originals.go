package mapped

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// original describes a page as it was when the kernel last read it or wrote it back.
type original struct {
	basis client.Basis // While the file has this one, no other client has changed the page.
	sum   uint64       // 0 if it is not known.
	drops uint64       // File.drops at that time.
}

func (o original) is(page []byte) bool { return o.sum == sumOf(page) }

// sumOf takes a page to have zeros beyond the bytes that are given, as it has in the kernel.
func sumOf(data []byte) uint64 {
	if uint64(len(data)) < spans.PageSize {
		data = append(slices.Clip(data), make([]byte, spans.PageSize-uint64(len(data)))...)
	}
	return xxhash.Sum64(data)
}

// originals has one for each page of a mappable file that the kernel may hold, by offset.
type originals map[uint64]original

func (all originals) put(page extent, basis client.Basis, drops uint64) {
	all[page.offset] = original{basis, sumOf(page.data), drops}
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
