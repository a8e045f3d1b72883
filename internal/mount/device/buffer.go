package device

import (
	"math/bits"
	"sync"
)

const (
	// MaxRequest is the most that the kernel reads in one request.
	MaxRequest = minBuffer << (classes - 1)
	minBuffer  = 4 << 10
	classes    = 9
	// headroom is for the headers that go with a buffer's data.
	headroom = 512
	// maxCopied is the longest request that is copied out of the reader's buffer.
	maxCopied = 128<<10 + headroom
)

// buffer holds a request or an answer. Its sizes double from class to class.
type buffer struct {
	bytes []byte
	class int
}

var pools [classes]sync.Pool

// take returns a buffer for so much data, up to MaxRequest, and its headers.
func take(data int) *buffer {
	class := min(bits.Len(uint(max(data, 1)-1)/minBuffer), classes-1)
	if b, ok := pools[class].Get().(*buffer); ok {
		return b
	}
	return &buffer{make([]byte, minBuffer<<class+headroom), class}
}

func (b *buffer) free() { pools[b.class].Put(b) }

// split returns the request that has been read into b, and a buffer for the next. The
// kernel demands the largest for each read, and a short request that waits must not keep one.
func (b *buffer) split(size int) (request, next *buffer) {
	if size > maxCopied {
		return b, take(MaxRequest)
	}
	request = take(size - headroom)
	copy(request.bytes, b.bytes[:size])
	return request, b
}
