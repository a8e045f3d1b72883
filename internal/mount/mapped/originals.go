package mapped

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// maxOriginals is a mount's memory for the bytes of originals. Beyond it, they have only a checksum.
const maxOriginals = 256 << 20

var zeroPage = string(make([]byte, spans.PageSize))

// original is a page as it was when the kernel last read it or wrote it back.
type original struct {
	basis client.Basis // While the file has this one, no other client has changed the page.
	sum   uint64
	bytes string // Empty if there was no memory for them.
}

func (o original) is(page []byte) bool {
	return o.bytes == string(page) || o.bytes == "" && o.sum == xxhash.Sum64(page)
}

func (o original) cost() int64 {
	if o.bytes == zeroPage {
		return 0
	}
	return int64(len(o.bytes))
}

// originals has one for each page of a mappable file that the kernel may hold.
type originals struct {
	memory *atomic.Int64       // The bytes that the originals of all files take.
	byPage map[uint64]original // By offset.
}

// put notes what a page holds from some byte on. The rest is as it was.
func (all *originals) put(part extent, basis client.Basis) {
	start := part.span().WholePages().Start
	old, page, partial := all.byPage[start], part.data, uint64(len(part.data)) < spans.PageSize
	if partial {
		page = make([]byte, spans.PageSize)
		copy(page, old.bytes)
		copy(page[part.offset-start:], part.data)
	}
	fresh := original{basis: basis, sum: xxhash.Sum64(page)}
	switch {
	case old.bytes == "" && partial: // The rest is not known.
	case string(page) == zeroPage:
		fresh.bytes = zeroPage
	case old.cost() > 0 || all.memory.Load() < maxOriginals:
		fresh.bytes = string(page)
	}
	all.memory.Add(fresh.cost() - old.cost())
	if all.byPage == nil {
		all.byPage = map[uint64]original{}
	}
	all.byPage[start] = fresh
}

func (all *originals) clear() {
	for _, o := range all.byPage {
		all.memory.Add(-o.cost())
	}
	all.byPage = nil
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
