// Package images tells whether an OpenEXR, PNG, JPEG, DPX, Cineon, TIFF or OpenVDB file was
// written to its end. It reads headers and trailers and decodes no pixels, so it does
// not notice wrong bytes in the middle. It keeps no state.
package images

import (
	"encoding/binary"
	"errors"
	"io"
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
)

// Shape is what all the frames of a sequence should have in common.
type Shape struct {
	Width, Height int64
	Channels      string // Their names, or how many there are.
}

// Image describes a whole picture.
type Image struct {
	Shape
	End int64 // What follows in the file is padding.
}

// CanCheck reports whether Check knows a format, by its extension in lower case and without a dot.
func CanCheck(extension string) bool {
	return slices.Contains([]string{"exr", "sxr", "mxr", "png", "jpg", "jpeg", "dpx", "cin", "tif", "tiff"}, extension)
}

// Check fails with ErrDamaged unless an image is whole, or with the error of a read.
// It tells the format from the contents.
func Check(file io.ReaderAt, size int64) (Image, error) {
	c := newCursor(file, size)
	start := string(c.next(len(pngStart)))
	var shape Shape
	var whole bool
	switch magic := start[:4]; {
	case magic == exrStart:
		shape, whole = checkEXR(c)
	case start == pngStart:
		shape, whole = checkPNG(c)
	case strings.HasPrefix(start, jpegStart):
		shape, whole = checkJPEG(c)
	case magic == "SDPX":
		shape, whole = checkDPX(c, binary.BigEndian)
	case magic == "XPDS":
		shape, whole = checkDPX(c, binary.LittleEndian)
	case magic == "\x80\x2a\x5f\xd7":
		shape, whole = checkCineon(c, binary.BigEndian)
	case magic == "\xd7\x5f\x2a\x80":
		shape, whole = checkCineon(c, binary.LittleEndian)
	case magic == "MM\x00*", magic == "MM\x00+":
		shape, whole = checkTIFF(c, binary.BigEndian)
	case magic == "II*\x00", magic == "II+\x00":
		shape, whole = checkTIFF(c, binary.LittleEndian)
	}
	if !whole {
		c.fail(ErrDamaged)
	}
	if c.err != nil {
		return Image{}, c.err
	}
	return Image{shape, c.end}, nil
}
