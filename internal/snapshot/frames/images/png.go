package images

import "encoding/binary"

// pngChannels gives the channels of each colour type. A palette has RGB colours.
var pngChannels = map[byte]string{0: "Y", 2: "RGB", 3: "RGB", 4: "YA", 6: "RGBA"}

// checkPNG begins after pngStart. It walks the chunks only if the last one is not at the end of the file.
func checkPNG(c *cursor) (_ Shape, whole bool) {
	const headerSize, checksumSize = 13, 4
	header := c.next(headerSize + checksumSize)
	shape := Shape{int64(binary.BigEndian.Uint32(header)), int64(binary.BigEndian.Uint32(header[4:])), pngChannels[header[9]]}
	if c.endsWith(pngEnd) {
		return shape, true
	}
	for {
		lengthAndType := c.next(8)
		if string(lengthAndType[4:]) == "IEND" || lengthAndType[4] == 0 {
			return shape, string(lengthAndType)+string(c.next(checksumSize)) == pngEnd
		}
		c.skip(int64(binary.BigEndian.Uint32(lengthAndType)) + checksumSize)
	}
}
