// Package objectmap is a client's partial copy of a file's object map. All that
// one Map holds belongs to one generation of the file. It does no I/O and takes
// no locks.
package objectmap

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// PageObjects is how many indexes are fetched together.
	PageObjects = 256
	// maxPages bounds the memory for a huge file. It is 16 GiB of data.
	maxPages = 64

	pageBytes = PageObjects * realm.ObjectSize
)

// Map holds some pages of an object map. The objects in it never change.
type Map struct {
	Size  uint64 // Of the file.
	pages map[uint64]page
}

type page map[uint64]*pb.Object

// PageStart returns the first index of the page that holds an index.
func PageStart(index uint64) uint64 { return index - index%PageObjects }

// Get returns an object, which is nil for a hole, if its page is known.
func (m *Map) Get(index uint64) (object *pb.Object, known bool) {
	if index*realm.ObjectSize >= m.Size {
		return nil, true
	}
	objects, known := m.pages[index/PageObjects]
	return objects[index], known
}

// Load adds the page that starts at an index. To make room it forgets the page
// farthest from it, so that the pages of one read can be known together.
func (m *Map) Load(start uint64, objects []*pb.Object) {
	number := start / PageObjects
	loaded := make(page, len(objects))
	for _, object := range objects {
		loaded[object.Index] = object
	}
	if m.pages == nil {
		m.pages = map[uint64]page{}
	}
	m.pages[number] = loaded
	m.shrink(number)
}

func (m *Map) shrink(around uint64) {
	distance := func(number uint64) uint64 { return max(number, around) - min(number, around) }
	for len(m.pages) > maxPages {
		farthest := around
		for number := range m.pages {
			if distance(number) > distance(farthest) {
				farthest = number
			}
		}
		delete(m.pages, farthest)
	}
}

// Apply moves the map on by one generation, as the shard did.
func (m *Map) Apply(change *pb.FileChange) {
	if change.Cut != nil {
		m.Size = min(m.Size, *change.Cut)
		m.punch(*change.Cut, realm.MaxFileSize)
	}
	for _, hole := range change.Holes {
		m.punch(hole.From, hole.To)
	}
	var number uint64
	for _, staged := range change.Objects {
		number = staged.Object.Index / PageObjects
		if m.pages[number] == nil && number*pageBytes >= m.Size {
			if m.pages == nil {
				m.pages = map[uint64]page{}
			}
			m.pages[number] = page{}
		}
		if objects := m.pages[number]; objects != nil {
			objects[staged.Object.Index] = staged.Object
		}
	}
	m.Size = change.Size
	m.shrink(number)
}

// punch removes the bytes from one offset to another, which is the end of an object.
func (m *Map) punch(from, to uint64) {
	for _, objects := range m.pages {
		for index, o := range objects {
			start := index * realm.ObjectSize
			if start >= to {
				continue
			}
			if start >= from {
				delete(objects, index)
			} else if start+uint64(o.Length) > from {
				objects[index] = &pb.Object{Index: index, Version: o.Version, Length: uint32(from - start), Sequence: o.Sequence}
			}
		}
	}
}
