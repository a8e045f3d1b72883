package images

import (
	"encoding/binary"
	"fmt"
)

// maxTIFFValues bounds the work for one file, whose directories may form a loop, or
// all name the same long list.
const maxTIFFValues = 1 << 24

// tiffSizes gives the size of one value of each type. Readers skip the other types.
var tiffSizes = map[uint64]uint64{1: 1, 2: 1, 3: 2, 4: 4, 5: 8, 6: 1, 7: 1, 8: 2, 9: 4, 10: 8, 11: 4, 12: 8, 13: 4, 16: 8, 17: 8, 18: 8}

// The tags that say how many pixels there are, and where.
const (
	imageWidth, imageLength, samplesPerPixel = 256, 257, 277

	stripOffsets, stripLengths = 273, 279
	tileOffsets, tileLengths   = 324, 325
)

type tiff struct {
	*cursor
	order binary.ByteOrder
	word  uint64 // The size of an offset: 4, or 8 in a BigTIFF.
	left  uint64 // Of maxTIFFValues.
	shape Shape  // That of the first image.
}

// checkTIFF demands that each directory, each of its values, and each strip or tile
// lies within the file. A writer fills in the first directory's offset last.
func checkTIFF(c *cursor, order binary.ByteOrder) (_ Shape, whole bool) {
	t := tiff{cursor: c, order: order, word: 4, left: maxTIFFValues}
	c.seek(2)
	const bigTIFF = 43
	if t.number(2) == bigTIFF {
		t.word = 8
		c.skip(4)
	}
	for next, pages := t.number(t.word), 1; next != 0 && c.err == nil; pages++ {
		if next, whole = t.directory(next); !whole || next == 0 {
			if pages > 1 { // A writer that stops after a page leaves a sound file, so only the other frames can tell.
				t.shape.Channels += fmt.Sprintf(", in %d pages", pages)
			}
			return t.shape, whole
		}
	}
	return t.shape, false
}

func (t *tiff) number(size uint64) uint64 {
	data := t.next(int(size))
	switch size {
	case 1:
		return uint64(data[0])
	case 2:
		return uint64(t.order.Uint16(data))
	case 4:
		return uint64(t.order.Uint32(data))
	}
	return t.order.Uint64(data)
}

// holds reports whether the file has count values of that size at the offset.
func (t *tiff) holds(offset, count, size uint64) bool {
	if offset > uint64(t.size) || count > (uint64(t.size)-offset)/size {
		return false
	}
	t.end = max(t.end, int64(offset+count*size))
	return true
}

// spend reports whether that many more values may be read.
func (t *tiff) spend(count uint64) bool {
	allowed := count <= t.left
	t.left -= min(count, t.left)
	return allowed
}

// tiffField says where a tag's values are.
type tiffField struct{ offset, count, size uint64 }

// directory checks one image, and returns the offset of the next one's directory, or 0.
func (t *tiff) directory(offset uint64) (next uint64, whole bool) {
	if !t.holds(offset, 1, 1) {
		return 0, false
	}
	t.seek(int64(offset))
	countSize := uint64(2)
	if t.word == 8 {
		countSize = 8
	}
	entries := t.number(countSize)
	if !t.holds(uint64(t.at), entries, 4+2*t.word) || !t.spend(entries) {
		return 0, false
	}
	fields := map[uint64]tiffField{}
	for range entries {
		tag, size, count := t.number(2), tiffSizes[t.number(2)], t.number(t.word)
		field := tiffField{uint64(t.at), count, size}
		elsewhere := t.number(t.word)
		if size == 0 {
			continue
		}
		if count > t.word/size { // The values do not fit into the entry.
			field.offset = elsewhere
		}
		if !t.holds(field.offset, count, size) {
			return 0, false
		}
		fields[tag] = field
	}
	next = t.number(t.word)
	if t.shape == (Shape{}) {
		t.shape = Shape{t.value(fields[imageWidth]), t.value(fields[imageLength]), fmt.Sprint(t.value(fields[samplesPerPixel]))}
	}
	if _, tiled := fields[tileOffsets]; tiled {
		return next, t.holdsPixels(fields[tileOffsets], fields[tileLengths])
	}
	return next, t.holdsPixels(fields[stripOffsets], fields[stripLengths])
}

func (t *tiff) holdsPixels(offsets, lengths tiffField) bool {
	if offsets.count == 0 || offsets.count != lengths.count || !t.spend(2*offsets.count) {
		return false
	}
	starts := t.values(offsets)
	for i, length := range t.values(lengths) {
		// A strip or tile that was never written has zeros here.
		if starts[i] == 0 || length == 0 || !t.holds(starts[i], length, 1) {
			return false
		}
	}
	return true
}

// value returns a field's only value, or 1 if the field is absent.
func (t *tiff) value(field tiffField) int64 {
	if field.count != 1 {
		return 1
	}
	return int64(t.values(field)[0])
}

func (t *tiff) values(field tiffField) []uint64 {
	t.seek(int64(field.offset))
	values := make([]uint64, field.count)
	for i := range values {
		values[i] = t.number(field.size)
	}
	return values
}
