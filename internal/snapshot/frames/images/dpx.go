package images

import (
	"encoding/binary"
	"fmt"
	"math"
)

// The file size in the header of a DPX or Cineon file is often wrong, either way. So the
// size is worked out from the picture's width, height, channels and depth.

// maxSide keeps the products of a header's numbers from overflowing.
const maxSide = 1 << 20

// dpxSamples gives the samples in a pixel, by the descriptor of an image element (SMPTE 268M).
var dpxSamples = map[byte]int64{
	1: 1, 2: 1, 3: 1, 4: 1, 6: 1, 7: 1, 8: 1, 9: 1, 50: 3, 51: 4, 52: 4, 100: 2, 101: 3, 102: 3, 103: 4,
	150: 2, 151: 3, 152: 4, 153: 5, 154: 6, 155: 7, 156: 8,
}

func checkDPX(c *cursor, order binary.ByteOrder) (_ Shape, whole bool) {
	const elementsAt, elementSize, maxElements = 780, 72, 8
	c.seek(0)
	header := c.next(elementsAt + maxElements*elementSize)
	word := func(at int) int64 { return int64(order.Uint32(header[at:])) }
	pixelsAt, stated, elements := word(4), word(16), int(order.Uint16(header[770:]))
	shape := Shape{Width: word(772), Height: word(776)}
	if elements == 0 || elements > maxElements || max(shape.Width, shape.Height) > maxSide {
		return shape, c.reaches(pixelsAt, stated)
	}
	for i := range elements {
		element := header[elementsAt+i*elementSize:]
		descriptor, depth, start := element[20], int64(element[23]), int64(order.Uint32(element[28:]))
		filled, runLengths := order.Uint16(element[24:]) != 0, order.Uint16(element[26:]) == 1
		if start == 0 || start == math.MaxUint32 {
			start = pixelsAt
		}
		shape.Channels += fmt.Sprint(descriptor, " ")
		end := stated
		if row := shape.Width * dpxSamples[descriptor]; row > 0 && !runLengths {
			// The standard pads each row to 32 bits, and some writers do not.
			tight, padded := start+dpxBytes(row*shape.Height, depth, filled), start+(dpxBytes(row, depth, filled)+3)/4*4*shape.Height
			if end = padded; stated == tight || c.size == tight && stated != padded {
				end = tight
			}
		}
		if !c.reaches(start, end) {
			return shape, false
		}
	}
	return shape, true
}

// dpxBytes returns the room that so many samples take. If they are filled, none straddles two words.
func dpxBytes(samples, depth int64, filled bool) int64 {
	switch {
	case depth == 10 && filled:
		return (samples + 2) / 3 * 4
	case depth == 12 && filled:
		return samples * 2
	}
	return (samples*depth + 7) / 8
}

// checkCineon goes by the header's file size unless the pixels have the usual three samples of 10 bits in a word.
func checkCineon(c *cursor, order binary.ByteOrder) (_ Shape, whole bool) {
	c.seek(0)
	header := c.next(712)
	word := func(at int) int64 { return int64(order.Uint32(header[at:])) }
	pixelsAt, end, channels, depth, packing := word(4), word(20), header[193], header[198], header[681]
	shape := Shape{word(200), word(204), fmt.Sprint(channels)}
	if channels == 3 && depth == 10 && packing != 0 && max(shape.Width, shape.Height) <= maxSide {
		end = pixelsAt + 4*shape.Width*shape.Height
	}
	return shape, c.reaches(pixelsAt, end)
}

// reaches reports whether the file has the pixels between two offsets, and there are any.
func (c *cursor) reaches(start, end int64) bool {
	c.end = max(c.end, end)
	return start < end && end <= c.size
}
