// Package images tells whether an OpenEXR, PNG, JPEG, DPX, Cineon or TIFF file was
// written to its end. It reads headers and trailers and decodes no pixels, so it does
// not notice wrong bytes in the middle. It keeps no state.
package images

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
)

// ErrDamaged means that a file is cut short, or is in none of the formats.
var ErrDamaged = errors.New("the image is cut short or damaged")

const (
	exrStart  = "\x76\x2f\x31\x01"
	pngStart  = "\x89PNG\r\n\x1a\n\x00\x00\x00\x0dIHDR"
	pngEnd    = "\x00\x00\x00\x00IEND\xae\x42\x60\x82"
	jpegStart = "\xff\xd8"
	jpegEnd   = "\xff\xd9"

	// Where the header gives the file's size.
	dpxSizeAt, cineonSizeAt = 16, 20
)

// CanCheck reports whether a name has the extension of a format that Check knows.
func CanCheck(name string) bool {
	return slices.Contains([]string{".exr", ".sxr", ".png", ".jpg", ".jpeg", ".dpx", ".cin", ".tif", ".tiff"}, strings.ToLower(path.Ext(name)))
}

// Check returns nil if an image is whole, ErrDamaged if it is not, or the error of a
// read. It tells the format from the contents.
func Check(file io.ReaderAt, size int64) error {
	c := &cursor{file: file, size: size, buffer: bufio.NewReader(nil)}
	c.seek(0)
	start := string(c.next(len(pngStart)))
	var whole bool
	switch magic := start[:4]; {
	case magic == exrStart:
		whole = isWholeEXR(c)
	case start == pngStart:
		whole = c.endsWith(pngEnd)
	case strings.HasPrefix(start, jpegStart):
		whole = isWholeJPEG(c)
	case magic == "SDPX":
		whole = hasStatedSize(c, binary.BigEndian, dpxSizeAt)
	case magic == "XPDS":
		whole = hasStatedSize(c, binary.LittleEndian, dpxSizeAt)
	case magic == "\x80\x2a\x5f\xd7":
		whole = hasStatedSize(c, binary.BigEndian, cineonSizeAt)
	case magic == "\xd7\x5f\x2a\x80":
		whole = hasStatedSize(c, binary.LittleEndian, cineonSizeAt)
	case magic == "MM\x00*", magic == "MM\x00+":
		whole = isWholeTIFF(c, binary.BigEndian)
	case magic == "II*\x00", magic == "II+\x00":
		whole = isWholeTIFF(c, binary.LittleEndian)
	}
	if !whole {
		c.fail(ErrDamaged)
	}
	return c.err
}

// hasStatedSize holds a DPX or Cineon file to the size in its header. A writer that
// fills that in last leaves all zeros or all ones there until then.
func hasStatedSize(c *cursor, order binary.ByteOrder, sizeAt int64) bool {
	c.seek(4)
	pixelsAt := order.Uint32(c.next(4))
	c.seek(sizeAt)
	stated := order.Uint32(c.next(4))
	return pixelsAt < stated && int64(stated) <= c.size
}

// isWholeJPEG passes over the segments before the first scan, since one of them may
// hold a thumbnail with an end marker of its own.
func isWholeJPEG(c *cursor) bool {
	const startOfScan = 0xda
	c.seek(int64(len(jpegStart)))
	for c.next(1)[0] == 0xff {
		marker := c.next(1)[0]
		for marker == 0xff { // A marker may be padded.
			marker = c.next(1)[0]
		}
		c.skip(int64(binary.BigEndian.Uint16(c.next(2))) - 2) // The length counts itself.
		if marker == startOfScan {
			return c.endsWith(jpegEnd)
		}
	}
	return false
}

// cursor reads through a file. After its first failure it gives only zeros, which end
// every loop over a format's parts, so a parser need not check each read.
type cursor struct {
	file     io.ReaderAt
	size, at int64
	buffer   *bufio.Reader // Its next byte is the file's byte at.
	err      error
}

func (c *cursor) fail(err error) {
	if c.err != nil {
		return
	}
	c.err = err
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		c.err = ErrDamaged
	}
}

func (c *cursor) seek(at int64) {
	ahead := at - c.at
	if ahead > 0 && ahead <= int64(c.buffer.Buffered()) {
		_, _ = c.buffer.Discard(int(ahead)) // It cannot fail within the buffer.
	} else {
		c.buffer.Reset(io.NewSectionReader(c.file, at, c.size-at))
	}
	c.at = at
}

// skip fails unless the file has that many more bytes.
func (c *cursor) skip(n int64) {
	if n < 0 || n > c.size-c.at {
		c.fail(ErrDamaged)
	} else if n > 0 {
		c.seek(c.at + n)
	}
}

func (c *cursor) next(n int) []byte {
	data := make([]byte, n)
	if c.err != nil {
		return data
	}
	if _, err := io.ReadFull(c.buffer, data); err != nil {
		c.fail(err)
		clear(data)
	}
	c.at += int64(n)
	return data
}

// endsWith reports whether the rest of the file ends with a trailer.
func (c *cursor) endsWith(trailer string) bool {
	c.skip(c.size - c.at - int64(len(trailer)))
	return bytes.Equal(c.next(len(trailer)), []byte(trailer))
}
