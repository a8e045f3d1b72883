package images

import (
	"encoding/binary"
	"slices"
	"strings"
)

// An OpenEXR file is laid out like this (see https://openexr.com, "OpenEXR File Layout"):
//
//	| magic | version and flags | a header for each part | an offset for each chunk | chunks |
//
// A writer fills the table of offsets with zeros at first, and writes the real ones last.

const (
	exrTiled     = 0x200
	exrMultiPart = 0x1000
	exrMaxName   = 255
)

// checkEXR demands that every chunk has an offset, and that the last one ends within the file.
func checkEXR(c *cursor) (_ Shape, whole bool) {
	c.seek(int64(len(exrStart)))
	flags := c.int32()
	parts, shape := exrParts(c, flags)

	// The table ends where the first chunk begins. Using that, we need not know how
	// many chunks each kind of compression and tiling makes.
	first, last := c.size, int64(0)
	for c.at < first {
		offset := c.int64()
		if offset < c.at || offset >= c.size {
			return shape, false
		}
		first, last = min(first, offset), max(last, offset)
	}
	c.seek(last)
	var part int64
	if flags&exrMultiPart != 0 {
		part = c.int32()
	}
	return shape, last > 0 && part >= 0 && part < int64(len(parts)) && exrChunk(c, parts[part])
}

// exrParts reads the headers, and returns the type of each part. The shape has the display window,
// since the data window follows what is in the picture.
func exrParts(c *cursor, flags int64) (types []string, shape Shape) {
	var channels []string
	for name := c.name(); name != ""; name = c.name() {
		kind := "scanlineimage"
		if flags&exrTiled != 0 {
			kind = "tiledimage"
		}
		for ; name != ""; name = c.name() {
			c.name() // The type of the attribute's value.
			size := c.int32()
			switch {
			case name == "type" && size > 0 && size <= exrMaxName:
				kind = string(c.next(int(size)))
			case name == "displayWindow" && size == 16:
				left, top, right, bottom := c.int32(), c.int32(), c.int32(), c.int32()
				shape.Width, shape.Height = right-left+1, bottom-top+1
			case name == "channels":
				channels = append(channels, exrChannels(c)...)
			default:
				c.skip(size)
			}
		}
		types = append(types, kind)
		if flags&exrMultiPart == 0 {
			break
		}
	}
	slices.Sort(channels)
	shape.Channels = strings.Join(channels, ",")
	return types, shape
}

func exrChannels(c *cursor) (names []string) {
	for name := c.name(); name != ""; name = c.name() {
		names = append(names, name)
		c.skip(16) // Its type and sampling.
	}
	return names
}

// exrChunk passes over a chunk, and reports whether it has any data.
func exrChunk(c *cursor, kind string) bool {
	const line, tile = 4, 16 // The sizes of the coordinates with which a chunk begins.
	switch kind {
	case "scanlineimage", "deepscanline":
		c.skip(line)
	case "tiledimage", "deeptile":
		c.skip(tile)
	default:
		return false
	}
	if kind == "scanlineimage" || kind == "tiledimage" {
		size := c.int32()
		c.skip(size)
		return size > 0
	}
	counts, samples := c.int64(), c.int64()
	c.skip(8) // The size of the samples once they are unpacked.
	c.skip(counts)
	c.skip(samples)
	return counts > 0
}

func (c *cursor) int32() int64 { return int64(int32(binary.LittleEndian.Uint32(c.next(4)))) }

func (c *cursor) int64() int64 { return int64(binary.LittleEndian.Uint64(c.next(8))) }

// name reads up to a zero byte.
func (c *cursor) name() string {
	var name []byte
	for b := c.next(1)[0]; b != 0; b = c.next(1)[0] {
		name = append(name, b)
		if len(name) > exrMaxName {
			c.fail(ErrDamaged)
		}
	}
	return string(name)
}
