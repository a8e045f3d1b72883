package images

import (
	"encoding/binary"
	"fmt"
)

// The markers of a JPEG file, each of which follows a byte 0xff.
const (
	firstFrame, lastFrame     = 0xc0, 0xcf
	huffmanTable, arithmetic  = 0xc4, 0xcc // These two are no frames.
	firstRestart, lastRestart = 0xd0, 0xd7
	endOfImage, startOfScan   = 0xd9, 0xda
)

// checkJPEG passes over the segments before the first scan, since one of them may hold a thumbnail
// with an end marker of its own. It reads the scans only if the marker is not at the end of the file.
func checkJPEG(c *cursor) (shape Shape, whole bool) {
	c.seek(int64(len(jpegStart)))
	for scanning := false; c.err == nil; {
		marker := jpegMarker(c, scanning)
		if marker == endOfImage || marker < firstFrame {
			return shape, scanning && marker == endOfImage
		}
		length := int64(binary.BigEndian.Uint16(c.next(2))) - 2 // The length counts itself.
		if marker <= lastFrame && marker != huffmanTable && marker != arithmetic {
			frame := c.next(6)
			shape = Shape{int64(binary.BigEndian.Uint16(frame[3:])), int64(binary.BigEndian.Uint16(frame[1:])), fmt.Sprint(frame[5])}
			length -= int64(len(frame))
		}
		c.skip(length)
		if marker == startOfScan && !scanning {
			if scanning = true; c.endsWith(jpegEnd) {
				return shape, true
			}
		}
	}
	return shape, false
}

// jpegMarker returns the next marker, or 0 if there is none. While scanning, it first passes over coded pixels.
func jpegMarker(c *cursor, scanning bool) byte {
	for c.err == nil {
		if scanning {
			c.skipPast(0xff)
		} else if c.next(1)[0] != 0xff {
			return 0
		}
		marker := c.next(1)[0]
		for marker == 0xff { // A marker may be padded.
			marker = c.next(1)[0]
		}
		if amongPixels := marker == 0 || firstRestart <= marker && marker <= lastRestart; !scanning || !amongPixels {
			return marker
		}
	}
	return 0
}
