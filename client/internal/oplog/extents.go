package oplog

import (
	"slices"
	"sort"
)

// Extent is a run of written bytes in one object. The bytes never change, so
// stagers and readers can use them without a lock.
type Extent struct {
	Offset int
	Data   []byte
}

// End returns the offset after the last byte.
func (e Extent) End() int { return e.Offset + len(e.Data) }

// Extents ascend, and are neither empty nor overlapping.
type Extents []Extent

// Put lays data, which is not empty, over the extents. Like append, it may
// reuse the list.
func (e Extents) Put(offset int, data []byte) Extents {
	if n := len(e); n > 0 && e[n-1].End() == offset && adjoin(e[n-1].Data, data) {
		e[n-1].Data = e[n-1].Data[:len(e[n-1].Data)+len(data)]
		return e
	}
	end := offset + len(data)
	first, after := e.overlap(offset, end)
	with := make([]Extent, 0, 3)
	if first < after && e[first].Offset < offset {
		with = append(with, Extent{e[first].Offset, e[first].Data[:offset-e[first].Offset]})
	}
	with = append(with, Extent{offset, data})
	if first < after && e[after-1].End() > end {
		with = append(with, Extent{end, e[after-1].Data[end-e[after-1].Offset:]})
	}
	return slices.Replace(e, first, after, with...)
}

// adjoin reports whether b follows a in the same buffer.
func adjoin(a, b []byte) bool {
	return cap(a) >= len(a)+len(b) && &a[:len(a)+1][len(a)] == &b[0]
}

// overlap returns the indexes [first, after) of the extents that touch [from, to).
func (e Extents) overlap(from, to int) (first, after int) {
	first = sort.Search(len(e), func(i int) bool { return e[i].End() > from })
	after = sort.Search(len(e), func(i int) bool { return e[i].Offset >= to })
	return first, after
}

// Within returns a new list of the bytes in [from, to).
func (e Extents) Within(from, to int) Extents {
	first, after := e.overlap(from, to)
	if from >= to || first >= after {
		return nil
	}
	part := slices.Clone(e[first:after])
	if last := &part[len(part)-1]; last.End() > to {
		last.Data = last.Data[:to-last.Offset]
	}
	if head := &part[0]; head.Offset < from {
		*head = Extent{from, head.Data[from-head.Offset:]}
	}
	return part
}

// Covers reports whether every byte of [from, to) is written.
func (e Extents) Covers(from, to int) bool {
	if from >= to {
		return true
	}
	if e.End() < to {
		return false
	}
	first, after := e.overlap(from, to)
	for _, extent := range e[first:after] {
		if extent.Offset > from {
			return false
		}
		from = extent.End()
	}
	return from >= to
}

// End returns the offset after the last written byte.
func (e Extents) End() int {
	if len(e) == 0 {
		return 0
	}
	return e[len(e)-1].End()
}

// Bytes returns how many bytes are written.
func (e Extents) Bytes() int {
	total := 0
	for _, extent := range e {
		total += len(extent.Data)
	}
	return total
}

// CopyTo writes the extents into a buffer that stands for the object from
// offset on. They must lie inside it.
func (e Extents) CopyTo(buffer []byte, offset int) {
	for _, extent := range e {
		copy(buffer[extent.Offset-offset:], extent.Data)
	}
}
