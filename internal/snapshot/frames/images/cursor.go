package images

import (
	"bufio"
	"errors"
	"io"
)

// cursor reads through a file. After its first failure it gives only zeros, which end
// every loop over a format's parts, so a parser need not check each read.
type cursor struct {
	file     io.ReaderAt
	size, at int64
	buffer   *bufio.Reader // Its next byte is the file's byte at.
	end      int64         // How far the parts reach that have been read or skipped.
	err      error
}

func newCursor(file io.ReaderAt, size int64) *cursor {
	c := &cursor{file: file, size: size, buffer: bufio.NewReader(nil)}
	c.seek(0)
	return c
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
		c.end = max(c.end, c.at)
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
	c.end = max(c.end, c.at)
	return data
}

// skipPast passes over all bytes up to the next one with a value, and over that one.
func (c *cursor) skipPast(value byte) {
	for c.err == nil {
		passed, err := c.buffer.ReadSlice(value)
		if c.at += int64(len(passed)); err == nil {
			return
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			c.fail(err)
		}
	}
}

// endsWith reports whether the rest of the file ends with a trailer. If not, the cursor stays where it is.
func (c *cursor) endsWith(trailer string) bool {
	at, end := c.at, c.end
	c.skip(c.size - c.at - int64(len(trailer)))
	if string(c.next(len(trailer))) == trailer {
		return true
	}
	c.seek(at)
	c.end = end
	return false
}
