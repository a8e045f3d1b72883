package images

import (
	"cmp"
	"errors"
	"io"
)

// An OpenVDB file is laid out like this. A text or a value has its length before it.
//
//	| magic | format | library version | has offsets | UUID | metadata | number of grids | grids |
//	a grid: | name | type | parent | offset of its start | of its blocks | of its end | ... |
//
// A writer fills in a grid's offsets once it has written the grid.

const (
	vdbStart = " BDV\x00\x00\x00\x00"
	// These formats are known to have that layout.
	firstVDB, lastVDB = 222, 224
)

// ErrUnknownFormat means that there is no telling whether a file is whole.
var ErrUnknownFormat = errors.New("its format cannot be checked")

// CheckCache is Check for geometry and volumes. Of their formats it knows only OpenVDB, unless that was
// written as a stream. For the others it returns ErrUnknownFormat.
func CheckCache(file io.ReaderAt, size int64) error {
	c := newCursor(file, size)
	n := int(min(size, int64(len(vdbStart))))
	if string(c.next(n)) != vdbStart[:n] {
		return cmp.Or(c.err, ErrUnknownFormat)
	}
	format := c.int32()
	c.skip(8)
	if hasOffsets := c.next(1)[0] != 0; !hasOffsets || format < firstVDB || format > lastVDB {
		return cmp.Or(c.err, ErrUnknownFormat)
	}
	c.skip(36)
	skipThree := func() {
		for range 3 {
			c.skip(c.int32())
		}
	}
	for items := c.int32(); items > 0 && c.err == nil; items-- {
		skipThree() // Its name, type and value.
	}
	for grids := c.int32(); grids > 0 && c.err == nil; grids-- {
		skipThree()
		c.skip(16)
		end := c.int64()
		c.skip(end - c.at)
	}
	return c.err
}
